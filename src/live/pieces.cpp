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

}  // namespace

bool is_piece(Bytes packet) {
  return packet.size() > kPieceHeaderBytes && packet[0] == 0x11 && packet[kTypeOffset] == kPieceType;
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
  std::uint16_t size = 0;
  std::uint16_t offset = 0;
  WireReader(piece.subspan(node::kEnvelopeBytes)).get(size, offset);
  const Bytes part = piece.subspan(kPieceHeaderBytes);
  if (offset < node::kEnvelopeBytes || offset + part.size() > size) return {};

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
