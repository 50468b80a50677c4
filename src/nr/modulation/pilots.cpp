#include "nr/modulation/pilots.h"

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/pilots.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Floats = hn::ScalableTag<float>;
using FloatVector = hn::Vec<Floats>;

struct ComplexVector {
  FloatVector re;
  FloatVector im;
};

HWY_INLINE FloatVector add_power(FloatVector sum, FloatVector re, FloatVector im) {
  return hn::MulAdd(re, re, hn::MulAdd(im, im, sum));
}

HWY_INLINE ComplexVector widen(hn::Vec<hn::ScalableTag<std::int32_t>> samples) {
  return {hn::ConvertTo(Floats(), hn::ShiftRight<16>(hn::ShiftLeft<16>(samples))),
          hn::ConvertTo(Floats(), hn::ShiftRight<16>(samples))};
}

/// Multiplies one vector of pilots by the conjugates of their signs, and adds up the power between them.
HWY_INLINE ComplexVector strip_signs(const Iq* symbol, const PilotBits& bits, int at, int count,
                                     FloatVector& empty_power) {
  const Floats d;
  const hn::ScalableTag<std::int32_t> d32;
  const hn::ScalableTag<std::int16_t> d16;
  const auto* samples = reinterpret_cast<const std::int16_t*>(symbol + 2 * at);
  const auto low = hn::BitCast(d32, hn::LoadU(d16, samples));
  const auto high = hn::BitCast(d32, hn::LoadU(d16, samples + hn::Lanes(d16)));
  const auto inside = hn::FirstN(d32, std::min<std::size_t>(count - at, hn::Lanes(d)));
  const ComplexVector pilot = widen(hn::IfThenElseZero(inside, hn::ConcatEven(d32, high, low)));
  const ComplexVector empty = widen(hn::IfThenElseZero(inside, hn::ConcatOdd(d32, high, low)));
  empty_power = add_power(empty_power, empty.re, empty.im);

  const auto signs = [&](int plane) HWY_ATTR {
    const std::uint64_t word = bits.plane(plane)[at / 64] >> at % 64;
    return hn::IfThenElse(hn::LoadMaskBits(d, reinterpret_cast<const std::uint8_t*>(&word)), hn::Set(d, -1),
                          hn::Set(d, 1));
  };
  const FloatVector i = signs(0);
  const FloatVector q = signs(1);
  return {hn::MulAdd(i, pilot.re, q * pilot.im), hn::NegMulAdd(q, pilot.re, i * pilot.im)};
}

void correlate(const Placement& placement, std::array<const Iq*, 2> symbols, PilotReadings& out) {
  const Floats d;
  const PilotBits early_bits(placement, kPilotSymbols[0]);
  const PilotBits late_bits(placement, kPilotSymbols[1]);
  const int count = placement.prbs * kPilotsPerPrb;
  const FloatVector scale = hn::Set(d, 0.25F / kPilotLevel);
  const FloatVector half = hn::Set(d, 0.5F);
  FloatVector position = hn::Iota(d, 0.5F * (1 - count));
  FloatVector noise = hn::Zero(d);
  FloatVector energy = hn::Zero(d);
  ComplexVector sum{hn::Zero(d), hn::Zero(d)};
  ComplexVector moment = sum;
  for (int at = 0; at < count; at += hn::Lanes(d)) {
    const ComplexVector early = strip_signs(symbols[0], early_bits, at, count, noise);
    const ComplexVector late = strip_signs(symbols[1], late_bits, at, count, noise);
    noise = add_power(noise, (early.re - late.re) * half, (early.im - late.im) * half);
    const FloatVector re = (early.re + late.re) * scale;
    const FloatVector im = (early.im + late.im) * scale;
    hn::StoreU(re, d, &out.re[at]);
    hn::StoreU(im, d, &out.im[at]);
    energy = add_power(energy, re, im);
    sum = {sum.re + re, sum.im + im};
    moment = {hn::MulAdd(position, re, moment.re), hn::MulAdd(position, im, moment.im)};
    position += hn::Set(d, hn::Lanes(d));
  }
  const auto total = [&](FloatVector lanes) HWY_ATTR { return hn::GetLane(hn::SumOfLanes(d, lanes)); };
  out.count = count;
  out.noise = total(noise) / (3 * count);
  out.sum = {total(sum.re), total(sum.im)};
  out.moment = {total(moment.re), total(moment.im)};
  out.energy = total(energy);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(correlate);

void read_pilots(const Placement& placement, std::array<const Iq*, 2> symbols, PilotReadings& out) {
  HWY_DYNAMIC_DISPATCH(correlate)(placement, symbols, out);
}

}  // namespace ranpool::nr
#endif
