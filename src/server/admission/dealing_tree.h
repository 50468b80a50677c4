#pragma once

#include <algorithm>

#include "protocol/timing.h"

namespace ranpool::server {

/// The shape of the tree up which servers report their link demand. A span of tier t is 8^(t+1) consecutive
/// servers, and its dealer is the first of its first eight that can be reached. The first three are known in
/// advance.
class DealingTree {
 public:
  static constexpr int kFanOut = protocol::kDealingFanOut;
  static constexpr int kDealersPerSpan = 3;

  explicit DealingTree(int servers) : servers_(servers), tiers_(protocol::dealing_tiers(servers)) {}

  int tiers() const { return tiers_; }
  static int first_dealer(int server, int tier) { return server / span(tier) * span(tier); }
  int end_dealer(int server, int tier) const {
    return std::min(first_dealer(server, tier) + kDealersPerSpan, servers_);
  }

  bool may_report_to(int child, int parent) const {
    for (int tier = 0; tier < tiers_; ++tier) {
      if (parent >= first_dealer(child, tier) && parent < end_dealer(child, tier)) return true;
      if (child >= end_dealer(child, tier)) break;
    }
    return false;
  }

 private:
  static int span(int tier) { return kFanOut << (3 * tier); }

  int servers_;
  int tiers_;
};

}  // namespace ranpool::server
