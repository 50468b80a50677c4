#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "base/arena.h"
#include "node/envelope.h"

/// A datagram that is longer than a packet travels in pieces. Each starts with the datagram's envelope, under
/// another eCPRI message type, and then says how long the datagram is and where this part of it belongs. So
/// it is routed and steered as the datagram would be, and the nonce tells whose it is. The keyed check covers
/// the whole, so a piece needs none.
namespace ranpool::live {

inline constexpr std::size_t kPieceHeaderBytes = node::kEnvelopeBytes + 4;
using PieceHeader = std::array<std::uint8_t, kPieceHeaderBytes>;

bool is_piece(Bytes packet);
/// Of a piece: whether its part lies within its datagram.
bool is_sound(Bytes piece);
/// Of a datagram or of a piece.
std::optional<node::Envelope> envelope_of_packet(Bytes packet);
PieceHeader piece_header(Bytes datagram, std::size_t offset);

/// Calls `visit(PieceHeader, Bytes)` for each piece. All but the last are `packet_bytes` long, header
/// included.
template <typename Visit>
void for_each_piece(Bytes datagram, std::size_t packet_bytes, Visit visit) {
  const std::size_t step = packet_bytes - kPieceHeaderBytes;
  for (std::size_t offset = node::kEnvelopeBytes; offset < datagram.size(); offset += step) {
    visit(piece_header(datagram, offset), datagram.subspan(offset, std::min(step, datagram.size() - offset)));
  }
}

/// Puts datagrams together from pieces that may come in any order, twice or never.
class Joiner {
 public:
  /// Beyond this many unfinished datagrams, the oldest is given up.
  static constexpr std::size_t kMaxUnfinished = 128;

  /// `arena` outlives it.
  explicit Joiner(Arena& arena) : arena_(&arena) { unfinished_.reserve(kMaxUnfinished); }

  /// The datagram that this piece completes, if any. Any bytes that pass `is_piece` are safe input.
  Buffer add(Bytes piece);

 private:
  /// Pieces start at least this far apart, at the least MTU that IPv4 allows.
  static constexpr std::size_t kGrain = 256;
  struct Unfinished {
    Buffer datagram;
    std::size_t missing = 0;
    std::bitset<(UINT16_MAX + 1) / kGrain> seen;
  };

  Arena* arena_;
  std::vector<Unfinished> unfinished_;  ///< oldest first
};

}  // namespace ranpool::live
