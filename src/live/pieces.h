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
///
/// A long datagram would seldom cross a lossy network whole. So its pieces are dealt in turn to *stripes*,
/// and are followed by one *parity* piece for each stripe: the XOR of its parts, which stands in for any one.
namespace ranpool::live {

inline constexpr std::size_t kPieceHeaderBytes = node::kEnvelopeBytes + 8;
using PieceHeader = std::array<std::uint8_t, kPieceHeaderBytes>;

/// No stripe has more pieces than this, beside its parity.
inline constexpr std::size_t kStripePieces = 16;

/// Of a datagram that is cut into parts of `step` bytes.
constexpr std::size_t count_pieces(std::size_t datagram_bytes, std::size_t step) {
  return (datagram_bytes - node::kEnvelopeBytes + step - 1) / step;
}
constexpr std::size_t count_stripes(std::size_t datagram_bytes, std::size_t step) {
  if (datagram_bytes <= node::kMaxBatchBytes) return 0;
  return (count_pieces(datagram_bytes, step) + kStripePieces - 1) / kStripePieces;
}

bool is_piece(Bytes packet);
/// Of a piece: whether its datagram has a place for its part.
bool is_sound(Bytes piece);
/// Of a datagram or of a piece.
std::optional<node::Envelope> envelope_of_packet(Bytes packet);
/// The offset of a stripe's parity is the datagram's size plus the stripe's number.
PieceHeader piece_header(Bytes datagram, std::size_t offset);

/// Calls `visit(PieceHeader, Bytes)` for each piece but the parity. All but the last are `packet_bytes` long,
/// header included.
template <typename Visit>
void for_each_piece(Bytes datagram, std::size_t packet_bytes, Visit visit) {
  const std::size_t step = packet_bytes - kPieceHeaderBytes;
  for (std::size_t offset = node::kEnvelopeBytes; offset < datagram.size(); offset += step) {
    visit(piece_header(datagram, offset), datagram.subspan(offset, std::min(step, datagram.size() - offset)));
  }
}

class ParityMaker {
 public:
  /// Calls `visit(PieceHeader, Bytes)` for each parity piece, if the datagram is long. Each is `packet_bytes`
  /// long with its header, and stays as it is until the next long datagram.
  template <typename Visit>
  void for_each_piece(Bytes datagram, std::size_t packet_bytes, Visit visit) {
    const std::size_t step = packet_bytes - kPieceHeaderBytes;
    const std::size_t stripes = count_stripes(datagram.size(), step);
    if (stripes > 0) make(datagram, step);
    for (std::size_t stripe = 0; stripe < stripes; ++stripe)
      visit(piece_header(datagram, datagram.size() + stripe), Bytes(parity_).subspan(stripe * step, step));
  }

 private:
  void make(Bytes datagram, std::size_t step);

  std::vector<std::uint8_t> parity_;
};

/// Puts datagrams together from pieces that may come in any order, twice or never.
class Joiner {
 public:
  /// Beyond this many unfinished datagrams, the one that has waited longest for a piece is given up. Pieces
  /// leave back to back, so only a flood that fills the link gets so many between two of them.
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
    std::bitset<node::kMaxDatagramBytes / kGrain + 1> seen;
  };

  static void place(Unfinished& into, std::size_t offset, Bytes part);
  /// Does nothing unless the stripe lacks exactly one piece by now. Parity comes last, so none is kept.
  static void mend(Unfinished& into, std::size_t stripe, Bytes parity);

  Arena* arena_;
  std::vector<Unfinished> unfinished_;  ///< by their latest pieces
};

}  // namespace ranpool::live
