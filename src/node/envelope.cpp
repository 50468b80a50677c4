#include "node/envelope.h"

#include "base/wire.h"

namespace ranpool::node {
namespace {
// eCPRI revision 1 with the concatenation bit, and the first vendor-specific message type.
constexpr std::uint16_t kEcpriStart = 0x1140;
}  // namespace

void write_envelope(const Envelope& envelope, MutableBytes out) {
  WireWriter writer(out.data());
  writer.put(kEcpriStart, std::uint16_t{kEnvelopeBytes - 4}, envelope.from, envelope.to, envelope.also_to,
             std::uint16_t{0}, envelope.life, envelope.fingerprint, envelope.sent);
  writer.put(envelope.boot, std::uint32_t{0}, std::uint32_t{envelope.shard} << 24);
}

std::optional<Envelope> read_envelope(Bytes datagram) {
  if (datagram.size() < kEnvelopeBytes) return std::nullopt;
  WireReader reader(datagram);
  Envelope envelope;
  std::uint16_t start = 0;
  std::uint16_t size = 0;
  std::uint16_t series = 0;
  reader.get(start, size, envelope.from, envelope.to, envelope.also_to, series, envelope.life,
             envelope.fingerprint, envelope.sent);
  if (start != kEcpriStart || size != kEnvelopeBytes - 4 || !envelope.from || !envelope.to)
    return std::nullopt;
  envelope.shard = datagram[kShardOffset];
  std::uint64_t salt = 0;
  std::uint32_t count = 0;
  std::uint32_t shard_and_rise = 0;
  reader.get(salt, count, shard_and_rise);
  envelope.boot = salt - (shard_and_rise & kMostSaltRise);
  return envelope;
}

}  // namespace ranpool::node
