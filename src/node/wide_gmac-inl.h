// GMAC on vectors of any width. A file includes this inside its own namespace, once it has defined
// RANPOOL_GMAC_TARGET, a Vector and the operations on it. They are not Highway's, whose AVX2 target
// multiplies only one block at a time (journal/keyed-check.md).
#pragma once

inline constexpr std::size_t kBlockBytes = 16;
inline constexpr std::size_t kLanes = sizeof(Vector) / kBlockBytes;
inline constexpr std::size_t kStrideBytes = 512;
inline constexpr std::size_t kVectors = kStrideBytes / sizeof(Vector);
/// The block of lengths takes one more than a stride has. A whole vector more keeps strides aligned.
inline constexpr std::size_t kPowers = kStrideBytes / kBlockBytes + kLanes;

/// Of Karatsuba's three products.
struct Sum {
  RANPOOL_GMAC_TARGET void add(Vector terms, Vector powers, Vector folded_powers) {
    low ^= multiply_lower(terms, powers);
    high ^= multiply_upper(terms, powers);
    folded ^= multiply_lower(fold(terms), folded_powers);
    // Or GCC puts the sums off, and spills a whole stride's products.
    asm("" : "+v"(low), "+v"(high), "+v"(folded));
  }
  RANPOOL_GMAC_TARGET __m128i reduced() const {
    return reduce(sum_of(low), sum_of(folded ^ low ^ high), sum_of(high));
  }

  Vector low{};
  Vector high{};
  Vector folded{};
};

/// Nothing branches on the key or the data, or looks anything up by them.
///
/// GHASH is computed as RFC 8452's POLYVAL of the reversed blocks (its appendix A). Each block of a *stride*
/// is multiplied by its own power of the hash key, so that only their sum has to be reduced. It waits for
/// memory while it multiplies, it copies for nothing, and a short datagram reads few lines of its key.
class WideGmac final : public Gmac {
 public:
  explicit WideGmac(const Key& key) { set_key(key); }

  RANPOOL_GMAC_TARGET void set_key(const Key& key) override {
    aes_.expand(key);
    fill_powers(powers_, kPowers, aes_);
  }

  RANPOOL_GMAC_TARGET Tag tag(Nonce nonce, Bytes data) override { return pass<false>(nonce, data, {}); }
  RANPOOL_GMAC_TARGET Tag tag(Nonce nonce, Bytes data, Transfer transfer) override {
    return transfer.to != nullptr ? pass<true>(nonce, data, transfer) : pass<false>(nonce, data, transfer);
  }

 private:
  template <bool Copies>
  RANPOOL_GMAC_TARGET Tag pass(Nonce nonce, Bytes data, Transfer transfer) const {
    const __m128i mask = mask_for(nonce, aes_);
    const std::uint8_t* const from = data.data();
    std::size_t at = 0;
    Vector carried{};
    if (data.size() > kStrideBytes) {
      if (!transfer.is_fetched)
        prefetch(data.first(std::min(data.size(), kAheadBytes)).subspan(kStrideBytes));
      Vector powers[kVectors];
      Vector folded[kVectors];
#pragma GCC unroll 16
      for (std::size_t index = 0; index < kVectors; ++index)
        folded[index] = fold(powers[index] = load(&powers_[kLanes * (index + 1)]));
      for (; data.size() - at > kStrideBytes; at += kStrideBytes) {
        const std::size_t ahead = at + kAheadBytes;
        const std::uint8_t* wanted = ahead < data.size() ? from + ahead
                                     : ahead - data.size() < transfer.next.size()
                                         ? &transfer.next[(ahead - data.size()) / kStrideBytes * kStrideBytes]
                                         : from + at;
        Sum sum;
        // The first vector last, since it waits for the stride before.
#pragma GCC unroll 16
        for (std::size_t turn = 1; turn <= kVectors; ++turn) {
          const std::size_t index = turn % kVectors;
          const std::size_t offset = index * sizeof(Vector);
          if (offset % 64 == 0) __builtin_prefetch(wanted + offset);
          const Vector bytes = load(from + at + offset);
          if (Copies) store(bytes, transfer.to + at + offset);
          sum.add(index == 0 ? blocks(bytes) ^ carried : blocks(bytes), powers[index], folded[index]);
        }
        carried = widen(sum.reduced());
      }
    }
    Sum sum;
    // The block of lengths follows the last of the data, in the same vector if there is room.
    const std::size_t left = (data.size() - at + kBlockBytes - 1) / kBlockBytes;
    const Vector lengths = upper_of_lane(left % kLanes, static_cast<std::int64_t>(8 * data.size()));
    for (std::size_t index = 0; index <= left / kLanes; ++index) {
      const std::size_t count = std::min(data.size() - at, sizeof(Vector));
      const Vector bytes = load_first(from + at, count);
      if (Copies) store_first(bytes, transfer.to + at, count);
      const Vector powers = load(&powers_[kPowers - 1 - left + index * kLanes]);
      sum.add(blocks(bytes) ^ carried ^ (index == left / kLanes ? lengths : Vector{}), powers, fold(powers));
      carried = Vector{};
      at += count;
    }
    Tag tag;
    _mm_storeu_si128(reinterpret_cast<__m128i*>(tag.data()), reversed(sum.reduced()) ^ mask);
    return tag;
  }

  AesNi aes_;
  /// From the highest down to the first, and then zeros for the rest of a vector.
  alignas(64) __m128i powers_[kPowers + kLanes - 1]{};
};
