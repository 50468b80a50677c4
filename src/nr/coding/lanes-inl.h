// Soft bits in vectors, and the few steps that Highway lacks. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_LANES_INL_H
#undef RANPOOL_NR_CODING_LANES_INL_H
#else
#define RANPOOL_NR_CODING_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<std::int8_t, 64> kSoft;
inline constexpr hn::RebindToUnsigned<decltype(kSoft)> kUnsigned;
inline constexpr int kLanes = static_cast<int>(hn::MaxLanes(kSoft));
using Soft = hn::Vec<decltype(kSoft)>;
using Magnitude = hn::Vec<decltype(kUnsigned)>;

/// Unsigned, so that -128 has one.
HWY_INLINE Magnitude magnitude(Soft value) { return hn::BitCast(kUnsigned, hn::Abs(value)); }

// With 512-bit vectors, Intel's cores have two ports, and only one of them takes minima, maxima, magnitudes,
// saturating sums and sign masks. Those are most of the decoder, so what can goes to the other.

/// The greater of `a` and `b`, given the lesser.
HWY_INLINE Magnitude greater(Magnitude a, Magnitude b, [[maybe_unused]] Magnitude lesser) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return hn::Xor3(a, b, lesser);
#else
  return hn::Max(a, b);
#endif
}

/// `value`, negated in the lanes where `sign` is negative.
HWY_INLINE Soft flip(Soft value, Soft sign) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  const __m512i zero = _mm512_setzero_si512();
  return Soft{_mm512_mask_sub_epi8(value.raw, _mm512_cmplt_epi8_mask(sign.raw, zero), zero, value.raw)};
#elif HWY_TARGET == HWY_AVX2
  return Soft{_mm256_sign_epi8(value.raw, hn::Or(sign, hn::Set(kSoft, 1)).raw)};
#else
  return hn::IfNegativeThenElse(sign, hn::Neg(value), value);
#endif
}

/// A bit for each negative lane, the first lowest.
HWY_INLINE std::uint64_t sign_bits(Soft value) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return _mm512_movepi8_mask(value.raw);
#elif HWY_TARGET == HWY_AVX2
  return static_cast<std::uint32_t>(_mm256_movemask_epi8(value.raw));
#else
  std::uint64_t bits = 0;
  hn::StoreMaskBits(kSoft, hn::Lt(value, hn::Zero(kSoft)), reinterpret_cast<std::uint8_t*>(&bits));
  return bits;
#endif
}

/// Makes the compiler compute `value` here and forget how. Otherwise it reorders a long row's steps, or keeps
/// what is cheaper to compute again, and runs out of registers.
template <class Vector>
HWY_INLINE void pin([[maybe_unused]] Vector& value) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  asm("" : "+v"(value.raw));
#endif
}

/// The same for a table's address, from which the compiler would otherwise derive, and spill, one an entry.
template <class T>
HWY_INLINE T pinned(T address) {
  asm("" : "+r"(address));
  return address;
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
