#pragma once

#include "nr/modulation/survey.h"

namespace ranpool::nr {

/// Follows a channel in spite of a bad antenna, jammed PRBs or a spur. It fits the pilots as if the noise
/// were even, and surveys the residue. Only if that shows otherwise does it weigh antennas and subcarriers,
/// and fit again. An instance is one thread's scratch memory, and only the constructor allocates.
class RobustTracker {
 public:
  /// For up to so many layers.
  explicit RobustTracker(int layers);

  /// Overwrites the readings. `quantisation` is as for Estimator::estimate. `strip` serves to find a false
  /// antenna, and may be empty. `out.planes` is given, with room for `Track::floats`. Returns a layer's SNR
  /// with the antennas combined, without what is disturbed.
  float follow(const PilotPattern& pattern, std::span<PilotReadings> groups, float quantisation,
               const GridStrip& strip, Track& out);

 private:
  struct Findings {
    PerAntenna noise{};
    std::array<int, kMaxAntennas> disturbed{};
    PerAntenna fitted_energy{};
    float unknown_share = 0;

    float fitted_sum() const;
    /// What noise alone seldom exceeds, at so many antennas together.
    float fitted_by_chance(int antennas, int subcarriers) const;
    bool can_spare(int antenna, int subcarriers) const;
    /// Whether a fit by `earlier` is as good as one by these.
    bool agree_with(const Findings& earlier, int prbs) const;
  };

  Findings survey_all(const PilotPattern& pattern, std::span<const PilotReadings> groups,
                      const Tracker::Result& fit, float quantisation, bool first_fit, const Track& track);
  Findings refit(const PilotPattern& pattern, std::span<const PilotReadings> groups, const Findings& findings,
                 float quantisation, Track& out);
  /// Of antennas whose channel is little more than filtered noise.
  static void leave_out_deaf(const Findings& findings, Track& out);

  Tracker tracker_;
  AlignedVector<PilotReadings> mended_;
  AlignedVector<PilotResidue> residue_;
};

}  // namespace ranpool::nr
