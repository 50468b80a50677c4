#pragma once

#include "nr/modulation/tracker.h"

/// What a track leaves unexplained: noise, and whatever else is on the air.
namespace ranpool::nr {

/// Each is a power on a resource element, as in PilotReadings::empty.
struct PilotResidue {
  /// On the pilots of the first CDM group.
  std::array<Reading, kMaxPilots / 2> left;
  /// On the subcarriers above: what is on them if they are empty, or the residue of their own pilots. If they
  /// have data, `left` stands for them.
  const Reading* above;
  std::array<Reading, kMaxPilots / 2> second_group;
  /// Of both together: the sum, the greatest, and the greatest sum over a PRB.
  PerAntenna sum;
  PerAntenna peak;
  PerAntenna most_in_a_prb;
};

/// The readings have had `track.ramp` taken out.
void find_residue(const PilotPattern& pattern, std::span<const PilotReadings> groups, const Track& track,
                  const Fit& fit, PilotResidue& out);

}  // namespace ranpool::nr
