#pragma once

#include <cstring>

#include "fronthaul/uplane.h"

namespace ranpool::fronthaul {

/// One carrier's downlink messages of one slot that overtook those that say where they belong. It takes no
/// memory until there is one, and drops what would not fit in two whole slots.
class EarlyParts {
 public:
  void add(Arena& arena, const Section& section) { add(arena, {section, kAnnouncement, {}}); }
  void add(Arena& arena, const Piece& piece) {
    if (!memory_) memory_ = arena.buffer(kBytes);
    const Record record{piece.part, piece.symbol, static_cast<std::uint32_t>(piece.data.size())};
    if (!memory_ || used_ + sizeof(record) + record.bytes > kBytes) return;
    std::memcpy(memory_.data() + used_, &record, sizeof(record));
    std::ranges::copy(piece.data, memory_.data() + used_ + sizeof(record));
    used_ += sizeof(record) + record.bytes;
  }

  /// Every announced section, and then every piece.
  template <typename OnSection, typename OnPiece>
  void replay(OnSection&& on_section, OnPiece&& on_piece) const {
    for_each([&](const Piece& piece) {
      if (piece.symbol == kAnnouncement) on_section(piece.part);
    });
    for_each([&](const Piece& piece) {
      if (piece.symbol != kAnnouncement) on_piece(piece);
    });
  }

 private:
  struct Record {
    Section part;
    int symbol;
    std::uint32_t bytes;
  };
  static constexpr int kAnnouncement = -1;
  /// The owner's and the standby's, with a block in every PRB.
  static constexpr std::size_t kBytes =
      2 * (phy::downlink_bytes(phy::kMaxPrbs, 8) + sizeof(Record) * phy::kMaxPrbs * (kSymbolsPerSlot + 1));

  template <typename Visit>
  void for_each(Visit&& visit) const {
    for (std::size_t at = 0; at < used_;) {
      Record record{};
      std::memcpy(&record, memory_.data() + at, sizeof(record));
      at += sizeof(record);
      visit(Piece{record.part, record.symbol, {memory_.data() + at, record.bytes}});
      at += record.bytes;
    }
  }

  Buffer memory_;
  std::size_t used_ = 0;
};

}  // namespace ranpool::fronthaul
