#pragma once

#include <algorithm>
#include <deque>

#include "protocol/ledger_messages.h"
#include "protocol/settings.h"
#include "server/storage/block_log.h"
#include "server/storage/held_block.h"

namespace ranpool::server {

/// A shard's held blocks, in order for each place. So a census gets exact answers, however many there are.
class HeldBlocks {
 public:
  /// Only the blocks come from `arena`. The first `prefault` bytes of the tables of places are touched now.
  HeldBlocks(const protocol::Settings& settings, int shard, Arena& arena, std::size_t prefault)
      : log_(arena), shard_(shard), places_per_site_(settings.users_per_site()) {
    grow(settings, prefault);
  }
  ~HeldBlocks() {
    for (ArenaArray<BlocksOfPlace>& places : sites_) {
      for (BlocksOfPlace& place : places)
        place.clear_and_dispose([this](HeldBlock* block) { destroy(*block); });
    }
  }

  /// Reserves a table for each further site of the shard, so that none can find the memory taken.
  void grow(const protocol::Settings& settings, std::size_t prefault = 0) {
    std::size_t added = 0;
    for (auto site = static_cast<int>(sites_.size()); site < settings.sites; ++site)
      added += settings.shard_of_site(site) == shard_ ? 1 : 0;
    const std::size_t table = Arena::footprint_of_buffer(places_per_site_ * sizeof(BlocksOfPlace));
    arena_of_.resize(settings.sites, added == 0 ? nullptr : &tables_.emplace_back(added * table, prefault));
    sites_.resize(settings.sites);
  }

  HeldBlock* find(const protocol::CopyId& id) const {
    BlocksOfPlace* place = place_of(id.user);
    if (place == nullptr) return nullptr;
    const auto found = place->find({id.run, id.seq});
    return found == place->end() ? nullptr : &*found;
  }
  /// Visits the place's lowest block of each generation from each run.
  template <typename Visit>
  void for_each_lowest(UserId user, Visit&& visit) const {
    BlocksOfPlace* place = place_of(user);
    if (place == nullptr) return;
    for (auto block = place->begin(); block != place->end();
         block = place->upper_bound({block->id.run, last_seq_of(block->id.seq)}))
      visit(*block);
  }
  /// Visits the place's erased copies that protocol::Held describes, or those of one start of an upper node.
  template <typename Visit>
  void for_each_freed(UserId user, Visit&& visit, std::optional<Boot> upper = {}) const {
    const BlocksOfPlace* place = place_of(user);
    if (place == nullptr) return;
    for (const Freed& freed : place->freed) {
      if (upper.value_or(freed.upper) != freed.upper) continue;
      if (freed.after > 0) visit(protocol::CopyId{freed.run, user, freed.after - 1});
      if (freed.call > 0 && freed.last != freed.after - 1)
        visit(protocol::CopyId{freed.run, user, freed.last});
    }
  }
  /// Hints that the place will soon be looked at.
  void warm(UserId user) const { __builtin_prefetch(place_of(user)); }
  /// Whether it has ever had a block of the site.
  bool has_served(int site) const { return !sites_[site].empty(); }
  std::size_t size() const { return size_; }

  /// The block must be absent, and of one of the shard's sites. Null if the arena is full.
  HeldBlock* insert(const protocol::CopyId& id, Bytes bytes) {
    BlocksOfPlace* place = make_place(id.user);
    const auto [memory, offset] =
        place == nullptr ? BlockLog::Record{} : log_.allocate(sizeof(HeldBlock) + bytes.size());
    if (memory == nullptr) return nullptr;
    auto* const block = new (memory) HeldBlock;
    auto* const kept = reinterpret_cast<std::uint8_t*>(block + 1);
    copy_bytes(bytes, kept);
    block->id = id;
    block->bytes = {kept, bytes.size()};
    block->log_offset = offset;
    place->insert(*block);
    ++size_;
    return block;
  }
  /// On the word of that start of an upper node. `call` is as in protocol::Confirm.
  void erase(HeldBlock& block, Boot upper, std::uint64_t call) {
    BlocksOfPlace& place = *place_of(block.id.user);
    const auto is_its = [&](const Freed& freed) { return freed.run == block.id.run && freed.upper == upper; };
    auto* const known = std::find_if(place.freed.begin(), place.freed.end() - 1, is_its);
    std::rotate(place.freed.begin(), known, known + 1);
    Freed& freed = place.freed.front();
    if (!is_its(freed)) freed = {block.id.run, upper};
    freed.after = std::max(freed.after, block.id.seq + 1);
    if (call > freed.call) std::tie(freed.call, freed.last) = std::pair(call, block.id.seq);
    place.erase(BlocksOfPlace::s_iterator_to(block));
    destroy(block);
    --size_;
  }

  template <typename Visit>
  void for_each(Visit&& visit) const {
    for (const ArenaArray<BlocksOfPlace>& places : sites_) {
      for (const BlocksOfPlace& place : places) std::ranges::for_each(place, visit);
    }
  }
  template <typename Visit>
  void for_each_of(int site, Visit&& visit) {
    for (BlocksOfPlace& place : sites_[site]) std::ranges::for_each(place, visit);
  }

 private:
  struct KeyOf {
    using type = std::pair<RunId, Seq>;
    type operator()(const HeldBlock& block) const { return {block.id.run, block.id.seq}; }
  };
  struct Freed {
    RunId run = 0;
    Boot upper = 0;
    Seq after = 0;           ///< one more than the highest number, or 0
    std::uint64_t call = 0;  ///< the latest
    Seq last = 0;            ///< the number that it listed
  };
  /// Its first cache line is all that a block's coming and going mostly touch.
  struct alignas(64) BlocksOfPlace : boost::intrusive::set<HeldBlock, boost::intrusive::key_of_value<KeyOf>,
                                                           boost::intrusive::constant_time_size<false>> {
    std::array<Freed, protocol::Held::kMostFreed> freed;  ///< the latest first
  };

  void destroy(HeldBlock& block) {
    const BlockLog::Record record{&block, block.log_offset};
    const std::size_t bytes = sizeof block + block.bytes.size();
    block.~HeldBlock();
    log_.release(record, bytes);
  }

  BlocksOfPlace* make_place(UserId user) {
    ArenaArray<BlocksOfPlace>& places = sites_[user / places_per_site_];
    if (places.empty()) places = {*arena_of_[user / places_per_site_], places_per_site_};
    return places.empty() ? nullptr : &places[user % places_per_site_];
  }

  BlocksOfPlace* place_of(UserId user) const {
    const UserId site = user / places_per_site_;
    return site < sites_.size() && !sites_[site].empty() ? &sites_[site][user % places_per_site_] : nullptr;
  }

  BlockLog log_;
  int shard_;
  UserId places_per_site_;
  std::deque<Arena> tables_;      ///< one for each growth of the pool
  std::vector<Arena*> arena_of_;  ///< by site
  std::vector<ArenaArray<BlocksOfPlace>> sites_;
  std::size_t size_ = 0;
};

}  // namespace ranpool::server
