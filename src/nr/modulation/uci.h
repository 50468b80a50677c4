#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "nr/modulation/pdu.h"

/// Where UCI lies among a PUSCH's data (TS 38.212 6.2.7). A *position* counts the resource elements that
/// carry either, in the order of mapping.
namespace ranpool::nr {

/// The resource elements that HARQ-ACK may use, and those that CSI may.
struct UciRoom {
  int ack = 0;
  int csi = 0;
};
UciRoom uci_room(const PuschPdu& pdu);

/// A view of the memory that it was built in.
class UciMap {
 public:
  using Position = std::uint16_t;
  static_assert(kMaxElements <= UINT16_MAX);

  UciMap() = default;
  /// `memory` has room for a position for each of the UCI's resource elements.
  UciMap(const PuschPdu& pdu, Position* memory);

  bool empty() const { return displaced_.empty() && punctured_.empty(); }
  std::span<const Position> displaced() const { return displaced_; }
  std::span<const Position> punctured() const { return punctured_; }
  /// Of the block's element number `element`.
  int position_of(int element) const;

  /// `planes` have soft bits for the positions from `first`, which has data, to `end`. Closes them up over
  /// the UCI, and sets those that it punctured to 0.
  void take_out(const Pdu& pdu, int first, int end, std::int8_t* planes, std::size_t stride) const;

 private:
  /// Both rise. The data go round the first, and lose the second.
  std::span<const Position> displaced_;
  std::span<const Position> punctured_;
};

}  // namespace ranpool::nr
