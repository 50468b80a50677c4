#include "rig/air/channel.h"

#include <algorithm>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rig/air/channel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "rig/air/draws-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::rig::HWY_NAMESPACE {

using Floats = hn::ScalableTag<float>;
using Integers = hn::ScalableTag<std::int32_t>;

/// Minus the binary logarithm of `bits` as a fraction of 1, within 0.005%. Its 31 bits take noise to 6.5
/// standard deviations.
HWY_INLINE hn::Vec<Floats> minus_log2(hn::Vec<Words> bits) {
  const Floats d;
  const auto steps = hn::BitCast(Integers(), hn::ShiftRight<1>(bits) | hn::Set(Words(), 1));
  const auto fields = hn::BitCast(Integers(), hn::ConvertTo(d, steps));
  // The fraction is (1 - gap / 2) halved `octaves` times, with a gap from 0 to 1.
  const auto octaves = hn::ConvertTo(d, hn::Set(Integers(), 127 + 30) - hn::ShiftRight<23>(fields));
  const auto gap = hn::Set(d, 2) - (hn::BitCast(d, fields & hn::Set(Integers(), 0x7FFFFF)) | hn::Set(d, 1));
  auto slope = hn::Set(d, 0.03297368F);
  for (const float term : {-0.00399352F, 0.07063669F, 0.17895762F, 0.72137535F}) {
    slope = hn::MulAdd(slope, gap, hn::Set(d, term));
  }
  return hn::Abs(hn::MulAdd(slope, gap, octaves));
}

/// Box and Muller's method over a keyed hash of each sample's position. As one loop it is a single long chain
/// of dependent instructions, so it runs as short loops over a batch, whose iterations overlap.
void draw_noise(Noise noise, std::span<nr::Iq> out) {
  constexpr std::size_t kBatch = 256;
  const Floats d;
  const Words dw;
  HWY_ALIGN std::uint32_t keyed[kBatch];
  HWY_ALIGN float radii[kBatch];
  const auto power = hn::Set(d, noise.rms * noise.rms * std::numbers::ln2_v<float>);
  auto counter = hn::Iota(dw, 0) + hn::Set(dw, static_cast<std::uint32_t>(noise.seed));
  for (std::size_t start = 0; start < out.size(); start += kBatch) {
    const std::size_t count = std::min(kBatch, out.size() - start);
    for (std::size_t at = 0; at < count; at += hn::Lanes(d), counter += hn::Set(dw, hn::Lanes(d))) {
      hn::Store(keyed_hash(counter, noise.seed >> 32), dw, keyed + at);
    }
    for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
      hn::Store(minus_log2(hn::Load(dw, keyed + at) * hn::Set(dw, 0x7FEB352D)) * power, d, radii + at);
    }
    for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
      // Adding this leaves the nearest integer in the lowest bits.
      const auto radius = hn::Min(hn::Sqrt(hn::Load(d, radii + at)), hn::Set(d, 32767)) + hn::Set(d, 0x1p23F);
      const auto direction = on_circle(hn::Load(dw, keyed + at) * hn::Set(dw, 0x846CA68B));
      hn::StoreU(hn::MulFixedPoint15(pick_halves<0, 0>(radius), direction), Halves(),
                 reinterpret_cast<std::int16_t*>(&out[start + at]));
    }
  }
}

void add_points(std::span<const nr::Point> grid, int qm, nr::Complex gain, nr::Iq* out) {
  const Halves d;
  const hn::Rebind<nr::Point, Words> d8;
  const std::size_t step = hn::Lanes(d8);
  const std::size_t subcarriers = grid.size() / nr::kGridSymbols;
  for (const nr::SymbolRun& run : nr::kSymbolRuns) {
    // Each field of a point moves to the top of its half, where it is its level over 2^bits in Q15.
    const int bits = run.pilots ? 1 : qm / 2;
    const auto lift = pairs_of(1 << (16 - 2 * bits), 1 << (16 - bits));
    const auto field = hn::Set(d, static_cast<std::int16_t>(0xFFFF0000U >> bits));
    const auto half_step = hn::Set(d, 1 << (15 - bits));
    const nr::Complex unit = gain * ((run.pilots ? nr::kPilotLevel : nr::unit_level(qm)) * (1 << bits));
    const auto factors = [&](int i, int q) HWY_ATTR {
      const auto all = hn::BitCast(Words(), pairs_of(i, q));
      return hn::BitCast(d, run.pilots ? hn::OddEven(hn::Zero(Words()), all) : all);
    };
    const auto nearest = [](float value) { return static_cast<int>(value + 32768.5F) - 32768; };
    const auto straight = factors(nearest(unit.real()), nearest(unit.real()));
    const auto crossed = factors(-nearest(unit.imag()), nearest(unit.imag()));
    const auto add = [&](std::size_t at, hn::Mask<Halves> inside) HWY_ATTR {
      const auto points = pick_halves<0, 0>(hn::PromoteTo(Words(), hn::LoadU(d8, grid.data() + at)));
      const auto levels = ((points * lift) & field) | half_step;
      const auto signal =
          hn::MulFixedPoint15(levels, straight) + hn::MulFixedPoint15(pick_halves<1, 0>(levels), crossed);
      auto* samples = reinterpret_cast<std::int16_t*>(out + at);
      hn::StoreU(hn::SaturatedAdd(hn::LoadU(d, samples), hn::IfThenElseZero(inside, signal)), d, samples);
    };
    const std::size_t end = (run.first + run.count) * subcarriers;
    std::size_t at = run.first * subcarriers;
    for (; at + step < end; at += step) add(at, hn::FirstN(d, 2 * step));
    add(at, hn::FirstN(d, 2 * (end - at)));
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
