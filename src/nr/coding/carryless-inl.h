// Carry-less products of 64-bit words. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_CARRYLESS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_CARRYLESS_INL_H
#undef RANPOOL_NR_CODING_CARRYLESS_INL_H
#else
#define RANPOOL_NR_CODING_CARRYLESS_INL_H
#endif

#include <hwy/highway.h>

#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Calls `run` with the tag of the widest vector of words that this processor multiplies at once. Some with
/// AVX2, such as Zen 3, take 256 bits, and Highway has no target for them.
template <class Run>
HWY_INLINE auto with_widest_product(Run run) {
#if HWY_TARGET == HWY_AVX2
  if (__builtin_cpu_supports("vpclmulqdq")) return run(hn::FixedTag<std::uint64_t, 4>());
#endif
  constexpr std::size_t kWords = HWY_TARGET == HWY_AVX3_DL ? 8 : 2;
  return run(hn::FixedTag<std::uint64_t, kWords>());
}

/// For each pair of words in vectors of that width, the product of the two that are at `Word`, 0 or 1.
template <int Word, class Vector>
HWY_INLINE Vector carryless_product(Vector a, Vector b) {
#if HWY_TARGET == HWY_AVX2
  Vector product;
  asm("vpclmulqdq %3, %2, %1, %0" : "=x"(product.raw) : "x"(a.raw), "x"(b.raw), "i"(0x11 * Word));
  return product;
#else
  return Word == 0 ? hn::CLMulLower(a, b) : hn::CLMulUpper(a, b);
#endif
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
