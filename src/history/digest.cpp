#include "history/digest.h"

#include <xxhash.h>

#include <cstring>

#include "base/random.h"

namespace ranpool::history {

std::uint64_t digest(Bytes block) { return XXH3_64bits(block.data(), block.size()); }

std::uint64_t add_to_slot_digest(std::uint64_t so_far, int first_prb, int prbs, Bytes symbols) {
  return add_to_slot_digest(so_far, first_prb, prbs, digest(symbols));
}

std::uint64_t add_to_slot_digest(std::uint64_t so_far, int first_prb, int prbs,
                                 std::uint64_t symbols_digest) {
  return mix(mix(so_far, first_prb << 16 | prbs), symbols_digest);
}

void fill_payload(std::uint64_t seed, MutableBytes out) {
  Random random(seed);
  std::size_t at = 0;
  for (; at + 8 <= out.size(); at += 8) {
    const std::uint64_t word = random();
    std::memcpy(&out[at], &word, 8);
  }
  for (std::uint64_t word = random(); at < out.size(); ++at, word >>= 8) out[at] = word & 0xFF;
}

}  // namespace ranpool::history
