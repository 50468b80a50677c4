#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// The SNR of one site's users. A function of the seed, with no state.
class Channel {
 public:
  /// The standard deviation of a user's SNR from slot to slot.
  static constexpr double kVariationDb = 1;

  Channel(const Scenario& scenario, int site);

  double mean_snr_db(UserId user) const;
  /// Of one attempt, with the slot's variation and any fade.
  double snr_db(double mean_db, UserId user, Slot slot) const;

 private:
  struct Fade {
    Nanos start;
    Nanos end;
    double db;
  };

  std::uint64_t seed_;
  double low_db_;
  double high_db_;
  std::vector<Fade> fades_;
};

}  // namespace ranpool::rig
