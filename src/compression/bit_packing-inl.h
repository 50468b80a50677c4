// Compiled once for each vector width, hence Highway's toggling guard.
#if defined(RANPOOL_COMPRESSION_BIT_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_COMPRESSION_BIT_PACKING_INL_H
#undef RANPOOL_COMPRESSION_BIT_PACKING_INL_H
#else
#define RANPOOL_COMPRESSION_BIT_PACKING_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

HWY_BEFORE_NAMESPACE();
namespace ranpool::compression::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

/// Byte shuffles work within blocks of this size, so each block holds a group of values that packs to whole
/// bytes.
inline constexpr std::size_t kBlockBytes = 16;
using ByteTag = hn::ScalableTag<std::uint8_t>;
inline constexpr std::size_t kBlocks = hn::MaxLanes(ByteTag()) / kBlockBytes;

/// Fills each block from its own address, `stride` bytes after the last.
template <class D>
HWY_INLINE hn::Vec<D> load_blocks(D d, const std::uint8_t* bytes, std::size_t stride) {
  if constexpr (hn::MaxLanes(D()) == kBlockBytes) {
    return hn::LoadU(d, bytes);
  } else {
    const hn::Half<D> half;
    const std::size_t upper = hn::MaxLanes(half) / kBlockBytes * stride;
    return hn::Combine(d, load_blocks(half, bytes + upper, stride), load_blocks(half, bytes, stride));
  }
}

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

/// Appends the first `size` bytes of a block. It copies all 16 where there is room, which is much faster.
HWY_INLINE std::uint8_t* append_block(const std::uint8_t* block, std::size_t size, std::uint8_t* out,
                                      const std::uint8_t* end) {
  const std::size_t room = end - out;
  if (HWY_LIKELY(room >= kBlockBytes)) {
    std::memcpy(out, block, kBlockBytes);
    return out + size;
  }
  return std::copy_n(block, std::min(size, room), out);
}

}  // namespace ranpool::compression::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
