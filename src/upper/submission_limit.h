#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/messages.h"
#include "protocol/packet_cost.h"
#include "protocol/port_shares.h"

namespace ranpool::upper {

/// Bounds the downlink that an endpoint hands to one server. A server has to receive it before it can refuse
/// it, so a flood would make admitted uplink blocks late. What is over the bound is left blank here.
///
/// Each site brings an equal part of its servers' bound. What it leaves is for the endpoint's other sites on
/// those servers, and up to half of it is kept for the next slot. Sites that have lately asked and had the
/// least go first.
///
/// The endpoint's own port bounds all of it together, but for carriers within their equal part of that.
class SubmissionLimit {
 public:
  explicit SubmissionLimit(const protocol::Settings& settings)
      : port_(protocol::PortShares(settings).upper_submissions),
        carriers_per_site_(settings.carriers_per_site) {
    grow(settings);
  }
  void grow(const protocol::Settings& settings) {
    part_ = protocol::most_handed_in(settings) * settings.servers / (2 * settings.sites);
    sites_dealt_ = (settings.sites + settings.uppers - 1) / settings.uppers;
    servers_.resize(settings.servers);
    lately_.resize(settings.sites);
  }

  /// Once for each site and slot, before `admits`.
  void on_site(Slot slot, protocol::Pair pair) {
    if (std::exchange(slot_, slot) != slot) {
      port_left_ = std::min(port_left_, port_ / 2) + port_;
      sites_ = 0;
    }
    ++sites_;
    for (const NodeId id : {pair.owner, pair.standby}) {
      Server& server = servers_[id.index()];
      if (server.slot != slot) server = {slot, 0, std::min(server.left, server.brought / 2)};
      server.brought += part_;
      server.left += part_;
    }
  }
  /// After each of a site's slots, in bytes.
  void on_submitted(int site, std::size_t asked, std::size_t handed_in) {
    Use& use = lately_[site];
    use.mean += (static_cast<std::int64_t>(asked + handed_in) - use.mean) / kSlotsRemembered;
    use.asked = static_cast<std::int64_t>(asked);
  }
  bool goes_before(int site, int other) const {
    return std::pair(lately_[site].weight(), site) < std::pair(lately_[other].weight(), other);
  }
  /// One carrier's slot. It may run into debt, or a large one would never go. The standby pays too, so that
  /// it has room for whatever it asks for.
  bool admits(protocol::Pair pair, std::size_t bytes) {
    Server& owner = servers_[pair.owner.index()];
    Server& standby = servers_[pair.standby.index()];
    const auto both_copies = static_cast<std::int64_t>(2 * bytes);
    if (std::min(owner.left, standby.left) <= 0 ||
        (port_left_ <= 0 && both_copies > port_ / std::max(sites_, sites_dealt_) / carriers_per_site_))
      return false;
    port_left_ -= both_copies;
    owner.left -= static_cast<std::int64_t>(bytes);
    standby.left -= static_cast<std::int64_t>(bytes);
    return true;
  }

 private:
  static constexpr std::int64_t kSlotsRemembered = 64;

  struct Server {
    Slot slot = slot_at(kLongAgo);
    std::int64_t brought = 0;
    std::int64_t left = 0;
  };

  struct Use {
    std::int64_t mean = 0;   ///< of what a site asked for, and again of what it had
    std::int64_t asked = 0;  ///< in its last slot

    /// By the mean alone, quiet sites that begin to surge would go before a busy neighbour for many slots.
    std::int64_t weight() const { return std::max(mean, asked); }
  };

  std::int64_t part_ = 0;
  std::int64_t port_;
  int sites_dealt_ = 0;
  int carriers_per_site_;
  int sites_ = 0;  ///< in this slot
  std::int64_t port_left_ = 0;
  Slot slot_ = slot_at(kLongAgo);
  std::vector<Server> servers_;
  std::vector<Use> lately_;  ///< by site
};

}  // namespace ranpool::upper
