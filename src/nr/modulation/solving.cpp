#include "nr/modulation/solving.h"

#include <algorithm>
#include <cmath>

#include "nr/modulation/transform_precoding.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/solving.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/equalising-inl.h"
#include "nr/modulation/matching-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// Brings matched samples and gains to the units of soft bits.
class SoftScale {
 public:
  HWY_INLINE SoftScale(int qm, float confidence)
      : per_level_(kMaxTrackedLevel / unit_level(qm)), per_noise_(limiting_snr(qm, confidence)) {}

  HWY_INLINE void start_symbol(float noise, Complex correction) {
    back_ = all(correction) * all(per_level_);
    least_ = all(noise) * all(per_noise_);
  }

  template <int Layers>
  HWY_INLINE void put(const Separated<Layers>& layers, EqualisedSymbols out) const {
    FloatVector planes[3][Layers];
    HWY_UNROLL(4)
    for (int layer = 0; layer < Layers; ++layer) {
      const FloatVector gain = layers.gain[layer];
      const FloatVector weight = hn::ApproximateReciprocal(hn::Max(least_ * layers.scale[layer], gain));
      const ComplexVector value = layers.matched[layer] * back_ * weight;
      planes[0][layer] = value.re;
      planes[1][layer] = value.im;
      planes[2][layer] = gain * all(2 * kMaxTrackedLevel) * weight;
    }
    HWY_UNROLL(3)
    for (int plane = 0; plane < 3; ++plane) interleave(planes[plane], out.first + plane * out.stride);
  }

 private:
  float per_level_;
  float per_noise_;
  ComplexVector back_;
  /// The gain at which a soft bit reaches its limit.
  FloatVector least_;
};

/// A method for `equalise_stretches`, which solves each element's normal equations.
template <int Layers>
class BySolving {
 public:
  static constexpr int kLayers = Layers;
  static constexpr int kWidth = kFloatLanes;
  static constexpr int kMostSubcarriers = SampleWindow::kSubcarriers;

  HWY_INLINE BySolving(const Equaliser& equaliser, const DataElements& elements)
      : filter_(equaliser.filter),
        window_(equaliser.pdu, *elements.source, elements.samples),
        scale_(equaliser.pdu.qam_mod_order, kTrackedConfidence[equaliser.pdu.qam_mod_order / 2 - 1]) {}

  HWY_INLINE void equalise(int symbol, unsigned first, int count, EqualisedSymbols out) {
    Matching<Layers, true> matching(filter_, window_, symbol, first, count);
    const FloatVector noise = all(filter_.noise[symbol]);
    scale_.start_symbol(filter_.noise[symbol], filter_.correction[symbol]);
    // A vector ahead, since the processor does not look far enough to overlap two of these long steps.
    Separated<Layers> layers = matching.next().solve(noise);
    for (; count > kFloatLanes; count -= kFloatLanes, out = out + kFloatLanes * Layers) {
      const NormalEquations<Layers> next = matching.next();
      scale_.put(layers, out);
      layers = next.solve(noise);
    }
    scale_.put(layers, out);
  }

 private:
  const MatchedFilter& filter_;
  SampleWindow window_;
  SoftScale scale_;
};

/// An MMSE equaliser on each subcarrier, and then the inverse DFT, which spreads the errors evenly over the
/// symbol. `memory` has room for two padded symbols.
template <bool Drifts>
HWY_NOINLINE void equalise_transformed(const Equaliser& equaliser, const DataElements& elements,
                                       Complex* memory, EqualisedSymbols out) {
  const MatchedFilter& filter = equaliser.filter;
  const int row = equaliser.pdu.subcarriers();
  SoftScale scale(equaliser.pdu.qam_mod_order, 1);
  Complex* spread = memory;
  Complex* sent = memory + Demapper::kTransformStride;
  SampleWindow window(equaliser.pdu, *elements.source, elements.samples);
  for (Stretches stretches(equaliser.pdu, elements.first, elements.count); !stretches.done();) {
    const Stretch stretch = stretches.next();
    const FloatVector noise = all(filter.noise[stretch.symbol]);
    FloatVector errors = all(0.0F);
    Matching<1, Drifts> matching(filter, window, stretch.symbol, 0, row);
    for (int at = 0; at < row; at += kFloatLanes) {
      const NormalEquations<1> heard = matching.next();
      const FloatVector weight = all(1.0F) / (heard.diagonal[0] + noise);
      const ComplexVector value = heard.right[0] * weight;
      hn::StoreInterleaved2(value.re, value.im, Floats(), reinterpret_cast<float*>(spread + at));
      errors += hn::IfThenElseZero(hn::FirstN(Floats(), std::min(row - at, kFloatLanes)), noise * weight);
    }
    undo_transform(row / kSubcarriersPerPrb, spread, sent);
    // What was sent comes out times `1 - error`, with that times `error` of noise.
    const float error = total(errors) / row;
    scale.start_symbol(error, filter.correction[stretch.symbol] / std::sqrt(static_cast<float>(row)));
    for (int at = 0; at < stretch.elements; at += kFloatLanes) {
      ComplexVector value;
      hn::LoadInterleaved2(Floats(), reinterpret_cast<const float*>(sent + stretch.skipped + at), value.re,
                           value.im);
      scale.put(Separated<1>{{value}, {all(std::max(1 - error, 0.0F))}, {all(1.0F)}}, out + at);
    }
    out = out + stretch.elements;
  }
}

}  // namespace

void solve_elements(const Equaliser& equaliser, const DataElements& elements, Complex* transformed,
                    EqualisedSymbols out) {
  static constexpr std::array kByLayers = {equalise_stretches<BySolving<1>>, equalise_stretches<BySolving<2>>,
                                           equalise_stretches<BySolving<3>>,
                                           equalise_stretches<BySolving<4>>};
  if (!equaliser.pdu.transform_precoding)
    return kByLayers[equaliser.pdu.nr_of_layers - 1](equaliser, elements, out);
  (equaliser.filter.tile.drifts ? equalise_transformed<true>
                                : equalise_transformed<false>)(equaliser, elements, transformed, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(solve_elements);

void equalise_by_solving(const Equaliser& equaliser, const DataElements& elements, Complex* transformed,
                         EqualisedSymbols out) {
  HWY_DYNAMIC_DISPATCH(solve_elements)(equaliser, elements, transformed, out);
}

}  // namespace ranpool::nr
#endif
