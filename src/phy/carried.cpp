#include "phy/carried.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/random.h"

namespace ranpool::phy {
namespace {

// The layout: a check that plays the CRC's part, the channel, the block, and zeros.
using Check = std::uint32_t;
/// The SNR in hundredths of a decibel, above a bit that says whether it is flat.
using Channel = std::int16_t;
constexpr std::size_t kHeaderBytes = sizeof(Check) + sizeof(Channel);

std::uint32_t hash_of(Bytes block) { return XXH3_64bits(block.data(), block.size()); }

/// Never 0, so silence never passes.
Check check_of(const Pusch& pusch, std::uint32_t block_hash, Channel channel) {
  return mix(mix(mix(block_hash, channel), pusch.slot), pusch.user) | 1;
}

}  // namespace

void write_carried(const Pusch& pusch, Bytes block, double snr_db, bool flat, MutableBytes samples) {
  std::size_t used = 0;
  if (!block.empty() && kHeaderBytes + block.size() <= samples.size()) {
    const auto channel =
        static_cast<Channel>(2 * std::lround(std::clamp(snr_db, -150.0, 150.0) * 100) + (flat ? 1 : 0));
    const Check check = check_of(pusch, hash_of(block), channel);
    std::memcpy(samples.data(), &check, sizeof check);
    std::memcpy(&samples[sizeof check], &channel, sizeof channel);
    copy_bytes(block, &samples[kHeaderBytes]);
    used = kHeaderBytes + block.size();
  }
  std::ranges::fill(samples.subspan(used), 0);
}

std::optional<Carried> read_carried(const Reception& reception) {
  const Pusch& pusch = reception.pusch;
  if (kHeaderBytes + pusch.bytes() > sample_bytes(pusch, reception.width)) return std::nullopt;

  Check check = 0;
  Channel channel = 0;
  std::memcpy(&check, reception.data, sizeof check);
  std::memcpy(&channel, reception.data + sizeof check, sizeof channel);
  const Bytes block(reception.data + kHeaderBytes, pusch.bytes());
  const std::uint32_t block_hash = hash_of(block);
  if (check != check_of(pusch, block_hash, channel)) return std::nullopt;
  return Carried{block, (channel >> 1) / 100.0, block_hash, (channel & 1) != 0};
}

}  // namespace ranpool::phy
