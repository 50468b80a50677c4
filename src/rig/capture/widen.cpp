#include "rig/capture/widen.h"

#include "fronthaul/uplane.h"

namespace ranpool::rig {
namespace {

using namespace fronthaul;  // NOLINT(google-build-using-namespace): this file rewrites its messages

constexpr int kWide = 16;
constexpr std::size_t kExponentBytes = 1;

void put_values(WireWriter& out, Bytes packed, int width) {
  std::uint32_t bits = 0;
  int held = 0;
  for (const std::uint8_t byte : packed) {
    bits = bits << 8 | byte;
    for (held += 8; held >= width; held -= width)
      out.put(static_cast<std::int16_t>(static_cast<std::int32_t>(bits << (32 - held)) >> (32 - width)));
  }
}

}  // namespace

std::vector<std::uint8_t> widened(Bytes payload, Slot slot) {
  PlaneHeader plane;
  WireReader(payload).get(plane);
  std::vector<std::uint8_t> wide(wire_size<PlaneHeader>() + payload.size() * kWide);
  WireWriter out(wide.data());
  out.put(plane);
  // At 15 kHz the header has the first of the slot's two ticks.
  if (!plane.is_in(slot)) slot &= ~Slot{1};
  const bool good = for_each_piece(payload, slot, [&](const Piece& piece) {
    const Section& part = piece.part;
    out.put(SectionHeader::of(part.id, part.first_prb, part.prbs), CompressionHeader::of(kWide));
    const std::size_t prb_bytes = part.prb_bytes();
    for (Bytes rest = piece.data; !rest.empty(); rest = rest.subspan(prb_bytes)) {
      out.put_bytes(rest.first(kExponentBytes));
      put_values(out, rest.first(prb_bytes).subspan(kExponentBytes), part.width);
    }
    return true;
  });
  wide.resize(out.at() - wide.data());
  if (!good || wide.size() > UINT16_MAX) return {payload.begin(), payload.end()};
  return wide;
}

}  // namespace ranpool::rig
