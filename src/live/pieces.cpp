#include "live/pieces.h"

#include <algorithm>
#include <cstring>
#include <functional>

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
std::pair<std::size_t, std::size_t> place_of(Bytes piece) {
  std::pair<std::uint32_t, std::uint32_t> place;
  WireReader(piece.subspan(node::kEnvelopeBytes)).get(place.first, place.second);
  return place;
}

/// Calls `visit(offset, part)` for each of a stripe's parts.
template <typename Visit>
void for_each_of_stripe(Bytes datagram, std::size_t step, std::size_t stripe, Visit visit) {
  const std::size_t stride = count_stripes(datagram.size(), step) * step;
  for (std::size_t offset = node::kEnvelopeBytes + stripe * step; offset < datagram.size(); offset += stride)
    visit(offset, datagram.subspan(offset, std::min(step, datagram.size() - offset)));
}

/// As far as the shorter reaches.
void xor_into(MutableBytes sum, Bytes part) {
  const std::size_t size = std::min(sum.size(), part.size());
  std::transform(part.data(), part.data() + size, sum.data(), sum.data(), std::bit_xor<>());
}

}  // namespace

bool is_piece(Bytes packet) {
  return packet.size() > kPieceHeaderBytes && packet[0] == 0x11 && packet[kTypeOffset] == kPieceType;
}

bool is_sound(Bytes piece) {
  const auto [size, offset] = place_of(piece);
  const std::size_t part = piece.size() - kPieceHeaderBytes;
  if (size > node::kMaxDatagramBytes || offset < node::kEnvelopeBytes) return false;
  return offset < size ? offset + part <= size : offset - size < count_stripes(size, part);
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
      .put(static_cast<std::uint32_t>(datagram.size()), static_cast<std::uint32_t>(offset));
  return header;
}

void ParityMaker::make(Bytes datagram, std::size_t step) {
  const std::size_t stripes = count_stripes(datagram.size(), step);
  parity_.assign(stripes * step, 0);
  for (std::size_t stripe = 0; stripe < stripes; ++stripe) {
    for_each_of_stripe(datagram, step, stripe, [&](std::size_t /*offset*/, Bytes part) {
      xor_into(MutableBytes(parity_).subspan(stripe * step, step), part);
    });
  }
}

void Joiner::place(Unfinished& into, std::size_t offset, Bytes part) {
  if (into.seen[offset / kGrain] || part.size() > into.missing) return;
  into.seen.set(offset / kGrain);
  copy_bytes(part, into.datagram.data() + offset);
  into.missing -= part.size();
}

void Joiner::mend(Unfinished& into, std::size_t stripe, Bytes parity) {
  const MutableBytes datagram = into.datagram.bytes();
  int lacking = 0;
  std::size_t at = 0;
  for_each_of_stripe(datagram, parity.size(), stripe, [&](std::size_t offset, Bytes /*part*/) {
    if (into.seen[offset / kGrain]) return;
    ++lacking;
    at = offset;
  });
  if (lacking != 1) return;
  const MutableBytes lost = datagram.subspan(at, std::min(parity.size(), datagram.size() - at));
  place(into, at, parity.first(lost.size()));
  for_each_of_stripe(datagram, parity.size(), stripe, [&](std::size_t offset, Bytes part) {
    if (offset != at) xor_into(lost, part);
  });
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
    // Most parity comes when its datagram is already whole.
    if (offset >= size) return {};
    if (unfinished_.size() == kMaxUnfinished) unfinished_.erase(unfinished_.begin());
    Buffer datagram = arena_->buffer(size);
    if (!datagram) return {};
    restore_envelope(piece, datagram.data());
    unfinished_.push_back({std::move(datagram), size - node::kEnvelopeBytes, {}});
  } else {
    std::rotate(unfinished_.rbegin(), found, std::next(found));
  }
  found = unfinished_.rbegin();
  offset < size ? place(*found, offset, part) : mend(*found, offset - size, part);
  if (found->missing > 0) return {};
  Buffer whole = std::move(found->datagram);
  unfinished_.pop_back();
  return whole;
}

}  // namespace ranpool::live
