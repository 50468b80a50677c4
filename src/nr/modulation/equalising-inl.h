// From samples on a tracked channel to the values that the demapper folds. Compiled once for each vector
// target.
#if defined(RANPOOL_NR_MODULATION_EQUALISING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_EQUALISING_INL_H
#undef RANPOOL_NR_MODULATION_EQUALISING_INL_H
#else
#define RANPOOL_NR_MODULATION_EQUALISING_INL_H
#endif

#include <cstring>

#include "nr/coding/lanes-inl.h"
#include "nr/modulation/demapper.h"
#include "nr/modulation/matching-inl.h"
#include "nr/modulation/stretches.h"
#include "nr/modulation/transform_precoding.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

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
      : per_level_(kMaxTrackedLevel / unit_level(qm)), per_noise_(limiting_snr(qm, confidence)) {}

  HWY_INLINE void start_symbol(float noise, Complex correction) {
    back_ = all(correction) * all(per_level_);
    least_ = all(noise) * all(per_noise_);
  }

  template <int Layers>
  HWY_INLINE void put(const Separated<Layers>& layers, Equalised out) const {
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

/// Equalises some of one symbol, by solving each element's normal equations.
template <int Layers, bool Drifts>
class BySolving {
 public:
  static constexpr int kLayers = Layers;
  static constexpr int kWidth = kFloatLanes;

  HWY_INLINE BySolving(const MatchedFilter& filter, int qm)
      : filter_(filter), scale_(qm, kTrackedConfidence[qm / 2 - 1]) {}

  /// `count` subcarriers, rounded up to kWidth, of which `first` is a multiple too.
  HWY_INLINE void equalise(SampleWindow& window, int symbol, unsigned first, int count, Equalised out) {
    Matching<Layers, Drifts> matching(filter_, window, symbol, first, count);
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
  SoftScale scale_;
};

/// The same by final taps, which leave only the symbol's turn.
template <int Antennas>
class ByFinalTaps {
 public:
  static constexpr int kLayers = 1;
  static constexpr int kWidth = MatchedFilter::Row::kSubcarriers;

  HWY_INLINE ByFinalTaps(const MatchedFilter& filter, int /*qm*/) : filter_(filter) {}

  HWY_INLINE void equalise(SampleWindow& window, int symbol, unsigned first, int count, Equalised out) const {
    using Tile = MatchedFilter::FinalTile;
    const Iq* samples = window.read(symbol, first, count);
    PuschSamples::Location ahead = window.ahead_of(symbol, first);
    const std::size_t step = ahead.prb_bytes * kWidth / kSubcarriersPerPrb;
    const ComplexVector correction = all(filter_.correction[symbol]);
    const MatchedFilter::Row* tile = filter_.rows + first / kWidth * Tile::rows(Antennas);
    for (const Iq* end = samples + count; samples < end;
         samples += kWidth, tile += Tile::rows(Antennas), ahead.address += step) {
      if (ahead.address % 64 < step) {
        for (int antenna = 0; antenna < Antennas; ++antenna) ahead.prefetch(antenna);
      }
      std::memcpy(out.first + 2 * out.stride, &tile[Tile::kSteps], kWidth * sizeof *out.first);
      HWY_UNROLL(4)
      for (int lane = 0; lane < kWidth; lane += kFloatLanes, out = out + kFloatLanes) {
        PairVector sums[] = {hn::Zero(Pairs()), hn::Zero(Pairs())};
        HWY_UNROLL(4)
        for (int antenna = 0; antenna < Antennas; ++antenna) {
          PairVector sample = load_pairs(samples + antenna * SampleWindow::kStride + lane);
          pin(sample);
          const PairVector tap =
              hn::BitCast(Pairs(), hn::Load(Floats(), &tile[Tile::tap(antenna)].values[lane]));
          sums[0] = add_dot(sums[0], sample, tap);
          sums[1] = add_dot(sums[1], sample, turned_forth(tap));
        }
        const ComplexVector value =
            ComplexVector{hn::ConvertTo(Floats(), sums[0]), hn::ConvertTo(Floats(), sums[1])} * correction;
        const hn::Vec<Parts> both = joined(nearest(value.re), nearest(value.im));
        const hn::Half<Parts> half;
        hn::StoreU(hn::LowerHalf(half, both), half, out.first);
        hn::StoreU(hn::UpperHalf(half, both), half, out.first + out.stride);
      }
    }
  }

 private:
  /// Saturates.
  static HWY_INLINE hn::Vec<Parts> joined(PairVector first, PairVector second) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
    return {_mm512_maskz_permutexvar_epi64(0xFF, _mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7),
                                           _mm512_packs_epi32(first.raw, second.raw))};
#elif HWY_TARGET == HWY_AVX2
    return {_mm256_permute4x64_epi64(_mm256_packs_epi32(first.raw, second.raw), 0b11011000)};
#else
    const hn::Half<Parts> half;
    return hn::Combine(Parts(), hn::DemoteTo(half, second), hn::DemoteTo(half, first));
#endif
  }

  const MatchedFilter& filter_;
};

/// A stretch that starts within the method's width takes all of it, so `out` needs kPadding before it too.
template <class Method>
HWY_NOINLINE HWY_FLATTEN void equalise_layers(const Equaliser& equaliser, const DataElements& elements,
                                              Equalised out) {
  constexpr int kLayers = Method::kLayers;
  Method method(equaliser.filter, equaliser.pdu.qam_mod_order);
  SampleWindow window(equaliser.pdu, *elements.source, elements.samples);
  for (Stretches stretches(equaliser.pdu, elements.first, elements.count); !stretches.done();) {
    const Stretch stretch = stretches.next();
    const int lead = stretch.first_subcarrier & (Method::kWidth - 1);
    for (int at = -lead; at < stretch.subcarriers; at += SampleWindow::kSubcarriers) {
      method.equalise(window, stretch.symbol, stretch.first_subcarrier + at,
                      std::min(SampleWindow::kSubcarriers, stretch.subcarriers - at), out + at * kLayers);
    }
    if (kLayers <= 2 && stretch.elements < stretch.subcarriers)
      keep_odd_subcarriers<std::conditional_t<kLayers == 1, std::int16_t, std::int32_t>>(stretch.elements,
                                                                                         out);
    out = out + stretch.elements * kLayers;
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

template <bool Drifts>
HWY_INLINE void equalise_of(const Equaliser& equaliser, const DataElements& elements, Complex* memory,
                            Equalised out) {
  if (equaliser.pdu.transform_precoding)
    return equalise_transformed<Drifts>(equaliser, elements, memory, out);
  static constexpr std::array kByLayers = {equalise_layers<BySolving<2, Drifts>>,
                                           equalise_layers<BySolving<3, Drifts>>,
                                           equalise_layers<BySolving<4, Drifts>>};
  static constexpr std::array kByAntennas = {equalise_layers<ByFinalTaps<1>>, equalise_layers<ByFinalTaps<2>>,
                                             equalise_layers<ByFinalTaps<4>>};
  const int layers = equaliser.pdu.nr_of_layers;
  if (layers > 1) return kByLayers[layers - 2](equaliser, elements, out);
  if (Drifts) return equalise_layers<BySolving<1, true>>(equaliser, elements, out);
  kByAntennas[equaliser.filter.antennas / 2](equaliser, elements, out);
}

HWY_INLINE void equalise(const Equaliser& equaliser, const DataElements& elements, Complex* memory,
                         Equalised out) {
  equaliser.filter.tile.drifts ? equalise_of<true>(equaliser, elements, memory, out)
                               : equalise_of<false>(equaliser, elements, memory, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
