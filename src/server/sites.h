#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <vector>

#include "server/liveness/peers.h"
#include "server/storage/relayer.h"
#include "server/warrants.h"

namespace ranpool::server {

/// A site that this server works for, or has been asked to.
struct Site {
  int index;
  std::size_t place;  ///< a dense number among this server's sites
  int lane;
  protocol::Outbox outbox;
  /// By carrier: its slots that were shed since one was last admitted.
  std::array<std::uint8_t, protocol::Settings::kMaxCarriersPerSite> downlink_waited = {};
  NodeId heard_owner = {};         ///< another server that is its owner and answers it, by its latest plan
  NodeId partner = {};             ///< the other server in its latest plan or probe
  std::uint32_t record_bytes = 0;  ///< that it has asked to send, for its next plan
  Slot partner_since = slot_at(kLongAgo);
  bool has_handed_on = false;  ///< as Presence::kHasHandedOn
  bool is_owned = false;       ///< by its latest plan
  bool listed = false;
  Slot heard = slot_at(kLongAgo);       ///< its latest plan or probe
  Slot echoed = slot_at(kLongAgo);      ///< what it was last told of that
  Slot planned = slot_at(kLongAgo);     ///< its latest plan
  Slot deaf_since = slot_at(kNever);    ///< from this plan on, it has heard neither of its servers
  Slot behind_until = slot_at(kNever);  ///< until this plan, the partner may have soft state that is not here
  Nanos due = kNever;                   ///< when what waits for it must leave
};

/// This server's sites, and the batches that go to them. A datagram costs more than all that a site's slot
/// has to say, so messages wait for company for as long as they can.
class Sites {
 public:
  Sites(protocol::Context& context, const Peers& peers, Relayer& relayer, int lanes,
        std::atomic<int>& shards_with_a_lease);
  void grow() {
    by_index_.resize(context_.settings.sites);
    listed_.reserve(context_.settings.sites);
    warrants_.grow();
  }

  /// Null for a site of another shard. Any server may be asked to serve a site, so `all` can grow.
  Site* find(int index) {
    if (index >= std::ssize(by_index_)) return nullptr;
    return by_index_[index] != nullptr ? by_index_[index] : add(index, index);
  }
  /// Adds none, so null too for a site that has asked nothing of this server.
  const Site* known(int index) const { return by_index_[index]; }
  std::deque<Site>& all() { return sites_; }
  Warrants& warrants() { return warrants_; }
  const protocol::Placement& placement() const { return peers_.placement(); }

  /// Whether the pair is this server and one in another failure domain.
  bool serves(protocol::Pair pair) const;
  /// What is added leaves by then, or by default at the end of this turn.
  protocol::Outbox& to(Site& site, Nanos by = kLongAgo);
  /// Nothing more is coming for what waits.
  void hurry(Site& site) {
    if (site.due != kNever) to(site);
  }
  /// Sends a downlink datagram that a job has written, and with it what waits, if there is room.
  void send(Site& site, MutableBytes datagram, const Buffer& memory);
  void on_plan(Site& site, Slot slot, NodeId partner);
  void on_probe(Site& site, Slot slot, NodeId partner);
  /// A plan named soft state that is not here.
  static void on_missing_soft_state(Site& site);
  /// From the site's pair: it drains, or it stands by while it has other sites and some server may have none.
  bool wants_to_go(const Site& site) const;
  void set_leaving(bool leaving) { leaving_ = leaving; }
  /// It can acknowledge nothing then, and its sites go to other servers if there are any.
  void set_disk_sick(bool is_sick) { is_disk_sick_ = is_sick; }
  /// Returns when the next batch is due.
  Nanos flush();
  /// Once a slot. Keeps the gauges of /readyz at what `echo` would tell a site.
  void show_readiness();

 private:
  void echo(Site& site) const;
  void weigh();
  Site* add(int index, int lane);

  protocol::Context& context_;
  const Peers& peers_;
  Relayer& relayer_;
  std::atomic<int>& shards_with_a_lease_;
  Warrants warrants_{context_};
  std::vector<Site*> by_index_;
  std::deque<Site> sites_;
  std::vector<Site*> listed_;
  Nanos due_ = kNever;
  int lanes_;
  int load_ = 0;  ///< this shard's part of Presence::load
  Slot weighed_ = slot_at(kLongAgo);
  Slot ticks_ = 0;
  bool has_lease_ = false;
  bool leaving_ = false;
  bool is_disk_sick_ = false;
};

}  // namespace ranpool::server
