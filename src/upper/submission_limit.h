#pragma once

#include <algorithm>
#include <vector>

#include "protocol/messages.h"
#include "protocol/port_shares.h"

namespace ranpool::upper {

/// Bounds the downlink that an endpoint hands to one server. A server has to receive it before it can refuse
/// it, so a flood would make admitted uplink blocks late. What is over the bound is left blank here.
/// All servers' bounds together fit the endpoint's own port.
///
/// Each site brings an equal part of its servers' bound. What it leaves is for the endpoint's other sites on
/// those servers, and up to half of it is kept for the next slot. Sites that have lately asked and had the
/// least go first.
class SubmissionLimit {
 public:
  explicit SubmissionLimit(const protocol::Settings& settings)
      : part_(part_of_a_site(settings)), servers_(settings.servers), lately_(settings.sites) {}

  /// Once for each site and slot, before `admits`.
  void on_site(Slot slot, protocol::Pair pair) {
    for (const NodeId id : {pair.owner, pair.standby}) {
      Server& server = servers_[id.index()];
      if (server.slot != slot) server = {slot, 0, std::min(server.left, server.brought / 2)};
      server.brought += part_;
      server.left += part_;
    }
  }
  /// The bytes that the site asked for in its last slot, and as many again of those that were handed in.
  void on_submitted(int site, std::size_t bytes) {
    lately_[site] += (static_cast<std::int64_t>(bytes) - lately_[site]) / kSlotsRemembered;
  }
  bool goes_before(int site, int other) const {
    return std::pair(lately_[site], site) < std::pair(lately_[other], other);
  }
  /// One carrier's slot. It may run into debt, or a large one would never go.
  bool admits(protocol::Pair pair, std::size_t bytes) {
    Server& owner = servers_[pair.owner.index()];
    Server& standby = servers_[pair.standby.index()];
    if (std::min(owner.left, standby.left) <= 0) return false;
    owner.left -= static_cast<std::int64_t>(bytes);
    standby.left -= static_cast<std::int64_t>(bytes);
    return true;
  }

 private:
  /// Receiving this in a slot takes about a tenth of a core.
  static constexpr std::int64_t kBytesPerCore = 400'000;

  static constexpr std::int64_t kSlotsRemembered = 64;

  static std::int64_t part_of_a_site(const protocol::Settings& settings) {
    const protocol::PortShares shares(settings);
    const std::int64_t by_servers = std::min(shares.submissions, kBytesPerCore * settings.cores_per_server) *
                                    settings.servers / settings.sites;
    const std::int64_t by_own_port =
        shares.upper_submissions / ((settings.sites + settings.uppers - 1) / settings.uppers);
    // Each goes to two servers.
    return std::min(by_servers, by_own_port) / 2;
  }

  struct Server {
    Slot slot = slot_at(kLongAgo);
    std::int64_t brought = 0;
    std::int64_t left = 0;
  };

  std::int64_t part_;
  std::vector<Server> servers_;
  std::vector<std::int64_t> lately_;  ///< by site
};

}  // namespace ranpool::upper
