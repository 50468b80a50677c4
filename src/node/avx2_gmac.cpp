#include "node/gmac.h"

#if defined(__x86_64__)
#include <immintrin.h>

#include "base/prefetch.h"

#define RANPOOL_GMAC_TARGET [[gnu::target("aes,pclmul,avx2,vpclmulqdq")]]

namespace ranpool::node {
namespace {

using Vector = __m256i;
constexpr std::size_t kBlockBytes = 16;
constexpr std::size_t kLanes = sizeof(Vector) / kBlockBytes;
constexpr std::size_t kStrideBytes = 512;
/// The block of lengths takes one more than a stride has. A whole vector more keeps strides aligned.
constexpr std::size_t kPowers = kStrideBytes / kBlockBytes + kLanes;
/// What a card has just written is not in this core's cache.
constexpr std::size_t kAheadBytes = 2048;
constexpr int kRounds = 10;

/// Of Karatsuba's three products.
struct Sum {
  Vector low{};
  Vector high{};
  Vector folded{};
};

RANPOOL_GMAC_TARGET Vector load(const void* from) {
  return _mm256_loadu_si256(static_cast<const Vector*>(from));
}
RANPOOL_GMAC_TARGET Vector load_padded(Bytes few) {
  const Vector words = _mm256_set1_epi32(static_cast<int>(few.size() / 4));
  const Vector places = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
  int odd = 0;
  for (std::size_t at = few.size(); at % 4 != 0;) odd = odd << 8 | few[--at];
  return _mm256_maskload_epi32(reinterpret_cast<const int*>(few.data()), _mm256_cmpgt_epi32(words, places)) |
         (_mm256_set1_epi32(odd) & _mm256_cmpeq_epi32(words, places));
}
RANPOOL_GMAC_TARGET Vector widen(__m128i block) { return _mm256_zextsi128_si256(block); }
RANPOOL_GMAC_TARGET __m128i sum_of(Vector blocks) {
  return _mm256_castsi256_si128(blocks) ^ _mm256_extracti128_si256(blocks, 1);
}
RANPOOL_GMAC_TARGET __m128i reversal() {
  return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}
RANPOOL_GMAC_TARGET __m128i reversed(__m128i block) { return _mm_shuffle_epi8(block, reversal()); }
RANPOOL_GMAC_TARGET Vector blocks(Vector bytes) {
  return _mm256_shuffle_epi8(bytes, _mm256_broadcastsi128_si256(reversal()));
}
RANPOOL_GMAC_TARGET __m128i swapped(__m128i block) { return _mm_shuffle_epi32(block, 0x4E); }
/// POLYVAL's, without x^128.
RANPOOL_GMAC_TARGET __m128i polynomial() {
  return _mm_set_epi64x(static_cast<std::int64_t>(0xC2ULL << 56), 1);
}

RANPOOL_GMAC_TARGET __m128i times_x(__m128i block) {
  const __m128i overflows = _mm_srai_epi32(_mm_shuffle_epi32(block, 0xFF), 31);
  return _mm_slli_epi64(block, 1) ^ _mm_slli_si128(_mm_srli_epi64(block, 63), 8) ^ (overflows & polynomial());
}
/// Montgomery's reduction of a product, whose parts are 64 bits apart.
RANPOOL_GMAC_TARGET __m128i reduce(__m128i low, __m128i middle, __m128i high) {
  middle ^= swapped(low) ^ _mm_clmulepi64_si128(low, polynomial(), 0x10);
  return high ^ swapped(middle) ^ _mm_clmulepi64_si128(middle, polynomial(), 0x10);
}
RANPOOL_GMAC_TARGET __m128i reduce(const Sum& sum) {
  return reduce(sum_of(sum.low), sum_of(sum.folded ^ sum.low ^ sum.high), sum_of(sum.high));
}
RANPOOL_GMAC_TARGET __m128i multiply(__m128i one, __m128i other) {
  return reduce(_mm_clmulepi64_si128(one, other, 0x00),
                _mm_clmulepi64_si128(one, other, 0x01) ^ _mm_clmulepi64_si128(one, other, 0x10),
                _mm_clmulepi64_si128(one, other, 0x11));
}

/// GMAC with carry-less multiplication of two blocks at a time. Nothing branches on the key or the data, or
/// looks anything up by them.
///
/// GHASH is computed as RFC 8452's POLYVAL of the reversed blocks (its appendix A). Each block of a *stride*
/// is multiplied by its own power of the hash key, so that only their sum has to be reduced.
class Avx2Gmac final : public Gmac {
 public:
  explicit Avx2Gmac(const Key& key) { set_key(key); }

  RANPOOL_GMAC_TARGET void set_key(const Key& key) override {
    expand(_mm_loadu_si128(reinterpret_cast<const __m128i*>(key.data())));
    const __m128i hash_key = times_x(reversed(encrypt(_mm_setzero_si128())));
    powers_[kPowers - 1] = hash_key;
    for (std::size_t power = 2; power <= kPowers; ++power)
      powers_[kPowers - power] = multiply(powers_[kPowers - power / 2], powers_[kPowers - (power + 1) / 2]);
    for (std::size_t at = 0; at < kPowers; ++at) folded_[at] = powers_[at] ^ swapped(powers_[at]);
  }

  RANPOOL_GMAC_TARGET Tag tag(Nonce nonce, Bytes data) override {
    const __m128i counter = _mm_unpacklo_epi64(_mm_loadu_si64(nonce.data()), _mm_loadu_si32(&nonce[8]));
    const __m128i mask = encrypt(counter | _mm_set_epi32(0x0100'0000, 0, 0, 0));
    const __m128i lengths = _mm_set_epi64x(static_cast<std::int64_t>(8 * data.size()), 0);

    prefetch(data.first(std::min(data.size(), kAheadBytes)));
    Vector carried{};
    for (; data.size() > kStrideBytes; data = data.subspan(kStrideBytes)) {
      if (data.size() >= kAheadBytes + kStrideBytes) prefetch(data.subspan(kAheadBytes, kStrideBytes));
      Sum sum;
      // The first vector last, since it waits for the stride before.
#pragma GCC unroll 16
      for (std::size_t at = sizeof(Vector); at < kStrideBytes; at += sizeof(Vector))
        add(sum, blocks(load(&data[at])), kLanes + at / kBlockBytes);
      add(sum, blocks(load(data.data())) ^ carried, kLanes);
      carried = widen(reduce(sum));
    }
    Sum sum;
    add(sum, widen(lengths), kPowers - 1);
    std::size_t power = kPowers - 1 - (data.size() + kBlockBytes - 1) / kBlockBytes;
    for (; data.size() >= sizeof(Vector); data = data.subspan(sizeof(Vector)), power += kLanes) {
      add(sum, blocks(load(data.data())) ^ carried, power);
      carried = Vector{};
    }
    if (!data.empty()) add(sum, blocks(load_padded(data)) ^ carried, power);

    Tag tag;
    _mm_storeu_si128(reinterpret_cast<__m128i*>(tag.data()), reversed(reduce(sum)) ^ mask);
    return tag;
  }

 private:
  RANPOOL_GMAC_TARGET void add(Sum& sum, Vector terms, std::size_t first_power) const {
    const Vector powers = load(&powers_[first_power]);
    sum.low ^= _mm256_clmulepi64_epi128(terms, powers, 0x00);
    sum.high ^= _mm256_clmulepi64_epi128(terms, powers, 0x11);
    sum.folded ^= _mm256_clmulepi64_epi128(terms ^ _mm256_shuffle_epi32(terms, 0x4E),
                                           load(&folded_[first_power]), 0x00);
    // Or GCC puts the sums off, and spills a whole stride's products.
    asm("" : "+v"(sum.low), "+v"(sum.high), "+v"(sum.folded));
  }

  // With four equal columns, AES's last round is SubWord and the round's constant.
  RANPOOL_GMAC_TARGET void expand(__m128i key) {
    round_keys_[0] = key;
    for (int round = 0; const int constant : {1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1B, 0x36}) {
      const __m128i rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0C0F'0E0D));
      key ^= _mm_slli_si128(key, 4);
      key ^= _mm_slli_si128(key, 8) ^ _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant));
      round_keys_[++round] = key;
    }
  }
  RANPOOL_GMAC_TARGET __m128i encrypt(__m128i block) const {
    block ^= round_keys_[0];
    for (int round = 1; round < kRounds; ++round) block = _mm_aesenc_si128(block, round_keys_[round]);
    return _mm_aesenclast_si128(block, round_keys_[kRounds]);
  }

  __m128i round_keys_[kRounds + 1]{};
  /// From the highest down to the first, and then zeros for the rest of a vector.
  alignas(64) __m128i powers_[kPowers + kLanes - 1]{};
  /// The sum of each power's two halves.
  alignas(64) __m128i folded_[kPowers + kLanes - 1]{};
};

}  // namespace

std::unique_ptr<Gmac> make_avx2_gmac(const Key& key) {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("avx2") ||
      !__builtin_cpu_supports("vpclmulqdq"))
    return nullptr;
  return std::make_unique<Avx2Gmac>(key);
}

}  // namespace ranpool::node
#else
std::unique_ptr<ranpool::node::Gmac> ranpool::node::make_avx2_gmac(const Key& /*key*/) { return nullptr; }
#endif
