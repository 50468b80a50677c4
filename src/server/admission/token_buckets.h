#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "server/admission/request.h"

namespace ranpool::server {

/// What each site has asked for and been given, in one direction, in slots of its own rate.
///
/// A site's tokens pay for its demand. By its grants a surge on a full pool looks much like a bystander, but
/// it wants many times as much. Uplink that is refused comes again, and must count only once. So there the
/// demand is what was granted and what waits in the devices.
class TokenBuckets {
 public:
  /// An equal part of the link and of the cores, for one slot.
  struct Rate {
    double bytes = 1;
    double work = 1;
  };

  /// `weights` has each site's expected work, where the mean site has 1.
  explicit TokenBuckets(const std::vector<double>& weights) { set_weights(weights); }
  void set_weights(const std::vector<double>& weights) {
    sites_.resize(weights.size());
    for (std::size_t site = 0; site < weights.size(); ++site)
      sites_[site].share = kRateShare * (1 + weights[site]);
  }

  void set_rate(Rate rate) { rate_ = rate; }

  /// Sets `rank`, `tokens` and `owed` in one site's requests, which it puts in order: the oldest and then the
  /// smallest first.
  void rank(const Posting& posting, std::span<Request> requests) {
    if (requests.empty()) return;
    std::ranges::sort(requests, [](const Request& a, const Request& b) {
      return std::tuple(b.is_recovery, b.waited, a.bytes, a.index) <
             std::tuple(a.is_recovery, a.waited, b.bytes, b.index);
    });
    Site& site = sites_[requests.front().place.site];
    const Slot slot = std::max(requests.front().place.slot, site.as_of);
    const auto elapsed = static_cast<double>(slot - std::exchange(site.as_of, slot));
    site.debt = std::max(site.debt - elapsed, 0.0);
    site.served *= std::max(1 - elapsed / kDepth, 0.0);
    site.owed_in -= std::min(site.owed_in, elapsed);
    double served = site.served;
    double debt = site.debt;
    for (const Request& request : requests) debt += posting.waiting * price(request);
    // The oldest may be too large to go for a long time.
    const Request* smallest = &*std::ranges::min_element(requests, {}, &Request::bytes);
    for (Request& request : requests) {
      const bool is_due =
          &request == requests.data() ? request.waited >= kOverdue : &request == smallest && debt >= kDepth;
      request.owed = request.is_recovery || (is_due && site.owed_in <= 0);
      request.tokens =
          request.owed ? 1 : static_cast<float>(std::clamp((1 - debt / kDepth) / kFullEnough, 0.0, 1.0));
      const double cost = price(request);
      debt += cost;
      served += cost;
      request.rank = static_cast<float>(request.is_conforming() && !request.owed ? debt : served);
    }
    if (posting.direction == Direction::kDownlink) site.debt = std::min(debt, kMostDebt);
  }

  void on_granted(Direction direction, const Request& request) {
    Site& site = sites_[request.place.site];
    site.served += price(request);
    if (direction == Direction::kUplink) site.debt = std::min(site.debt + price(request), kMostDebt);
    if (request.owed && !request.is_recovery)
      site.owed_in = std::min(
          site.owed_in + price(request, {rate_.bytes * kOwedLink, rate_.work * kOwedCores}), kDepth / 2);
  }

 private:
  /// A site's rate is this share of an equal part, and as much of its part by expected load.
  static constexpr double kRateShare = 0.75;
  /// In slots: several bursts.
  static constexpr double kDepth = 128;
  /// So that a surge is forgotten soon after it has ended.
  static constexpr double kMostDebt = 2 * kDepth;
  /// A site may use all of the queue while its bucket is at least this full.
  static constexpr double kFullEnough = 0.5;
  /// The part of its rate that a site is sure of, however much it asks.
  static constexpr double kOwedLink = 0.5;
  static constexpr double kOwedCores = 0.125;

  struct Site {
    double share = 1;
    double debt = 0;     ///< for its demand
    double served = 0;   ///< lately
    double owed_in = 0;  ///< until it is owed another overdue block
    Slot as_of = slot_at(kLongAgo);
  };

  /// By the scarcer of the two.
  double price(const Request& request, Rate rate) const {
    return std::max(request.bytes / rate.bytes, static_cast<double>(request.work.all()) / rate.work) /
           sites_[request.place.site].share;
  }
  double price(const Request& request) const { return price(request, rate_); }

  std::vector<Site> sites_;
  Rate rate_;
};

}  // namespace ranpool::server
