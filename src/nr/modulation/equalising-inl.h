// From samples on a tracked channel to the values that the demapper folds. Compiled once for each vector
// target.
#if defined(RANPOOL_NR_MODULATION_EQUALISING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_EQUALISING_INL_H
#undef RANPOOL_NR_MODULATION_EQUALISING_INL_H
#else
#define RANPOOL_NR_MODULATION_EQUALISING_INL_H
#endif

#include "nr/modulation/demapper.h"
#include "nr/modulation/matching-inl.h"
#include "nr/modulation/stretches.h"
#include "nr/modulation/transform_precoding.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// The largest soft bit for a symbol at level 1, on a channel that is not flat. It limits each element alone:
/// scaling all by the strongest would leave faded ones too small for the decoder, however clean they are.
inline constexpr float kMaxTrackedSoftBit = 63;
/// By modulation. Folding understates the soft bits of outer points, which tells on faded elements, where few
/// are certain. Fitted to errors on TDL channels.
inline constexpr std::array<float, 4> kTrackedConfidence = {0.95F, 1.1F, 1.2F, 1.4F};

inline constexpr int kTileWidth = MatchedFilter::Row::kSubcarriers;

/// Three planes, with a value for each layer of each element in turn: I, Q and the distance between levels.
/// All are in the units of soft bits.
struct Equalised {
  std::int16_t* first;
  std::size_t stride;

  Equalised operator+(int values) const { return {first + values, stride}; }
};

/// Brings matched samples and gains to those units.
class SoftScale {
 public:
  HWY_INLINE SoftScale(int qm, float confidence)
      : per_level_(kMost / unit_level(qm)),
        per_noise_(kMaxTrackedSoftBit / (confidence * soft_slope(qm) * unit_level(qm))) {}

  HWY_INLINE void start_symbol(float noise, Complex correction) {
    back_ = all(correction) * all(per_level_);
    least_ = all(noise) * all(per_noise_);
  }

  template <int Layers>
  HWY_INLINE void put(const Separated<Layers>& layers, Equalised out) const {
    FloatVector planes[3][Layers];
    HWY_UNROLL(4)
    for (int layer = 0; layer < Layers; ++layer) scale(layers, layer, planes, layer);
    HWY_UNROLL(3)
    for (int plane = 0; plane < 3; ++plane) interleave(planes[plane], out.first + plane * out.stride);
  }

  /// Two vectors of one layer, which fill one of the output.
  HWY_INLINE void put(const Separated<1>& first, const Separated<1>& second, Equalised out) const {
    FloatVector planes[3][2];
    scale(first, 0, planes, 0);
    scale(second, 0, planes, 1);
    HWY_UNROLL(3)
    for (int plane = 0; plane < 3; ++plane)
      hn::StoreU(joined(nearest(planes[plane][0]), nearest(planes[plane][1])), Parts(),
                 out.first + plane * out.stride);
  }

 private:
  /// What level 1 comes to at the most.
  static constexpr float kMost = kMaxTrackedSoftBit * (1 << kSoftFractionBits);

  template <int Layers, int Count>
  HWY_INLINE void scale(const Separated<Layers>& layers, int layer, FloatVector (&planes)[3][Count],
                        int to) const {
    const FloatVector gain = layers.gain[layer];
    const FloatVector weight = hn::ApproximateReciprocal(hn::Max(least_ * layers.scale[layer], gain));
    const ComplexVector value = layers.matched[layer] * back_ * weight;
    planes[0][to] = value.re;
    planes[1][to] = value.im;
    planes[2][to] = gain * all(2 * kMost) * weight;
  }

  static HWY_INLINE hn::Vec<Parts> joined(PairVector first, PairVector second) {
#if HWY_TARGET == HWY_AVX2
    return {_mm256_permute4x64_epi64(_mm256_packs_epi32(first.raw, second.raw), 0b11011000)};
#else
    const hn::Half<Parts> half;
    return hn::Combine(Parts(), hn::DemoteTo(half, second), hn::DemoteTo(half, first));
#endif
  }

  template <int Layers>
  static HWY_INLINE void interleave(const FloatVector (&layers)[Layers], std::int16_t* out) {
    const hn::Rebind<std::int16_t, Floats> d;
    const auto of = [&](int layer) HWY_ATTR { return hn::DemoteTo(d, nearest(layers[layer])); };
    if constexpr (Layers == 1) hn::StoreU(of(0), d, out);
    if constexpr (Layers == 2) hn::StoreU(narrow(layers[0], layers[1]), Parts(), out);
    if constexpr (Layers == 3) hn::StoreInterleaved3(of(0), of(1), of(2), d, out);
    if constexpr (Layers == 4) hn::StoreInterleaved4(of(0), of(1), of(2), of(3), d, out);
  }

  float per_level_;
  float per_noise_;
  ComplexVector back_;
  /// The gain at which a soft bit reaches its limit.
  FloatVector least_;
};

/// In place. `Element` is as wide as one element's values on all layers.
template <class Element>
HWY_INLINE void keep_odd_subcarriers(int elements, Equalised values) {
  const hn::ScalableTag<Element> d;
  for (int plane = 0; plane < 3; ++plane) {
    auto* row = reinterpret_cast<Element*>(values.first + plane * values.stride);
    for (int at = 0; at < elements; at += hn::Lanes(d))
      hn::StoreU(hn::ConcatOdd(d, hn::LoadU(d, row + 2 * at + hn::Lanes(d)), hn::LoadU(d, row + 2 * at)), d,
                 row + at);
  }
}

/// A stretch that starts within a tile takes all of it, so `out` needs kPadding before it too.
template <int Layers, bool Drifts>
HWY_NOINLINE HWY_FLATTEN void equalise_layers(const Equaliser& equaliser, const DataElements& elements,
                                              Equalised out) {
  const MatchedFilter& filter = equaliser.filter;
  const int qm = equaliser.pdu.qam_mod_order;
  SoftScale scale(qm, kTrackedConfidence[qm / 2 - 1]);
  SampleWindow window(equaliser.pdu, *elements.source, elements.samples);
  for (Stretches stretches(equaliser.pdu, elements.first, elements.count); !stretches.done();) {
    const Stretch stretch = stretches.next();
    const int symbol = stretch.symbol;
    const int lead = stretch.first_subcarrier & (kTileWidth - 1);
    const FloatVector noise = all(filter.noise[symbol]);
    scale.start_symbol(filter.noise[symbol], filter.correction[symbol]);
    for (int at = -lead; at < stretch.subcarriers;) {
      const int end = std::min(at + SampleWindow::kSubcarriers, stretch.subcarriers);
      Matching<Layers, Drifts> matching(filter, window, symbol, stretch.first_subcarrier + at, end - at);
      for (; at < end; at += kTileWidth, matching.next_tile()) {
        if constexpr (Layers == 1 && kTileWidth > kFloatLanes) {
          HWY_UNROLL(2)
          for (int lane = 0; lane < kTileWidth; lane += 2 * kFloatLanes) {
            scale.put(matching.equations_at(lane).solve(noise),
                      matching.equations_at(lane + kFloatLanes).solve(noise), out + at + lane);
          }
        } else {
          HWY_UNROLL(1)
          for (int lane = 0; lane < kTileWidth; lane += kFloatLanes)
            scale.put(matching.equations_at(lane).solve(noise), out + (at + lane) * Layers);
        }
      }
      at = end;
    }
    if (Layers <= 2 && stretch.elements < stretch.subcarriers)
      keep_odd_subcarriers<std::conditional_t<Layers == 1, std::int16_t, std::int32_t>>(stretch.elements,
                                                                                        out);
    out = out + stretch.elements * Layers;
  }
}

/// An MMSE equaliser on each subcarrier, and then the inverse DFT, which spreads the errors evenly over the
/// symbol. `memory` has room for two padded symbols.
template <bool Drifts>
HWY_NOINLINE void equalise_transformed(const Equaliser& equaliser, const DataElements& elements,
                                       Complex* memory, Equalised out) {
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
      if (at > 0 && at % kTileWidth == 0) matching.next_tile();
      const NormalEquations<1> heard = matching.equations_at(at % kTileWidth);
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

template <bool Drifts>
HWY_INLINE void equalise_of(const Equaliser& equaliser, const DataElements& elements, Complex* memory,
                            Equalised out) {
  if (equaliser.pdu.transform_precoding)
    return equalise_transformed<Drifts>(equaliser, elements, memory, out);
  static constexpr std::array kByLayers = {equalise_layers<1, Drifts>, equalise_layers<2, Drifts>,
                                           equalise_layers<3, Drifts>, equalise_layers<4, Drifts>};
  kByLayers[equaliser.pdu.nr_of_layers - 1](equaliser, elements, out);
}

HWY_INLINE void equalise(const Equaliser& equaliser, const DataElements& elements, Complex* memory,
                         Equalised out) {
  equaliser.filter.tile.drifts ? equalise_of<true>(equaliser, elements, memory, out)
                               : equalise_of<false>(equaliser, elements, memory, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
