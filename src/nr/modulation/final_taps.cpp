#include "nr/modulation/final_taps.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/final_taps.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/coding/lanes-inl.h"
#include "nr/modulation/equalising-inl.h"
#include "nr/modulation/unpacking-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// The filter for one vector of subcarriers. With two `Forms`, each tap is followed by itself times j.
/// Keeping that saves AVX2 a seventh of its time from samples to soft bits, and AVX-512 nothing.
template <int Layers, int Antennas, int Forms = (Layers == 1 && kFloatLanes <= 8 ? 2 : 1)>
struct Tile {
  static constexpr int kForms = Forms;
  static constexpr int kStepVectors = divide_up(Layers, 2);

  /// The distance between levels, for each subcarrier's layers in turn.
  alignas(sizeof(PairVector)) std::int16_t steps[kStepVectors * 2 * kFloatLanes];
  std::int32_t taps[Antennas][Layers][Forms][kFloatLanes];

  HWY_INLINE void set(int antenna, int layer, PairVector tap) {
    hn::Store(tap, Pairs(), taps[antenna][layer][0]);
    if constexpr (Forms == 2) hn::Store(turned_forth(tap), Pairs(), taps[antenna][layer][1]);
  }
};

/// Returns the taps' scale.
template <int Layers, int Antennas>
HWY_FLATTEN float write_taps(const Track& track, int qm, const MatchedFilter& filter) {
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const std::size_t antenna_stride = track.channel(1) - track.channel(0);
  const float* weights = track.is_weighted ? track.weights(0) : nullptr;
  const float least = track.noise[0] * limiting_snr(qm, kTrackedConfidence[qm / 2 - 1]);
  float squares = 1e-20F;
  for (const float factor : track.whitening) squares += factor * factor;
  // A layer's whitened taps are longest where its gain is just `least`. Even there none exceeds 16 bits, and
  // no sum of products 32.
  const float scale = 32000 * std::sqrt(least / (2 * squares));
  PerAntenna to_tap = track.whitening;
  for (float& factor : to_tap) factor *= scale;
  const FloatVector noise = all(track.noise[0]);
  auto* tile = reinterpret_cast<Tile<Layers, Antennas>*>(filter.rows);
  const float* planes = track.planes;
  for (int at = 0, end = track.subcarriers; at < end; at += kFloatLanes, ++tile) {
    // These are the conjugate equations, whose solution is the taps.
    NormalEquations<Layers> equations;
    ComplexVector weighted[Antennas][Layers];
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < Antennas; ++antenna) {
      HWY_UNROLL(4)
      for (int row = 0; row < Layers; ++row) {
        const ComplexVector channel = load(planes + antenna * antenna_stride + 2 * row * plane + at, plane);
        ComplexVector& own = weighted[antenna][row] = channel;
        if (weights != nullptr) own = own * hn::Load(Floats(), weights + antenna * plane + at);
        const FloatVector gain = antenna == 0 ? all(0.0F) : equations.diagonal[row];
        equations.diagonal[row] = hn::MulAdd(channel.re, own.re, hn::MulAdd(channel.im, own.im, gain));
        if (antenna == 0) equations.right[row] = own;
        HWY_UNROLL(3)
        for (int column = 0; column < row; ++column) {
          ComplexVector& entry = equations.below[row][column];
          entry = add_correlation(antenna == 0 ? all(Complex()) : entry, channel, weighted[antenna][column]);
        }
      }
    }
    const Separated<Layers> gains = equations.solve(noise);
    FloatVector shares[Layers];
    FloatVector steps[Layers];
    HWY_UNROLL(4)
    for (int layer = 0; layer < Layers; ++layer) {
      shares[layer] = hn::ApproximateReciprocal(hn::Max(all(least) * gains.scale[layer], gains.gain[layer]));
      steps[layer] = gains.gain[layer] * all(2 * kMaxTrackedLevel) * shares[layer];
    }
    interleave(steps, tile->steps);
    const auto write = [&](int antenna) HWY_ATTR {
      HWY_UNROLL(4)
      for (int layer = 0; layer < Layers; ++layer) equations.right[layer] = weighted[antenna][layer];
      const Separated<Layers> solution = equations.solve(noise);
      HWY_UNROLL(4)
      for (int layer = 0; layer < Layers; ++layer) {
        const ComplexVector tap = solution.matched[layer] * (shares[layer] * all(to_tap[antenna]));
        tile->set(antenna, layer, hn::BitCast(Pairs(), narrow(tap.re, tap.im)));
      }
    };
    if constexpr (Layers <= 2) {
      HWY_UNROLL(4)
      for (int antenna = 0; antenna < Antennas; ++antenna) write(antenna);
    } else {
      HWY_UNROLL(1)
      for (int antenna = 0; antenna < Antennas; ++antenna) write(antenna);
    }
  }
  return scale;
}

/// Saturates.
HWY_INLINE hn::Vec<Parts> joined(PairVector first, PairVector second) {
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

/// Where the first antenna's samples of a period are, as bytes.
struct Place {
  const std::uint8_t* samples;
  std::size_t antenna_bytes;
  std::size_t period_bytes;
};

/// Samples that are read where they lie, in block floating point.
class PackedSource {
 public:
  static constexpr int kMostSubcarriers = kMaxSubcarriers + kPadding;
  static constexpr bool kHasAnyOrder = true;

  HWY_INLINE PackedSource(const PuschPdu& pdu, const DataElements& elements)
      : where_(elements.source->location_of(0)), unpacker_(where_.width), prbs_(pdu.rb_size) {}

  HWY_INLINE Place place(int symbol, unsigned first, int /*count*/) const {
    const std::size_t prb = symbol * prbs_ + first / kSubcarriersPerPrb;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return {reinterpret_cast<const std::uint8_t*>(where_.address + prb * where_.prb_bytes),
            where_.antenna_bytes, kPeriodPrbs * where_.prb_bytes};
  }
  HWY_INLINE PairVector vector(const std::uint8_t* samples, int index) const {
    return unpacker_.vector(samples, index);
  }
  /// Once for each antenna of each period.
  static HWY_INLINE void fetch_ahead(const std::uint8_t* samples, int /*antenna*/) {
    __builtin_prefetch(samples + kBytesAhead, 0, 2);
  }

 private:
  static constexpr std::size_t kBytesAhead = 1024;

  PuschSamples::Location where_;
  NarrowUnpacker unpacker_;
  std::size_t prbs_;
};

/// Samples of any form, which are expanded first.
class ExpandedSource {
 public:
  static constexpr int kMostSubcarriers = SampleWindow::kSubcarriers;
  static constexpr bool kHasAnyOrder = false;

  HWY_INLINE ExpandedSource(const PuschPdu& pdu, const DataElements& elements)
      : window_(pdu, *elements.source, elements.samples) {}

  HWY_INLINE Place place(int symbol, unsigned first, int count) {
    ahead_ = window_.ahead_of(symbol, first);
    return {reinterpret_cast<const std::uint8_t*>(window_.read(symbol, first, count)),
            SampleWindow::kStride * sizeof(Iq), kPeriodVectors * sizeof(PairVector)};
  }
  static HWY_INLINE PairVector vector(const std::uint8_t* samples, int index) {
    return load_pairs(reinterpret_cast<const Iq*>(samples) + index * kFloatLanes);
  }
  HWY_INLINE void fetch_ahead(const std::uint8_t* /*samples*/, int antenna) {
    if (antenna == 0) ahead_.address += kPeriodPrbs * ahead_.prb_bytes;
    ahead_.prefetch(antenna);
  }

 private:
  SampleWindow window_;
  PuschSamples::Location ahead_;
};

/// A method for `equalise_stretches`.
template <int Layers, int Antennas, class Source>
class ByFinalTaps {
 public:
  static constexpr int kLayers = Layers;
  static constexpr int kWidth = kPeriodVectors * kFloatLanes;
  static constexpr int kMostSubcarriers = Source::kMostSubcarriers;

  HWY_INLINE ByFinalTaps(const Equaliser& equaliser, const DataElements& elements)
      : source_(equaliser.pdu, elements),
        tiles_(reinterpret_cast<const OwnTile*>(equaliser.filter.rows)),
        corrections_(equaliser.filter.correction.data()) {}

  HWY_INLINE void equalise(int symbol, unsigned first, int count, EqualisedSymbols out) {
    Place place = source_.place(symbol, first, count);
    const OwnTile* tile = tiles_ + first / kFloatLanes;
    const ComplexVector correction = all(corrections_[symbol]);
    if constexpr (Layers == 1) {
      for (; count > 2 * kFloatLanes; count -= kWidth, tile += kPeriodVectors, out = out + kWidth) {
        apply<kPeriodVectors>(place, 0, tile, correction, out);
        place.samples += place.period_bytes;
      }
      if (count > kFloatLanes) return apply<2>(place, 0, tile, correction, out);
      if (count > 0) apply<1>(place, 0, tile, correction, out);
    } else {
      for (int index = 0; count > 0; count -= kFloatLanes, ++tile, out = out + kFloatLanes * Layers) {
        apply<1>(place, index, tile, correction, out);
        if (++index < kPeriodVectors) continue;
        index = 0;
        place.samples += place.period_bytes;
      }
    }
  }

  /// Whole `symbols`, each of `row` subcarriers, a period at a time. The last goes first, as it spills into
  /// the next symbol.
  HWY_INLINE void equalise_rows(SymbolMask symbols, int row,
                                EqualisedSymbols out) requires Source::kHasAnyOrder {
    int first = static_cast<unsigned>(row - 1) / kWidth * kWidth;
    if (row - first <= 2 * kFloatLanes) {
      row - first > kFloatLanes ? apply_down<2>(symbols, row, first, out)
                                : apply_down<1>(symbols, row, first, out);
      first -= kWidth;
    }
    for (; first >= 0; first -= kWidth) apply_down<kPeriodVectors>(symbols, row, first, out);
  }

 private:
  using OwnTile = Tile<Layers, Antennas>;

  /// To the same `Count` vectors of each symbol, which share the turning of the taps.
  template <int Count>
  HWY_INLINE void apply_down(SymbolMask symbols, int row, unsigned first, EqualisedSymbols out) {
    const OwnTile* own = tiles_ + first / kFloatLanes;
    Tile<1, Antennas, 2> copies[Count];
    const Tile<1, Antennas, 2>* tiles = copies;
    if constexpr (OwnTile::kForms == 2) {
      tiles = own;
    } else {
      HWY_UNROLL(3)
      for (int index = 0; index < Count; ++index) {
        hwy::CopyBytes<kFloatLanes * sizeof(std::int16_t)>(own[index].steps, copies[index].steps);
        HWY_UNROLL(4)
        for (int antenna = 0; antenna < Antennas; ++antenna)
          copies[index].set(antenna, 0, hn::Load(Pairs(), own[index].taps[antenna][0][0]));
      }
    }
    const Place start = source_.place(0, first, 0);
    const std::size_t symbol_bytes = source_.place(1, first, 0).samples - start.samples;
    for (out = out + first; symbols != 0; symbols &= symbols - 1, out = out + row) {
      const std::size_t symbol = std::countr_zero(symbols);
      apply<Count, false>({start.samples + symbol * symbol_bytes, start.antenna_bytes}, 0, pinned(tiles),
                          all(corrections_[symbol]), out);
    }
  }

  /// To `Count` vectors of a period, from its `first`. Their long chains of steps go side by side, since the
  /// processor does not look far enough to overlap them.
  template <int Count, bool GoesAlong = true, int Forms>
  HWY_INLINE void apply(const Place& place, int first, const Tile<Layers, Antennas, Forms>* tiles,
                        ComplexVector correction, EqualisedSymbols out) {
    const std::uint8_t* samples = place.samples;
    PairVector sums[Count][Layers][2];
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < Antennas; ++antenna, samples += place.antenna_bytes) {
      // Or the compiler keeps an address for each load, in registers that it does not have.
      samples = pinned(samples);
      if (GoesAlong && first == 0) source_.fetch_ahead(samples, antenna);
      const auto add = [antenna](PairVector& sum, PairVector a, PairVector b) HWY_ATTR {
        sum = antenna == 0 ? dot(a, b) : add_dot(sum, a, b);
        pin(sum);
      };
      HWY_UNROLL(3)
      for (int index = 0; index < Count; ++index) {
        PairVector sample = source_.vector(samples, first + index);
        pin(sample);
        HWY_UNROLL(4)
        for (int layer = 0; layer < Layers; ++layer) {
          const PairVector tap = hn::Load(Pairs(), tiles[index].taps[antenna][layer][0]);
          add(sums[index][layer][0], sample, tap);
          if constexpr (Forms == 2) {
            add(sums[index][layer][1], sample, hn::Load(Pairs(), tiles[index].taps[antenna][layer][1]));
          } else if constexpr (Layers == 1) {
            add(sums[index][layer][1], sample, turned_forth(tap));
          } else {
            add(sums[index][layer][1], turned_back(sample), tap);
          }
        }
      }
    }
    FloatVector values[Count][2][Layers];
    HWY_UNROLL(3)
    for (int index = 0; index < Count; ++index) {
      HWY_UNROLL(4)
      for (int layer = 0; layer < Layers; ++layer) {
        const PairVector* sum = sums[index][layer];
        const ComplexVector value =
            ComplexVector{hn::ConvertTo(Floats(), sum[0]), hn::ConvertTo(Floats(), sum[1])} * correction;
        values[index][0][layer] = value.re;
        values[index][1][layer] = value.im;
      }
    }
    const hn::Half<Parts> half;
    HWY_UNROLL(3)
    for (int index = 0; index < Count; ++index) {
      std::int16_t* to = out.first + index * kFloatLanes * Layers;
      if constexpr (Layers == 1) {
        const hn::Vec<Parts> both = joined(nearest(values[index][0][0]), nearest(values[index][1][0]));
        hn::StoreU(hn::LowerHalf(half, both), half, to);
        hn::StoreU(hn::UpperHalf(half, both), half, to + out.stride);
      } else {
        interleave(values[index][0], to);
        interleave(values[index][1], to + out.stride);
      }
      hwy::CopyBytes<Layers * kFloatLanes * sizeof(std::int16_t)>(tiles[index].steps, to + 2 * out.stride);
    }
  }

  Source source_;
  const OwnTile* tiles_;
  const Complex* corrections_;
};

template <int Layers, int Antennas>
void apply_taps(const Equaliser& equaliser, const DataElements& elements, EqualisedSymbols out) {
  // Several layers seldom come in narrow mantissas, and emulated vectors would only take long to compile.
  if constexpr (Layers == 1 && HWY_TARGET != HWY_EMU128) {
    const int width = elements.source->location_of(0).width;
    if (width != 0 && width <= NarrowUnpacker::kWidest)
      return equalise_stretches<ByFinalTaps<1, Antennas, PackedSource>>(equaliser, elements, out);
  }
  equalise_stretches<ByFinalTaps<Layers, Antennas, ExpandedSource>>(equaliser, elements, out);
}

struct Kernels {
  decltype(&write_taps<1, 1>) write;
  decltype(&apply_taps<1, 1>) apply;
};
template <int Layers, int Antennas>
constexpr Kernels kKernels = {write_taps<Layers, Antennas>, apply_taps<Layers, Antennas>};

/// There are no more layers than antennas.
const Kernels& kernels_for(int layers, int antennas) {
  static constexpr std::array kAll = {kKernels<1, 1>, kKernels<1, 2>, kKernels<2, 2>, kKernels<1, 4>,
                                      kKernels<2, 4>, kKernels<3, 4>, kKernels<4, 4>};
  return kAll[antennas + layers - 2];
}

}  // namespace

float write_final_taps(const Track& track, const PuschPdu& pdu, const MatchedFilter& filter) {
  return kernels_for(pdu.nr_of_layers, track.antennas).write(track, pdu.qam_mod_order, filter);
}

void equalise_by_taps(const Equaliser& equaliser, const DataElements& elements, EqualisedSymbols out) {
  kernels_for(equaliser.pdu.nr_of_layers, equaliser.filter.antennas).apply(equaliser, elements, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(write_final_taps);
HWY_EXPORT(equalise_by_taps);

void make_final_taps(const Track& track, const PuschPdu& pdu, MatchedFilter& out) {
  out.antennas = track.antennas;
  out.is_final = true;
  out.is_weighted = track.is_weighted;
  const float scale = HWY_DYNAMIC_DISPATCH(write_final_taps)(track, pdu, out);
  const float unit = kMaxTrackedLevel / (unit_level(pdu.qam_mod_order) * scale);
  for (std::size_t symbol = 0; symbol < out.correction.size(); ++symbol)
    out.correction[symbol] = unit * track.correction[symbol];
}

void apply_final_taps(const Equaliser& equaliser, const DataElements& elements, EqualisedSymbols out) {
  HWY_DYNAMIC_DISPATCH(equalise_by_taps)(equaliser, elements, out);
}

}  // namespace ranpool::nr
#endif
