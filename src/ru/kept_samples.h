#pragma once

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <vector>

#include "protocol/block_table.h"
#include "protocol/context.h"
#include "protocol/recovery_messages.h"

namespace ranpool::ru {

/// The third copy: the samples of every attempt, until the application has the block safely. They lie in
/// memory that outlives the radio unit's crash, at whatever instruction, but not its host's.
class KeptSamples {
 public:
  static std::size_t memory_bytes(const protocol::Settings& settings);
  /// The first part of that. Nothing else is read while this is zero.
  static std::size_t index_bytes(const protocol::Settings& settings);
  /// The most that it takes of the context's arena.
  static std::size_t arena_bytes(const protocol::Settings& settings);

  /// `memory` is 64-byte aligned, and zeroed or as an earlier life left it.
  KeptSamples(protocol::Context& context, MutableBytes memory);
  ~KeptSamples();
  KeptSamples(const KeptSamples&) = delete;
  KeptSamples& operator=(const KeptSamples&) = delete;

  /// Whether an upper node has welcomed the users that this memory belongs with.
  bool has_joined() const { return header_.joined != 0; }
  static bool has_joined(Bytes memory) { return reinterpret_cast<const Header*>(memory.data())->joined != 0; }
  void set_joined(bool joined) {
    header_.stopped_start = 0;
    header_.joined = joined ? kJoined : 0;
  }
  /// It may be an older copy, so its samples are good, but its next numbers may have been used.
  bool is_in_doubt() const { return header_.joined == kInDoubt; }
  void set_in_doubt() { header_.joined = kInDoubt; }
  static void doubt(MutableBytes memory, bool has_stopped) {
    std::atomic<std::uint32_t>& joined = reinterpret_cast<Header*>(memory.data())->joined;
    if (joined != 0) joined = has_stopped && joined == kJoined ? kStoppedInDoubt : kInDoubt;
  }
  /// If it is in doubt, but all that this start of the site did is in it. Otherwise 0.
  Boot stopped_start() const { return header_.stopped_start; }
  /// As in the last Welcome that it took.
  Nanos orphaned() const { return header_.orphaned; }
  void set_orphaned(Nanos orphaned) { header_.orphaned = orphaned; }
  bool is_empty() const { return by_age_.empty(); }

  struct Block {
    protocol::BlockId id;
    /// The first page of each, oldest first.
    boost::container::static_vector<std::uint32_t, protocol::KeptAttempt::kMostPerBlock> attempts;
    bool has_all_attempts = true;  ///< as far as this life knows
    bool is_decoded = false;       ///< it has the block itself, and needs no samples
    // Of decoding it again.
    std::uint16_t failures = 0;
    std::uint16_t recalls = 0;  ///< since the first failure
    Nanos rests_until = kLongAgo;
    protocol::ListHook of_user;
    protocol::ListHook by_age;
  };

  /// The share of the stated memory that is in use. Beyond that, there is room for all that is already
  /// planned.
  double fullness() const { return static_cast<double>(pages_in_use_) / static_cast<double>(stated_pages_); }
  /// The same for the attempts that follow a block's first round of HARQ.
  double later_fullness() const {
    return static_cast<double>(later_pages_) / static_cast<double>(stated_pages_);
  }
  /// False if there is no room, or the block has as many attempts as it may.
  bool keep(const protocol::BlockId& id, const protocol::KeptAttempt& attempt, Bytes samples);
  /// The block's size, if it is kept and not decoded, or 0.
  std::size_t bytes_to_decode(const protocol::BlockId& id);
  /// Keeps such a block itself in place of its samples, if there is room.
  void keep_decoded(const protocol::BlockId& id, Bytes bytes);
  /// Frees the user's blocks below this one.
  void release(const protocol::BlockId& safe);
  /// Frees an unacknowledged block's samples, all or none through a crash. It is still found.
  void start_afresh(Block& block);
  /// The same for each block with no attempt from that slot on, if `is_idle(id)`.
  void start_old_afresh(Slot slot, auto&& is_idle) {
    for (Block& block : by_age_) {
      if (label(block.attempts.back()).attempt.slot < slot && is_idle(block.id)) start_afresh(block);
    }
  }
  /// Calls `visit(id, its last attempt)`.
  void for_each_block(auto&& visit) const {
    for (const Block& block : by_age_) visit(block.id, label(block.attempts.back()).attempt);
  }
  /// Of its oldest attempt, if it has any.
  std::optional<Slot> first_slot(const Block& block) const;

  /// The user's first block from this one on, or null.
  Block* first_from(const protocol::BlockId& id);
  Block* find(const protocol::BlockId& id);
  /// One more than the user's highest number, or 0.
  Seq after_last(UserId user) const {
    const OfUser& blocks = users_[user - first_user_];
    return blocks.empty() ? 0 : blocks.back().id.seq + 1;
  }

  std::size_t record_bytes(const Block& block) const;
  /// `out` is `record_bytes` long.
  void write_record(const Block& block, std::uint8_t* out) const;

 private:
  static constexpr std::size_t kPageBytes = 1024;
  static constexpr std::uint32_t kNone = UINT32_MAX;
  static constexpr std::uint32_t kJoined = 1;
  static constexpr std::uint32_t kInDoubt = 2;
  static constexpr std::uint32_t kStoppedInDoubt = 3;  ///< only until the next start reads it

  struct alignas(64) Header {
    std::atomic<std::uint32_t> joined;
    std::atomic<std::uint32_t> pages_touched;
    std::atomic<Nanos> orphaned;      ///< 0 from releases before 0.5.0
    std::atomic<Boot> boot;           ///< of the last start
    std::atomic<Boot> stopped_start;  ///< outlives starts that stay in doubt; 0 from releases before 0.6.0
  };
  /// Apart from the pages, so that freeing them does not fetch them.
  struct Link {
    std::uint32_t next;
    std::atomic<std::uint32_t> starts_attempt;  ///< set last and cleared first
  };
  /// At the start of an attempt's first page.
  struct Label {
    protocol::BlockId id;
    protocol::KeptAttempt attempt;
    std::size_t bytes = 0;  ///< 0 in a stub, which voids the block's earlier attempts until it has a new one
  };
  using OfUser = protocol::List<Block, &Block::of_user>;

  static std::size_t stated_pages(const protocol::Settings& settings);
  static std::size_t page_count(const protocol::Settings& settings);
  static std::size_t pages_for(std::size_t bytes) { return (sizeof(Label) + bytes - 1) / kPageBytes + 1; }
  std::uint8_t* page(std::uint32_t index) const { return pages_ + index * kPageBytes; }
  Label& label(std::uint32_t first) const { return *reinterpret_cast<Label*>(page(first)); }
  /// Calls `visit(part, offset)` for the attempt's samples, page by page.
  template <typename Visit>
  void for_each_part(std::uint32_t first, Visit&& visit) const;

  void rebuild();
  bool index(std::uint32_t first);
  std::uint32_t take_page();
  void free_attempt(std::uint32_t first);
  void free_pages(std::uint32_t first);
  void free_attempts(Block& block);
  void drop(Block& block);

  protocol::Context& context_;
  Header& header_;
  std::span<Link> links_;
  std::uint8_t* pages_;
  std::size_t stated_pages_;
  std::uint32_t free_ = kNone;
  std::size_t pages_in_use_ = 0;
  std::size_t later_pages_ = 0;
  UserId first_user_;
  std::vector<OfUser> users_;  ///< each in order of number
  protocol::List<Block, &Block::by_age> by_age_;
};

}  // namespace ranpool::ru
