// Compiled once for each vector width, hence Highway's toggling guard.
#if defined(RANPOOL_COMPRESSION_BIT_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_COMPRESSION_BIT_PACKING_INL_H
#undef RANPOOL_COMPRESSION_BIT_PACKING_INL_H
#else
#define RANPOOL_COMPRESSION_BIT_PACKING_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace ranpool::compression::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

/// Byte shuffles work within blocks of this size, so each block holds a group of values that packs to whole
/// bytes.
inline constexpr std::size_t kBlockBytes = 16;
using ByteTag = hn::ScalableTag<std::uint8_t>;
inline constexpr std::size_t kBlocks = hn::MaxLanes(ByteTag()) / kBlockBytes;

/// Joins each two neighbouring lanes, whose top `bits` bits are in use and the rest zero, at the top of one
/// `Wide` lane, the first one highest.
template <typename Wide, class V>
HWY_INLINE auto join_pairs(V lanes, int bits) {
  constexpr int kHalf = 4 * sizeof(Wide);
  const hn::ScalableTag<Wide> d;
  const auto pairs = hn::BitCast(d, lanes);
  const auto second = pairs & hn::Set(d, static_cast<Wide>(~std::uint64_t{0} << kHalf));
  return hn::ShiftLeft<kHalf>(pairs) | hn::ShiftRightSame(second, bits);
}

/// Packs the low `Bits` bits of each block's 16 bytes into its first `2 * Bits` bytes, first bit highest.
template <int Bits>
HWY_INLINE hn::Vec<ByteTag> pack_bytes(hn::Vec<ByteTag> values) {
  const ByteTag d;
  if constexpr (Bits == 8) {
    return values;
  } else {
    // The top `Bits` bytes of both 64-bit lanes, highest first.
    alignas(16) static constexpr auto kOrder = [] {
      std::array<std::uint8_t, kBlockBytes> order{};
      for (int at = 0; at < 2 * Bits; ++at) order[at] = at / Bits * 8 + 7 - at % Bits;
      return order;
    }();
    const auto fields = values & hn::Set(d, (1 << Bits) - 1);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
    // Multiplying and adding neighbours joins them in one step, but Highway 1.0 has no such operation.
    const hn::ScalableTag<std::uint32_t> d32;
    const auto by_two = hn::Set(d32, 0x01000100 | 0x00010001 << Bits).raw;
    const auto by_four = hn::Set(d32, 0x00010000 | 1 << 2 * Bits).raw;
#if HWY_TARGET <= HWY_AVX3
    const hn::Vec<decltype(d32)> joined{_mm512_madd_epi16(_mm512_maddubs_epi16(by_two, fields.raw), by_four)};
#else
    const hn::Vec<decltype(d32)> joined{_mm256_madd_epi16(_mm256_maddubs_epi16(by_two, fields.raw), by_four)};
#endif
    const auto fours = hn::ShiftLeft<32 - 4 * Bits>(joined);
#else
    const auto twos = join_pairs<std::uint16_t>(hn::ShiftLeft<8 - Bits>(fields), Bits);
    const auto fours = join_pairs<std::uint32_t>(twos, 2 * Bits);
#endif
    const auto eights = join_pairs<std::uint64_t>(fours, 4 * Bits);
    return hn::TableLookupBytes(hn::BitCast(d, eights), hn::LoadDup128(d, kOrder.data()));
  }
}

/// Stores each block whole at its own address, `stride` bytes after the last, and in that order.
template <class D>
HWY_INLINE void store_blocks(hn::Vec<D> blocks, D d, std::uint8_t* bytes, std::size_t stride) {
  if constexpr (hn::MaxLanes(D()) == kBlockBytes) {
    hn::StoreU(blocks, d, bytes);
  } else {
    const hn::Half<D> half;
    store_blocks(hn::LowerHalf(half, blocks), half, bytes, stride);
    store_blocks(hn::UpperHalf(half, blocks), half, bytes + hn::MaxLanes(half) / kBlockBytes * stride,
                 stride);
  }
}

}  // namespace ranpool::compression::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
