#pragma once

#include "protocol/settings.h"
#include "server/storage/held_block.h"

namespace ranpool::server {

/// A shard's held blocks, in order for each place. So a census gets exact answers, however many there are.
class HeldBlocks {
 public:
  HeldBlocks(const protocol::Settings& settings, Arena& arena)
      : arena_(arena), places_per_site_(settings.users_per_site()), sites_(settings.sites) {}
  ~HeldBlocks() {
    for (ArenaArray<Place>& places : sites_) {
      for (Place& place : places)
        place.clear_and_dispose([this](HeldBlock* block) { arena_.destroy(block); });
    }
  }

  /// The place's lowest-numbered block from this one on, or null.
  HeldBlock* first_from(const protocol::BlockId& id) const {
    Place* place = place_of(id.user);
    if (place == nullptr) return nullptr;
    const auto first = place->lower_bound(id.seq);
    return first == place->end() ? nullptr : &*first;
  }
  HeldBlock* find(const protocol::BlockId& id) const {
    HeldBlock* first = first_from(id);
    return first != nullptr && first->id.seq == id.seq ? first : nullptr;
  }
  /// The place's highest-numbered block, or null.
  const HeldBlock* last(UserId user) const {
    const Place* place = place_of(user);
    return place == nullptr || place->empty() ? nullptr : &*place->rbegin();
  }
  /// The furthest that a protocol::Passing has named, or 0.
  Seq passed(UserId user) const { return place_of(user) == nullptr ? 0 : place_of(user)->passed; }
  /// Of one of the pool's sites. False if the arena is full.
  bool note_passed(const protocol::BlockId& next) {
    Place* place = make_place(next.user);
    if (place != nullptr) place->passed = std::max(place->passed, next.seq);
    return place != nullptr;
  }
  /// One more than the place's highest number that has been confirmed, or 0.
  Seq synced(UserId user) const { return place_of(user) == nullptr ? 0 : place_of(user)->synced; }
  /// Of a block that is held.
  void note_synced(const protocol::BlockId& id) {
    place_of(id.user)->synced = std::max(synced(id.user), id.seq + 1);
  }
  /// Hints that the place will soon be looked at.
  void warm(UserId user) const { __builtin_prefetch(place_of(user)); }
  /// Whether it has ever had a block of the site.
  bool has_served(int site) const { return !sites_[site].empty(); }
  std::size_t size() const { return size_; }

  /// The block must be absent, and of one of the pool's sites. Null if the arena is full.
  HeldBlock* insert(const protocol::BlockId& id) {
    Place* place = make_place(id.user);
    HeldBlock* block = place == nullptr ? nullptr : arena_.create<HeldBlock>();
    if (block == nullptr) return nullptr;
    block->id = id;
    place->insert(*block);
    ++size_;
    return block;
  }
  void erase(HeldBlock& block) {
    place_of(block.id.user)->erase(Place::s_iterator_to(block));
    arena_.destroy(&block);
    --size_;
  }

  template <typename Visit>
  void for_each(Visit&& visit) const {
    for (const ArenaArray<Place>& places : sites_) {
      for (const Place& place : places) std::ranges::for_each(place, visit);
    }
  }

 private:
  struct SeqOf {
    using type = Seq;
    const Seq& operator()(const HeldBlock& block) const { return block.id.seq; }
  };
  struct Place : boost::intrusive::set<HeldBlock, boost::intrusive::key_of_value<SeqOf>,
                                       boost::intrusive::constant_time_size<false>> {
    Seq synced = 0;
    Seq passed = 0;
  };

  Place* make_place(UserId user) {
    ArenaArray<Place>& places = sites_[user / places_per_site_];
    if (places.empty()) places = {arena_, places_per_site_};
    return places.empty() ? nullptr : &places[user % places_per_site_];
  }

  Place* place_of(UserId user) const {
    const UserId site = user / places_per_site_;
    return site < sites_.size() && !sites_[site].empty() ? &sites_[site][user % places_per_site_] : nullptr;
  }

  Arena& arena_;
  UserId places_per_site_;
  std::vector<ArenaArray<Place>> sites_;
  std::size_t size_ = 0;
};

}  // namespace ranpool::server
