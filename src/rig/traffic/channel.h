#pragma once

#include "base/random.h"
#include "rig/air/link_model.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// The SNR of one site's users, and the MCS that suits it. A function of the seed, with no state.
class Channel {
 public:
  Channel(const Scenario& scenario, int site);

  double mean_snr_db(UserId user) const;
  /// Of one attempt, with the slot's variation and any fade.
  double snr_db(double mean_db, UserId user, Slot slot) const;

  /// One of the two adjacent MCSs whose first tries fail less and more often than the target, drawn so that
  /// they meet it on average. Always taking the lower would give half the target.
  int choose_mcs(double mean_db, int prbs, Random& random) const;
  /// The mean SNR at which first tries meet the target.
  double snr_needed_db(int mcs, int prbs) const;

 private:
  struct Fade {
    Nanos start;
    Nanos end;
    double db;
  };

  std::uint64_t seed_;
  double low_db_;
  double high_db_;
  double target_bler_;
  double target_sigmas_;
  LinkModel link_;
  std::vector<Fade> fades_;
};

/// `prbs`, or the fewest that hold the block check and a byte of data.
int widened(int prbs, int mcs);

}  // namespace ranpool::rig
