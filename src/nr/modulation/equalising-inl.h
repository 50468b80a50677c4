// From samples on a tracked channel to the values that the demapper folds. Compiled once for each vector
// target.
#if defined(RANPOOL_NR_MODULATION_EQUALISING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_EQUALISING_INL_H
#undef RANPOOL_NR_MODULATION_EQUALISING_INL_H
#else
#define RANPOOL_NR_MODULATION_EQUALISING_INL_H
#endif

#include "nr/modulation/combining-inl.h"
#include "nr/modulation/demapper.h"
#include "nr/modulation/separation-inl.h"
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

/// Three planes, with a value for each layer of each element in turn: I, Q and the distance between levels.
/// All are in the units of soft bits.
struct Equalised {
  std::int16_t* first;
  std::size_t stride;

  Equalised operator+(int values) const { return {first + values, stride}; }
};

/// Brings one symbol's matched samples and gains to those units.
class SoftScale {
 public:
  using Narrow = hn::Rebind<std::int16_t, Floats>;
  using Values = std::array<hn::Vec<Narrow>, 3>;

  HWY_INLINE SoftScale(int qm, float confidence, float noise, Complex correction)
      : back_(all(correction)),
        least_(all(noise / (confidence * soft_slope(qm) * (1 << kSoftFractionBits)))),
        per_power_(all(unit_level(qm) * (1 / (kMaxTrackedSoftBit * (1 << kSoftFractionBits))))),
        spacing_(all(2 * unit_level(qm))) {}

  HWY_INLINE Values operator()(ComplexVector matched, FloatVector gain) const {
    const FloatVector weight = hn::ApproximateReciprocal(hn::Max(least_, gain * per_power_));
    const ComplexVector value = matched * back_ * weight;
    return {narrow(value.re), narrow(value.im), narrow(gain * spacing_ * weight)};
  }

  HWY_INLINE void put(ComplexVector matched, FloatVector gain, Equalised out) const {
    const Values values = (*this)(matched, gain);
    for (int plane = 0; plane < 3; ++plane)
      hn::StoreU(values[plane], Narrow(), out.first + plane * out.stride);
  }

  template <int Layers>
  HWY_INLINE void put(const Separated<Layers>& layers, Equalised out) const {
    Values each[Layers];
    for (int layer = 0; layer < Layers; ++layer)
      each[layer] = (*this)(layers.matched[layer], layers.gain[layer]);
    for (int at = 0; at < 3; ++at) {
      std::int16_t* to = out.first + at * out.stride;
      if constexpr (Layers == 2) hn::StoreInterleaved2(each[0][at], each[1][at], Narrow(), to);
      if constexpr (Layers == 3) hn::StoreInterleaved3(each[0][at], each[1][at], each[2][at], Narrow(), to);
      if constexpr (Layers == 4)
        hn::StoreInterleaved4(each[0][at], each[1][at], each[2][at], each[3][at], Narrow(), to);
    }
  }

 private:
  static HWY_INLINE hn::Vec<Narrow> narrow(FloatVector value) {
    return hn::DemoteTo(Narrow(), hn::NearestInt(value));
  }

  ComplexVector back_;
  FloatVector least_;
  FloatVector per_power_;
  FloatVector spacing_;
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

template <int Layers>
HWY_NOINLINE void equalise_layers(const Equaliser& equaliser, const DataElements& elements, Equalised out) {
  const Track& track = equaliser.track;
  const int qm = equaliser.pdu.qam_mod_order;
  const Iq* samples = elements.samples;
  for (Stretches stretches(equaliser.pdu, elements.first, elements.count); !stretches.done();) {
    const Stretch stretch = stretches.next();
    const int symbol = stretch.symbol;
    const SoftScale scale(qm, kTrackedConfidence[qm / 2 - 1], track.noise[symbol], track.correction[symbol]);
    if constexpr (Layers == 1) {
      combine(track, symbol, stretch.first_subcarrier, stretch.subcarriers, samples, elements.stride,
              [=](int index, ComplexVector matched, FloatVector gain, FloatVector /*full_gain*/)
                  HWY_ATTR { scale.put(matched, gain, out + index); });
    } else {
      separate<Layers>(track, symbol, stretch.first_subcarrier, stretch.subcarriers, samples, elements.stride,
                       [=](int index, const Separated<Layers>& layers)
                           HWY_ATTR { scale.put(layers, out + index * Layers); });
    }
    if (Layers <= 2 && stretch.elements < stretch.subcarriers)
      keep_odd_subcarriers<std::conditional_t<Layers == 1, std::int16_t, std::int32_t>>(stretch.elements,
                                                                                        out);
    samples += stretch.subcarriers;
    out = out + stretch.elements * Layers;
  }
}

/// An MMSE equaliser on each subcarrier, and then the inverse DFT, which spreads the errors evenly over the
/// symbol. `memory` has room for two padded symbols.
inline HWY_NOINLINE void equalise_transformed(const Equaliser& equaliser, const DataElements& elements,
                                              Complex* memory, Equalised out) {
  const Track& track = equaliser.track;
  const int qm = equaliser.pdu.qam_mod_order;
  const int row = track.subcarriers;
  Complex* spread = memory;
  Complex* sent = memory + Demapper::kTransformStride;
  const Iq* samples = elements.samples;
  for (Stretches stretches(equaliser.pdu, elements.first, elements.count); !stretches.done();) {
    const Stretch stretch = stretches.next();
    const FloatVector noise = all(track.noise[stretch.symbol]);
    FloatVector errors = all(0.0F);
    combine(track, stretch.symbol, 0, row, samples, elements.stride,
            [&](int index, ComplexVector matched, FloatVector gain, FloatVector /*full_gain*/) HWY_ATTR {
              const FloatVector weight = all(1.0F) / (gain + noise);
              const ComplexVector value = matched * weight;
              hn::StoreInterleaved2(value.re, value.im, Floats(), reinterpret_cast<float*>(spread + index));
              errors += hn::IfThenElseZero(hn::FirstN(Floats(), std::min(row - index, kFloatLanes)),
                                           noise * weight);
            });
    undo_transform(row / kSubcarriersPerPrb, spread, sent);
    // What was sent comes out times `1 - error`, with that times `error` of noise.
    const float error = total(errors) / row;
    const SoftScale scale(qm, 1, error,
                          track.correction[stretch.symbol] / std::sqrt(static_cast<float>(row)));
    for (int at = 0; at < stretch.elements; at += kFloatLanes) {
      ComplexVector value;
      hn::LoadInterleaved2(Floats(), reinterpret_cast<const float*>(sent + stretch.skipped + at), value.re,
                           value.im);
      scale.put(value, all(std::max(1 - error, 0.0F)), out + at);
    }
    samples += row;
    out = out + stretch.elements;
  }
}

HWY_INLINE void equalise(const Equaliser& equaliser, const DataElements& elements, Complex* memory,
                         Equalised out) {
  if (equaliser.pdu.transform_precoding) return equalise_transformed(equaliser, elements, memory, out);
  static constexpr std::array kByLayers = {equalise_layers<1>, equalise_layers<2>, equalise_layers<3>,
                                           equalise_layers<4>};
  kByLayers[equaliser.pdu.nr_of_layers - 1](equaliser, elements, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
