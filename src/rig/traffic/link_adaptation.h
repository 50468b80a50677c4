#pragma once

#include "base/random.h"
#include "rig/air/link_model.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// The layers and the MCS that suit a user's mean SNR, in one direction of one carrier.
class LinkAdaptation {
 public:
  LinkAdaptation(const Scenario& scenario, CarrierId carrier, Direction direction);

  /// As many as carry the most bits at the target, up to the carrier's.
  int choose_layers(double mean_db) const;
  struct Choice {
    int mcs = 0;
    /// How often the next MCS is to be taken instead. Nothing at either end of the table.
    std::optional<double> share_of_next;

    int draw(Random& random) const {
      return mcs + (share_of_next && random.uniform() < *share_of_next ? 1 : 0);
    }
  };
  /// The two adjacent MCSs whose first tries fail less and more often than the target, to be drawn so that
  /// they meet it on average. Always taking the lower would give half the target.
  Choice search(double mean_db, int prbs, int layers) const;
  int choose_mcs(double mean_db, int prbs, int layers, Random& random) const {
    return search(mean_db, prbs, layers).draw(random);
  }
  /// The mean SNR at which first tries meet the target.
  double snr_needed_db(int mcs, int prbs, int layers) const;

 private:
  Direction direction_;
  double target_bler_;
  double target_sigmas_;
  std::vector<LinkModel> links_;  ///< by layers, from one
};

/// `prbs`, or the fewest that hold the block check and a byte of data in one layer.
int widened(int prbs, int mcs);

}  // namespace ranpool::rig
