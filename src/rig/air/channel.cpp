#include "rig/air/channel.h"

#include <algorithm>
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
using Halves = hn::ScalableTag<std::int16_t>;

/// Rounds and saturates to pairs of 16-bit values.
HWY_INLINE hn::Vec<Halves> to_samples(hn::Vec<Floats> re, hn::Vec<Floats> im) {
  const auto round = [](hn::Vec<Floats> value) HWY_ATTR {
    // Adding this leaves the nearest integer in the lowest bits.
    const Floats d;
    return hn::BitCast(Words(),
                       hn::Clamp(value, hn::Set(d, -32767), hn::Set(d, 32767)) + hn::Set(d, 0x1.8p23F));
  };
  return hn::BitCast(Halves(), (round(re) & hn::Set(Words(), 0xFFFF)) | hn::ShiftLeft<16>(round(im)));
}

HWY_INLINE hn::Vec<Words> stir(hn::Vec<Words> bits, std::uint32_t odd) {
  const auto product = bits * hn::Set(Words(), odd);
  return product ^ hn::ShiftRight<15>(product);
}

/// Box and Muller's method over a keyed hash of each sample's position. As one loop it is a single long chain
/// of dependent instructions, so it runs as short loops over a batch, whose iterations overlap.
void draw_noise(Noise noise, std::span<nr::Iq> out) {
  constexpr std::size_t kBatch = 256;
  const Floats d;
  const Words dw;
  HWY_ALIGN float radii[kBatch];
  HWY_ALIGN float sines[kBatch];
  HWY_ALIGN std::uint32_t angles[kBatch];
  auto counter = hn::Iota(dw, 0) + hn::Set(dw, static_cast<std::uint32_t>(noise.seed));
  for (std::size_t start = 0; start < out.size(); start += kBatch) {
    const std::size_t count = std::min(kBatch, out.size() - start);
    for (std::size_t at = 0; at < count; at += hn::Lanes(d), counter += hn::Set(dw, hn::Lanes(d))) {
      const auto keyed = stir(stir(counter, 0x21F0AAAD) ^ hn::Set(dw, noise.seed >> 32), 0x735A2D97);
      // 31 bits reach 6.5 standard deviations.
      const auto steps = hn::BitCast(Integers(), hn::ShiftRight<1>(stir(keyed, 0x7FEB352D)) | hn::Set(dw, 1));
      hn::Store(hn::ConvertTo(d, steps) * hn::Set(d, 0x1p-31F), d, radii + at);
      hn::Store(stir(keyed, 0x846CA68B), dw, angles + at);
    }
    for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
      hn::Store(hn::Log(d, hn::Load(d, radii + at)), d, radii + at);
    }
    for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
      // An angle on the right half of the circle. Its lowest bit chooses the half below.
      const auto steps = hn::ConvertTo(d, hn::BitCast(Integers(), hn::Load(dw, angles + at)));
      hn::Store(hn::Sin(d, steps * hn::Set(d, std::numbers::pi_v<float> * 0x1p-32F)), d, sines + at);
    }
    for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
      const auto radius = hn::Sqrt(hn::Abs(hn::Load(d, radii + at))) * hn::Set(d, noise.rms);
      const auto sine = hn::Load(d, sines + at);
      const auto cosine = hn::Sqrt(hn::Abs(hn::NegMulAdd(sine, sine, hn::Set(d, 1)))) ^
                          hn::BitCast(d, hn::ShiftLeft<31>(hn::Load(dw, angles + at)));
      hn::StoreU(to_samples(radius * cosine, radius * sine), Halves(),
                 reinterpret_cast<std::int16_t*>(&out[start + at]));
    }
  }
}

void add_points(std::span<const nr::Point> grid, int qm, nr::Complex gain, nr::Iq* out) {
  const Floats d;
  const hn::Rebind<nr::Point, Integers> d8;
  const std::size_t subcarriers = grid.size() / nr::kGridSymbols;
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
      const auto signal =
          hn::IfThenElseZero(hn::FirstN(Halves(), 2 * std::min(end - at, hn::Lanes(d))),
                             to_samples(hn::NegMulAdd(q, im, i * re), hn::MulAdd(i, im, q * re)));
      auto* samples = reinterpret_cast<std::int16_t*>(out + at);
      hn::StoreU(hn::SaturatedAdd(hn::LoadU(Halves(), samples), signal), Halves(), samples);
    }
  }
}

}  // namespace ranpool::rig::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::rig {

HWY_EXPORT(draw_noise);
HWY_EXPORT(add_points);

void fill_with_noise(Noise noise, std::span<nr::Iq> out) {
  if (noise.rms == 0) {
    std::ranges::fill(out, nr::Iq{});
  } else {
    HWY_DYNAMIC_DISPATCH(draw_noise)(noise, out);
  }
}

void add_signal(std::span<const nr::Point> grid, int qm, nr::Complex gain, nr::Iq* out) {
  HWY_DYNAMIC_DISPATCH(add_points)(grid, qm, gain, out);
}

}  // namespace ranpool::rig
#endif
