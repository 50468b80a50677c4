#include "rig/air/channel.h"

#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rig/air/channel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include <hwy/contrib/math/math-inl.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::rig::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Floats = hn::ScalableTag<float>;
using Integers = hn::ScalableTag<std::int32_t>;
using Words = hn::ScalableTag<std::uint32_t>;

struct ComplexVector {
  hn::Vec<Floats> re;
  hn::Vec<Floats> im;
};

/// Box and Muller's method over a keyed hash of the sample's position.
class Gaussian {
 public:
  explicit Gaussian(Noise noise) : noise_(noise) {}

  HWY_INLINE ComplexVector at(std::size_t position) const {
    const Floats d;
    const Words dw;
    const auto counter = hn::Iota(dw, position) + hn::Set(dw, static_cast<std::uint32_t>(noise_.seed));
    const auto keyed = stir(stir(counter, 0x21F0AAAD) ^ hn::Set(dw, noise_.seed >> 32), 0x735A2D97);
    const auto radial = stir(keyed, 0x7FEB352D);
    const auto angular = stir(keyed, 0x846CA68B);

    // 31 bits reach 6.5 standard deviations.
    const auto steps = hn::BitCast(Integers(), hn::ShiftRight<1>(radial) | hn::Set(dw, 1));
    const auto uniform = hn::ConvertTo(d, steps) * hn::Set(d, 0x1p-31F);
    const auto radius = hn::Sqrt(hn::Abs(hn::Log(d, uniform))) * hn::Set(d, noise_.rms);
    // An angle on the right half of the circle, and the lowest bit to choose the half.
    const auto angle =
        hn::ConvertTo(d, hn::BitCast(Integers(), angular)) * hn::Set(d, std::numbers::pi_v<float> * 0x1p-32F);
    const auto sine = hn::Sin(d, angle);
    const auto cosine = hn::Sqrt(hn::Abs(hn::NegMulAdd(sine, sine, hn::Set(d, 1))));
    return {(radius * cosine) ^ hn::BitCast(d, hn::ShiftLeft<31>(angular)), radius * sine};
  }

 private:
  static HWY_INLINE hn::Vec<Words> stir(hn::Vec<Words> bits, std::uint32_t odd) {
    const auto product = bits * hn::Set(Words(), odd);
    return product ^ hn::ShiftRight<15>(product);
  }

  Noise noise_;
};

HWY_INLINE void store_samples(ComplexVector values, nr::Iq* out) {
  const auto round = [](hn::Vec<Floats> value) HWY_ATTR {
    const auto limit = hn::Set(Floats(), 32767);
    return hn::NearestInt(hn::Clamp(value, hn::Neg(limit), limit));
  };
  const hn::ScalableTag<std::int16_t> d16;
  const auto pairs = (round(values.re) & hn::Set(Integers(), 0xFFFF)) | hn::ShiftLeft<16>(round(values.im));
  hn::StoreU(hn::BitCast(d16, pairs), d16, reinterpret_cast<std::int16_t*>(out));
}

void propagate(std::span<const nr::Point> grid, int qm, nr::Complex gain, Noise noise, nr::Iq* out) {
  const Floats d;
  const hn::Rebind<nr::Point, Integers> d8;
  const Gaussian gaussian(noise);
  const std::size_t subcarriers = grid.size() / nr::kGridSymbols;
  // In order, so that each run overwrites what the last one's final vector spilled.
  for (const nr::SymbolRun& run : nr::kSymbolRuns) {
    const int bits = run.pilots ? 1 : qm / 2;
    const auto unit =
        run.pilots ? hn::OddEven(hn::Zero(d), hn::Set(d, nr::kPilotLevel)) : hn::Set(d, nr::unit_level(qm));
    const auto re = unit * hn::Set(d, gain.real());
    const auto im = unit * hn::Set(d, gain.imag());
    const auto level = [&](hn::Vec<Words> points, int top) HWY_ATTR {
      const auto field = hn::BitCast(Integers(), hn::ShiftLeftSame(points, 32 - top));
      return hn::ConvertTo(d, hn::ShiftRightSame(field, 31 - bits) | hn::Set(Integers(), 1));
    };
    const std::size_t end = (run.first + run.count) * subcarriers;
    for (std::size_t at = run.first * subcarriers; at < end; at += hn::Lanes(d)) {
      const auto points = hn::PromoteTo(Words(), hn::LoadU(d8, grid.data() + at));
      const auto i = level(points, 2 * bits);
      const auto q = level(points, bits);
      const ComplexVector added = gaussian.at(at);
      store_samples(
          {hn::MulAdd(i, re, hn::NegMulAdd(q, im, added.re)), hn::MulAdd(i, im, hn::MulAdd(q, re, added.im))},
          out + at);
    }
  }
}

void hiss(Noise noise, std::span<nr::Iq> out) {
  const Gaussian gaussian(noise);
  for (std::size_t at = 0; at < out.size(); at += hn::Lanes(Floats()))
    store_samples(gaussian.at(at), &out[at]);
}

}  // namespace ranpool::rig::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::rig {

HWY_EXPORT(propagate);
HWY_EXPORT(hiss);

void pass_through_channel(std::span<const nr::Point> grid, int qm, nr::Complex gain, Noise noise,
                          nr::Iq* out) {
  HWY_DYNAMIC_DISPATCH(propagate)(grid, qm, gain, noise, out);
}

void fill_with_noise(Noise noise, std::span<nr::Iq> out) { HWY_DYNAMIC_DISPATCH(hiss)(noise, out); }

}  // namespace ranpool::rig
#endif
