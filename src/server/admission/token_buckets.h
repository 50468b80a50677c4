#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "server/admission/request.h"

namespace ranpool::server {

/// A token bucket for each site, in one direction. A bucket is kept as its site's debt: the slots that its
/// rate needs to pay for what the site has been granted. Serving the least debt first is deficit round robin,
/// since a site that is refused comes nearer the front with every slot.
class TokenBuckets {
 public:
  /// The mean site's rate, for one slot. A request costs its share of the scarcer of the two.
  struct Rate {
    double bytes = 1;
    double work = 1;
  };

  /// `weights` has each site's expected work, where the mean site has 1.
  explicit TokenBuckets(const std::vector<double>& weights) {
    for (const double weight : weights) sites_.push_back({.weight = 1 + weight});
  }

  void set_rate(Rate rate) { rate_ = rate; }

  /// Sets `rank` and `conforming` in one site's requests, which it puts in order: the oldest and then the
  /// smallest first.
  void rank(std::span<Request> requests) {
    if (requests.empty()) return;
    std::ranges::sort(requests, [](const Request& a, const Request& b) {
      return std::tuple(b.waited, a.bytes, a.index) < std::tuple(a.waited, b.bytes, b.index);
    });
    Site& site = sites_[requests.front().place.site];
    const Slot slot = std::max(requests.front().place.slot, site.as_of);
    site.debt = std::max(site.debt - static_cast<double>(slot - std::exchange(site.as_of, slot)), 0.0);
    double debt = site.debt;
    for (Request& request : requests) {
      const double before = std::exchange(debt, debt + price(request));
      request.tokens = static_cast<float>(std::max(1 - before / kBucketSlots, 0.0));
      // Its size counts against a block only until it is overdue. All excess comes after all else.
      const double rank = request.is_overdue() ? before : debt;
      request.rank = static_cast<float>(request.is_conforming() ? std::min(rank, kBucketSlots) : rank + 1);
    }
  }

  /// The debt is bounded, so that a surge is forgotten soon after it has ended.
  void charge(const Request& request) {
    double& debt = sites_[request.place.site].debt;
    debt = std::min(debt + price(request), 2 * kBucketSlots);
  }

 private:
  struct Site {
    double weight = 1;
    double debt = 0;
    Slot as_of = slot_at(kLongAgo);
  };

  double price(const Request& request) const {
    return std::max(request.bytes / rate_.bytes, static_cast<double>(request.work.all()) / rate_.work) /
           sites_[request.place.site].weight;
  }

  std::vector<Site> sites_;
  Rate rate_;
};

}  // namespace ranpool::server
