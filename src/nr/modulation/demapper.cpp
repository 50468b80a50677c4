#include "nr/modulation/demapper.h"

#include <algorithm>

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/demapper.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/combining-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

using Words = hn::ScalableTag<std::int16_t>;
using WordVector = hn::Vec<Words>;

/// The largest soft bit for a symbol at level 1, on a channel that is not flat. It limits each element alone:
/// scaling all by the strongest would leave faded ones too small for the decoder, however clean they are.
constexpr float kMaxTrackedSoftBit = 63;
/// By modulation. Folding understates the soft bits of outer points, which tells on faded elements, where few
/// are certain. Fitted to errors on TDL channels.
constexpr std::array<float, 4> kTrackedConfidence = {0.95F, 1.1F, 1.2F, 1.4F};

struct Output {
  BitPlanes scrambling;
  std::int8_t* planes;
  std::size_t stride;
};

/// The soft bits of I or of Q, which go to every second plane. Folding the axis about each bit's decision
/// threshold gives the distance to the next bit's. The exact max-log ratio is steeper far from a threshold,
/// but those bits are certain already, and the decoder gains nothing from it.
template <int Qm>
HWY_INLINE void demap_axis(WordVector distance, WordVector step, const std::uint8_t* scrambling,
                           std::size_t scrambling_stride, std::int8_t* out, std::size_t stride) {
  const Words d;
  const hn::Rebind<std::int8_t, Words> d8;
#pragma GCC unroll 4
  for (int below = Qm / 2 - 1; below >= 0; --below) {
    WordVector soft = hn::MulFixedPoint15(distance, hn::Set(d, 32768 >> kSoftFractionBits));
    if (below > 0) distance = hn::ShiftLeftSame(step, below - 1) - hn::Abs(distance);
    soft = hn::IfThenElse(hn::LoadMaskBits(d, scrambling), hn::Neg(soft), soft);
    hn::StoreU(hn::DemoteTo(d8, soft), d8, out);
    scrambling += 2 * scrambling_stride;
    out += 2 * stride;
  }
}

template <int Qm>
HWY_INLINE void demap_vector(WordVector i, WordVector q, WordVector step, std::size_t at, Output out) {
  const auto* bits = reinterpret_cast<const std::uint8_t*>(out.scrambling.words) + at / 8;
  const std::size_t bits_stride = out.scrambling.stride * sizeof *out.scrambling.words;
  demap_axis<Qm>(i, step, bits, bits_stride, out.planes + at, out.stride);
  demap_axis<Qm>(q, step, bits + bits_stride, bits_stride, out.planes + out.stride + at, out.stride);
}

/// One pass, in 16-bit integers.
template <int Qm>
void demap_flat(const Equaliser::Flat& flat, const DataElements& elements, Output out) {
  const Words d;
  const auto* values = reinterpret_cast<const std::int16_t*>(elements.samples);
  const WordVector re = hn::Set(d, flat.re);
  const WordVector im = hn::Set(d, flat.im);
  const WordVector step = hn::Set(d, flat.step);
  for (std::size_t at = 0, count = elements.count; at < count; at += hn::Lanes(d)) {
    const WordVector low = hn::LoadU(d, values + 2 * at);
    const WordVector high = hn::LoadU(d, values + 2 * at + hn::Lanes(d));
    const WordVector i = hn::ConcatEven(d, high, low);
    const WordVector q = hn::ConcatOdd(d, high, low);
    demap_vector<Qm>(hn::SaturatedAdd(hn::MulFixedPoint15(i, re), hn::MulFixedPoint15(q, im)),
                     hn::SaturatedSub(hn::MulFixedPoint15(q, re), hn::MulFixedPoint15(i, im)), step, at, out);
  }
}

/// Writes three planes: I, Q and the distance between levels.
void equalise(const Track& track, int qm, const DataElements& elements, std::int16_t* out,
              std::size_t stride) {
  const float level = unit_level(qm);
  const float slope = kTrackedConfidence[qm / 2 - 1] * soft_slope(qm) * (1 << kSoftFractionBits);
  const FloatVector per_power = all(level / (kMaxTrackedSoftBit * (1 << kSoftFractionBits)));
  const FloatVector spacing = all(2 * level);
  const auto put = [](FloatVector value, std::int16_t* to) HWY_ATTR {
    const hn::Rebind<std::int16_t, Floats> d16;
    hn::StoreU(hn::DemoteTo(d16, hn::NearestInt(value)), d16, to);
  };
  const int subcarriers = track.subcarriers;
  int data_symbol = elements.first / subcarriers;
  for (int at = 0, from = elements.first % subcarriers; at < elements.count; from = 0, ++data_symbol) {
    const int count = std::min(elements.count - at, subcarriers - from);
    const int symbol = kDataSymbols[data_symbol];
    const ComplexVector back = all(track.correction[symbol]);
    const FloatVector least = all(track.noise[symbol] / slope);
    std::int16_t* first = out + at;
    combine(track, symbol, from, count, elements.samples + at, elements.stride,
            [=](int index, ComplexVector matched, FloatVector gain, FloatVector /*full_gain*/) HWY_ATTR {
              const FloatVector weight = hn::ApproximateReciprocal(hn::Max(least, gain * per_power));
              const ComplexVector value = matched * back * weight;
              put(value.re, first + index);
              put(value.im, first + stride + index);
              put(gain * spacing * weight, first + 2 * stride + index);
            });
    at += count;
  }
}

template <int Qm>
void demap_of(const Equaliser& equaliser, const DataElements& elements, std::int16_t* equalised, Output out) {
  if (equaliser.is_flat) return demap_flat<Qm>(equaliser.flat, elements, out);
  const Words d;
  const std::size_t count = elements.count;
  const std::size_t stride = round_up(count, kPadding) + kPadding;
  equalise(equaliser.track, Qm, elements, equalised, stride);
  for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
    demap_vector<Qm>(hn::Load(d, equalised + at), hn::Load(d, equalised + stride + at),
                     hn::Load(d, equalised + 2 * stride + at), at, out);
  }
}

void demap_elements(int qm, const Equaliser& equaliser, const DataElements& elements, std::int16_t* equalised,
                    BitPlanes scrambling, std::int8_t* planes, std::size_t stride) {
  static constexpr std::array kByQm = {demap_of<2>, demap_of<4>, demap_of<6>, demap_of<8>};
  kByQm[qm / 2 - 1](equaliser, elements, equalised, {scrambling, planes, stride});
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(demap_elements);

Demapper::Demapper()
    : scrambling_(8 * plane_words(kMaxDataElements)), equalised_(3 * (kMaxDataElements + 2 * kPadding)) {
  prepare_gold_tables();
}

void Demapper::demap(const Placement& placement, int qm, const Equaliser& equaliser,
                     const DataElements& elements, std::int8_t* planes, std::size_t stride) {
  const BitPlanes scrambling{scrambling_.data(), plane_words(elements.count)};
  gold_planes(placement.scrambling_seed(), qm, elements.first, elements.count, scrambling);
  HWY_DYNAMIC_DISPATCH(demap_elements)
  (qm, equaliser, elements, equalised_.data(), scrambling, planes, stride);
}

}  // namespace ranpool::nr
#endif
