// Random bits and directions, a vector at a time. Compiled once for each vector target.
#if defined(RANPOOL_RIG_AIR_DRAWS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_RIG_AIR_DRAWS_INL_H
#undef RANPOOL_RIG_AIR_DRAWS_INL_H
#else
#define RANPOOL_RIG_AIR_DRAWS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace ranpool::rig::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::ScalableTag<std::uint32_t>;
using Halves = hn::ScalableTag<std::int16_t>;

/// A vector of Halves is samples: I in the even lanes and Q in the odd ones.
HWY_INLINE hn::Vec<Halves> pairs_of(int i, int q) {
  return hn::BitCast(Halves(), hn::Set(Words(), static_cast<std::uint32_t>(q) << 16 | (i & 0xFFFF)));
}

/// Each sample becomes these two of its own halves, where 0 is I and 1 is Q.
template <int kFirst, int kSecond, class Vector>
HWY_INLINE hn::Vec<Halves> pick_halves(Vector samples) {
  alignas(16) static constexpr auto kOrder = [] {
    std::array<std::uint8_t, 16> order{};
    for (int at = 0; at < 16; ++at) order[at] = at / 4 * 4 + 2 * (at % 4 < 2 ? kFirst : kSecond) + at % 2;
    return order;
  }();
  const hn::ScalableTag<std::uint8_t> d8;
  return hn::BitCast(Halves(),
                     hn::TableLookupBytes(hn::BitCast(d8, samples), hn::LoadDup128(d8, kOrder.data())));
}

HWY_INLINE hn::Vec<Words> stir(hn::Vec<Words> bits, std::uint32_t odd) {
  const auto product = bits * hn::Set(Words(), odd);
  return product ^ hn::ShiftRight<15>(product);
}

/// Random bits for each counter. Multiply them by an odd number to draw from them.
HWY_INLINE hn::Vec<Words> keyed_hash(hn::Vec<Words> counter, std::uint32_t key) {
  return stir(stir(counter, 0x21F0AAAD) ^ hn::Set(Words(), key), 0x735A2D97);
}

/// Points on the unit circle in Q15, within 0.02%, at the angles in the upper halves of `bits`.
HWY_INLINE hn::Vec<Halves> on_circle(hn::Vec<Words> bits) {
  const Halves d;
  const auto angles = pick_halves<1, 1>(bits) + pairs_of(0, 1 << 14);
  // A triangle wave from -1 to 1, which a polynomial bends into a sine.
  const auto folded = hn::Abs(angles) - hn::Set(d, 1 << 14);
  const auto wave = hn::Max(hn::SaturatedAdd(folded, folded), hn::Set(d, -32767));
  const auto square = hn::MulFixedPoint15(wave, wave);
  const auto bend = hn::MulFixedPoint15(square, hn::Set(d, 2390)) + hn::Set(d, -21085);
  const auto excess = hn::MulFixedPoint15(square, bend) + hn::Set(d, 51467 - 32768);
  return hn::SaturatedAdd(wave, hn::MulFixedPoint15(wave, excess));
}

}  // namespace ranpool::rig::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
