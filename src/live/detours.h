#pragma once

#include <functional>
#include <map>

#include "live/clock.h"
#include "live/routes.h"

namespace ranpool::live {

/// A server or a site that was replaced by pointing its name elsewhere hears nobody, and so could hand over
/// nothing. While it has blocks, it asks the servers and upper nodes to answer at its own address. They go
/// back to the name soon after its last request, however it ends. One thread uses it.
///
/// A site's key must not aim the downlink at another host. So a site has to repeat a random cookie, which is
/// sent to the address that it names.
class Detours {
 public:
  static constexpr WallNanos kBetweenRequests = kWallSecond / 10;
  static constexpr WallNanos kLease = 5 * kBetweenRequests;
  /// A peer that has restarted knows a replay only by its date.
  static constexpr WallNanos kOldestRequest = 60 * kWallSecond;
  using Request = std::array<std::uint8_t, 24>;
  struct Challenge {
    Address to;
    std::uint64_t cookie = 0;
  };

  /// `routes` outlives it.
  Detours(Routes& routes, Address own, std::function<bool()> needs_one)
      : routes_(&routes), own_(own), needs_one_(std::move(needs_one)) {}

  /// Ends those that have lapsed. Returns a request if this node is to send one now.
  std::optional<Request> tick(Instant now);
  Request with_cookie_of(NodeId peer, NodeId own, Request request) const;
  /// Returns what is to be sent in answer.
  std::optional<Challenge> on_request(NodeId from, Bytes request, Instant now);
  void on_challenge(NodeId from, NodeId to, std::uint64_t cookie) { cookies_[{from, to}] = cookie; }

 private:
  struct Lease {
    Address address;
    WallNanos end = 0;
  };
  struct Asker {
    std::uint64_t cookie = 0;
    WallNanos newest = 0;  ///< of its requests
  };

  Routes* routes_;
  Address own_;
  std::function<bool()> needs_one_;
  std::map<NodeId, Lease> leases_;
  std::map<NodeId, std::map<Address, Asker>> askers_;
  std::map<std::pair<NodeId, NodeId>, std::uint64_t> cookies_;  ///< by peer and own site
};

}  // namespace ranpool::live
