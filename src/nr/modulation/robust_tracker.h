#pragma once

#include "nr/modulation/survey.h"

namespace ranpool::nr {

/// How far to look for more than noise on the air. That doubles the time of a narrow estimate.
enum class Doubts : std::uint8_t {
  /// Unless the empty subcarriers show more than noise, or there are none.
  kNone,
  /// Only the pilots are read.
  kOfPilots,
  /// Some data are searched for a false antenna too.
  kAll,
};

/// Follows a channel in spite of a bad antenna, jammed PRBs or a spur. It fits the pilots as if the noise
/// were even, and surveys the residue. Only if that shows otherwise does it weigh antennas and subcarriers,
/// and fit again. An instance is one thread's scratch memory, and only the constructor allocates.
class RobustTracker {
 public:
  /// For up to so many layers.
  explicit RobustTracker(int layers);

  /// `out.planes` is given, with room for `Track::floats`. Returns a layer's SNR with the antennas combined,
  /// without what is disturbed.
  float follow(const PuschPdu& pdu, const PuschSamples& samples, const Pilots& pilots, Doubts doubts,
               Track& out);

 private:
  struct Findings {
    PerAntenna noise{};
    std::array<int, kMaxAntennas> disturbed{};
    PerAntenna fitted_energy{};
    float unknown_share = 0;

    static Findings of(const PilotPattern& pattern, const Fit& fit);
    float fitted_sum() const;
    /// What noise alone seldom exceeds, at so many antennas together.
    float fitted_by_chance(int antennas, int subcarriers) const;
    bool can_spare(int antenna, int subcarriers) const;
    /// Whether a fit by `earlier` is as good as one by these.
    bool agree_with(const Findings& earlier, int prbs) const;
  };

  Findings survey_all(const Pilots& pilots, const Fit& fit, bool first_fit, const Track& track);
  Findings refit(const Pilots& pilots, const Findings& findings, Track& out);
  /// Fits again until what is `found` agrees with what was `used` for the fit, and at least once if it
  /// `must`.
  void settle(const Pilots& pilots, Findings used, bool must, Findings& found, Track& out);
  /// Of antennas whose channel is little more than filtered noise.
  static void leave_out_deaf(const Findings& findings, Track& out);

  Tracker tracker_;
  AlignedVector<PilotResidue> residue_;
};

}  // namespace ranpool::nr
