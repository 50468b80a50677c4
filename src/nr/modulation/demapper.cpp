#include "nr/modulation/demapper.h"

#include <algorithm>

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/demapper.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::ScalableTag<std::int16_t>;
using WordVector = hn::Vec<Words>;
/// Each of the equaliser's fields: one value, or one for every element.
using Fields = std::array<const std::int16_t*, Equaliser::kFields>;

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

template <int Qm, bool Flat>
void demap_of(std::span<const Iq> samples, Fields fields, BitPlanes scrambling, std::int8_t* planes,
              std::size_t stride) {
  const Words d;
  const auto* values = reinterpret_cast<const std::int16_t*>(samples.data());
  const auto* bits = reinterpret_cast<const std::uint8_t*>(scrambling.words);
  const std::size_t bits_stride = scrambling.stride * sizeof *scrambling.words;
  WordVector re = hn::Set(d, *fields[Equaliser::kRe]);
  WordVector im = hn::Set(d, *fields[Equaliser::kIm]);
  WordVector step = hn::Set(d, *fields[Equaliser::kStep]);
  for (std::size_t at = 0; at < samples.size(); at += hn::Lanes(d)) {
    if (!Flat) {
      re = hn::LoadU(d, fields[Equaliser::kRe] + at);
      im = hn::LoadU(d, fields[Equaliser::kIm] + at);
      step = hn::LoadU(d, fields[Equaliser::kStep] + at);
    }
    const WordVector low = hn::LoadU(d, values + 2 * at);
    const WordVector high = hn::LoadU(d, values + 2 * at + hn::Lanes(d));
    const WordVector i = hn::ConcatEven(d, high, low);
    const WordVector q = hn::ConcatOdd(d, high, low);
    demap_axis<Qm>(hn::SaturatedAdd(hn::MulFixedPoint15(i, re), hn::MulFixedPoint15(q, im)), step,
                   bits + at / 8, bits_stride, planes + at, stride);
    demap_axis<Qm>(hn::SaturatedSub(hn::MulFixedPoint15(q, re), hn::MulFixedPoint15(i, im)), step,
                   bits + bits_stride + at / 8, bits_stride, planes + stride + at, stride);
  }
}

void demap_elements(int qm, bool flat, std::span<const Iq> samples, const Fields& fields,
                    BitPlanes scrambling, std::int8_t* planes, std::size_t stride) {
  static constexpr std::array kKernels = {demap_of<2, false>, demap_of<2, true>,  demap_of<4, false>,
                                          demap_of<4, true>,  demap_of<6, false>, demap_of<6, true>,
                                          demap_of<8, false>, demap_of<8, true>};
  kKernels[qm - (flat ? 1 : 2)](samples, fields, scrambling, planes, stride);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(demap_elements);

Demapper::Demapper()
    : scrambling_(8 * plane_words(kMaxDataElements)),
      fields_(Equaliser::kFields * kMaxDataElements + kPadding) {
  prepare_gold_tables();
}

void Demapper::demap(const Placement& placement, int qm, const Equaliser& equaliser, int first,
                     std::span<const Iq> samples, std::int8_t* planes, std::size_t stride) {
  const int count = samples.size();
  const BitPlanes scrambling{scrambling_.data(), plane_words(count)};
  gold_planes(placement.scrambling_seed(), qm, first, count, scrambling);

  std::array<const std::int16_t*, Equaliser::kFields> fields{};
  for (int field = 0; field < Equaliser::kFields; ++field) {
    fields[field] = equaliser.flat ? &equaliser.common[field] : &fields_[field * count];
    if (equaliser.flat) continue;
    for (int at = 0, subcarrier = first % equaliser.subcarriers; at < count; subcarrier = 0) {
      const int run = std::min(count - at, equaliser.subcarriers - subcarrier);
      std::copy_n(equaliser.by_subcarrier(field) + subcarrier, run, &fields_[field * count + at]);
      at += run;
    }
  }
  HWY_DYNAMIC_DISPATCH(demap_elements)(qm, equaliser.flat, samples, fields, scrambling, planes, stride);
}

}  // namespace ranpool::nr
#endif
