#include "live/pieces.h"

#include <algorithm>
#include <cstring>

#include "base/wire.h"

namespace ranpool::live {
namespace {

constexpr std::size_t kTypeOffset = 1;
constexpr std::uint8_t kEnvelopeType = 0x40;
constexpr std::uint8_t kPieceType = 0xFE;

void restore_envelope(Bytes piece, std::uint8_t* out) {
  std::memcpy(out, piece.data(), node::kEnvelopeBytes);
  out[kTypeOffset] = kEnvelopeType;
}

/// The datagram's size, and where the piece's part starts in it.
std::pair<std::uint16_t, std::uint16_t> place_of(Bytes piece) {
  std::pair<std::uint16_t, std::uint16_t> place;
  WireReader(piece.subspan(node::kEnvelopeBytes)).get(place.first, place.second);
  return place;
}

}  // namespace

bool is_piece(Bytes packet) {
  return packet.size() > kPieceHeaderBytes && packet[0] == 0x11 && packet[kTypeOffset] == kPieceType;
}

bool is_sound(Bytes piece) {
  const auto [size, offset] = place_of(piece);
  return offset >= node::kEnvelopeBytes && offset + piece.size() - kPieceHeaderBytes <= size;
}

std::optional<node::Envelope> envelope_of_packet(Bytes packet) {
  if (!is_piece(packet)) return node::read_envelope(packet);
  std::array<std::uint8_t, node::kEnvelopeBytes> envelope{};
  restore_envelope(packet, envelope.data());
  return node::read_envelope(envelope);
}

PieceHeader piece_header(Bytes datagram, std::size_t offset) {
  PieceHeader header{};
  std::memcpy(header.data(), datagram.data(), node::kEnvelopeBytes);
  header[kTypeOffset] = kPieceType;
  WireWriter(&header[node::kEnvelopeBytes])
      .put(static_cast<std::uint16_t>(datagram.size()), static_cast<std::uint16_t>(offset));
  return header;
}

Buffer Joiner::add(Bytes piece) {
  if (!is_sound(piece)) return {};
  const std::size_t size = place_of(piece).first;
  const std::size_t offset = place_of(piece).second;
  const Bytes part = piece.subspan(kPieceHeaderBytes);

  const auto is_its = [&](const Unfinished& other) {
    constexpr std::size_t kFrom = kTypeOffset + 1;
    return other.datagram.size() == size &&
           std::memcmp(other.datagram.data() + kFrom, &piece[kFrom], node::kEnvelopeBytes - kFrom) == 0;
  };
  auto found = std::find_if(unfinished_.rbegin(), unfinished_.rend(), is_its);
  if (found == unfinished_.rend()) {
    if (unfinished_.size() == kMaxUnfinished) unfinished_.erase(unfinished_.begin());
    Buffer datagram = arena_->buffer(size);
    if (!datagram) return {};
    restore_envelope(piece, datagram.data());
    unfinished_.push_back({std::move(datagram), size - node::kEnvelopeBytes, {}});
    found = unfinished_.rbegin();
  }
  if (found->seen[offset / kGrain] || part.size() > found->missing) return {};
  found->seen.set(offset / kGrain);
  copy_bytes(part, found->datagram.data() + offset);
  if ((found->missing -= part.size()) > 0) return {};
  Buffer whole = std::move(found->datagram);
  unfinished_.erase(std::next(found).base());
  return whole;
}

}  // namespace ranpool::live
