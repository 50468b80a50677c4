#pragma once

#include <vector>

#include "server/peers.h"

namespace ranpool::server {

/// A site that the pool map lets this server work for.
struct Site {
  int index;
  std::size_t place;  ///< a dense number among this server's sites
  int lane;
  protocol::Outbox outbox;
  Slot heard = slot_at(kLongAgo);       ///< its latest plan or probe
  Slot echoed = slot_at(kLongAgo);      ///< what it was last told of that
  Slot planned = slot_at(kLongAgo);     ///< its latest plan
  Slot behind_until = slot_at(kNever);  ///< until this plan, the partner may have soft state that is not here
  bool listed = false;
};

/// This server's sites, and the batches that go to them at the end of each turn.
class Sites {
 public:
  Sites(protocol::Context& context, const Peers& peers);

  /// Null for a site that is not this server's.
  Site* find(int index) {
    return index < std::ssize(places_) && places_[index] >= 0 ? &sites_[places_[index]] : nullptr;
  }
  std::span<Site> all() { return sites_; }
  const protocol::PoolMap& map() const { return map_; }
  /// Under Policy::kDedicated each site that the map gives this server has a lane of its own.
  int lanes() const { return lanes_; }

  /// Whether the pair is two of the site's servers, this one among them.
  bool serves(int site, protocol::Pair pair) const;
  protocol::Outbox& to(Site& site);
  /// `answer_follows` if the echo can wait for a grant or a refusal.
  void on_plan(Site& site, Slot slot, bool answer_follows);
  void on_probe(Site& site, Slot slot);
  /// A plan named soft state that is not here.
  static void on_missing_soft_state(Site& site);
  void set_leaving(bool leaving) { leaving_ = leaving; }
  void flush();

 private:
  protocol::Context& context_;
  const Peers& peers_;
  protocol::PoolMap map_;
  std::vector<int> places_;
  std::vector<Site> sites_;
  std::vector<Site*> listed_;
  int lanes_ = 1;
  bool leaving_ = false;
};

}  // namespace ranpool::server
