#include "nr/modulation/pilots.h"

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/pilots.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// Divides one vector of pilots by what was sent, and adds up the power between them.
HWY_INLINE ComplexVector strip_signs(const Iq* symbol, const PilotBits& bits, int at, int count,
                                     FloatVector& empty_power) {
  const Pairs d;
  const auto low = load_pairs(symbol + 2 * at);
  const auto high = load_pairs(symbol + 2 * at + kFloatLanes);
  const auto inside = hn::FirstN(d, std::min(count - at, kFloatLanes));
  const ComplexVector pilot = widen(hn::IfThenElseZero(inside, hn::ConcatEven(d, high, low)));
  empty_power = add_power(empty_power, widen(hn::IfThenElseZero(inside, hn::ConcatOdd(d, high, low))));

  const auto signs = [&](int plane) HWY_ATTR {
    constexpr float kScale = 0.5F / kPilotLevel;
    const std::uint64_t word = bits.plane(plane)[at / 64] >> at % 64;
    return hn::IfThenElse(hn::LoadMaskBits(Floats(), reinterpret_cast<const std::uint8_t*>(&word)),
                          all(-kScale), all(kScale));
  };
  const FloatVector i = signs(0);
  const FloatVector q = signs(1);
  return {hn::MulAdd(i, pilot.re, q * pilot.im), hn::NegMulAdd(q, pilot.re, i * pilot.im)};
}

HWY_INLINE void read_antenna(PilotSymbols symbols, const PilotBits& early_bits, const PilotBits& late_bits,
                             int count, PilotReadings& out) {
  FloatVector position = hn::Iota(Floats(), 0.5F * (1 - count));
  FloatVector empty = all(0.0F);
  FloatVector energy = empty;
  FloatVector change_energy = empty;
  FloatVector noise_squares = empty;
  ComplexVector sum = all(Complex());
  ComplexVector moment = sum;
  ComplexVector change = sum;
  for (int at = 0; at < count; at += kFloatLanes, position += all(float{kFloatLanes})) {
    FloatVector between = all(0.0F);
    const ComplexVector early = strip_signs(symbols[0], early_bits, at, count, between);
    const ComplexVector late = strip_signs(symbols[1], late_bits, at, count, between);
    hn::Store(between * all(0.5F), Floats(), &out.empty[at]);
    store(early, out.symbol(0) + at, PilotReadings::kStride);
    store(late, out.symbol(1) + at, PilotReadings::kStride);
    const ComplexVector both = late + early;
    const ComplexVector apart = late - early;
    sum = sum + both;
    moment = add_product(moment, both, position);
    energy = add_power(energy, both);
    change = change + apart;
    change_energy = add_power(change_energy, apart);
    empty += between;
    const FloatVector noise = add_power(between, apart);
    noise_squares = hn::MulAdd(noise, noise, noise_squares);
  }
  out.count = count;
  out.empty_noise = total(empty) / (2 * count);
  out.sum = total(sum) / 2.0F;
  out.moment = total(moment) / 2.0F;
  out.energy = total(energy) / 4;
  out.change = total(change) / 2.0F;
  out.change_energy = total(change_energy) / 4;
  out.noise_squares = total(noise_squares);
}

void read_antennas(const Placement& placement, std::span<const PilotSymbols> antennas, PilotReadings* out) {
  const PilotBits early_bits(placement, kPilotSymbols[0]);
  const PilotBits late_bits(placement, kPilotSymbols[1]);
  for (const PilotSymbols& symbols : antennas)
    read_antenna(symbols, early_bits, late_bits, placement.prbs * kPilotsPerPrb, *out++);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(read_antennas);

void read_pilots(const Placement& placement, std::span<const PilotSymbols> antennas, PilotReadings* out) {
  HWY_DYNAMIC_DISPATCH(read_antennas)(placement, antennas, out);
}

}  // namespace ranpool::nr
#endif
