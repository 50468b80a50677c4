// The DM-RS that a device has sent. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_SENT_PILOTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_SENT_PILOTS_INL_H
#undef RANPOOL_NR_MODULATION_SENT_PILOTS_INL_H
#else
#define RANPOOL_NR_MODULATION_SENT_PILOTS_INL_H
#endif

#include "nr/modulation/complex-inl.h"
#include "nr/modulation/gold.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// From the `first` on, which starts a vector, as Iq of 1 and -1.
HWY_INLINE PairVector sent_pilots(const PilotBits& bits, unsigned first) {
  const auto negation = [&](int plane) HWY_ATTR {
    const std::uint64_t word = bits.plane(plane)[first / 64] >> first % 64;
    return hn::IfThenElseZero(hn::LoadMaskBits(Pairs(), reinterpret_cast<const std::uint8_t*>(&word)),
                              hn::Set(Pairs(), static_cast<std::int32_t>(0xFFFEU << 16 * plane)));
  };
  return hn::Xor3(hn::Set(Pairs(), 0x00010001), negation(0), negation(1));
}

/// The product of the real parts plus that of the imaginary ones.
HWY_INLINE FloatVector product(PairVector a, PairVector b) { return hn::ConvertTo(Floats(), dot(a, b)); }
/// The greatest would wrap to its negative.
HWY_INLINE FloatVector power_of(PairVector samples) { return hn::Abs(product(samples, samples)); }

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
