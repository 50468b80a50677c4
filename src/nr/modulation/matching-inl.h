// The matched filter along one symbol. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_MATCHING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_MATCHING_INL_H
#undef RANPOOL_NR_MODULATION_MATCHING_INL_H
#else
#define RANPOOL_NR_MODULATION_MATCHING_INL_H
#endif

#include "nr/coding/lanes-inl.h"
#include "nr/modulation/matched_filter.h"
#include "nr/modulation/pusch_samples.h"
#include "nr/modulation/separation-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// Times -j.
HWY_INLINE PairVector turned_back(PairVector samples) {
  const Parts d;
  alignas(16) static constexpr std::int32_t kSwapped[] = {0x01000302, 0x05040706, 0x09080B0A, 0x0D0C0F0E};
  const auto swapped = hn::BitCast(d, hn::TableLookupBytes(samples, hn::LoadDup128(Pairs(), kSwapped)));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return {_mm512_mask_subs_epi16(swapped.raw, 0xAAAAAAAA, _mm512_setzero_si512(), swapped.raw)};
#else
  return hn::BitCast(Pairs(), hn::OddEven(hn::SaturatedSub(hn::Zero(d), swapped), swapped));
#endif
}

/// Gives the normal equations of one tile after another.
template <int Layers, bool Drifts>
class Matching {
 public:
  /// For `count` subcarriers, of which the `first` starts a tile.
  HWY_INLINE Matching(const MatchedFilter& filter, SampleWindow& window, int symbol, unsigned first,
                      unsigned count)
      : samples_(window.read(symbol, first, count)),
        ahead_(window.ahead_of(symbol, first)),
        antennas_(filter.antennas),
        tile_(filter.rows + first / kWidth * kTile.rows(antennas_)),
        step_(ahead_.prb_bytes * kWidth / kSubcarriersPerPrb),
        time_(all(filter.time[symbol])) {}

  /// For the vector that starts at `lane` of the tile.
  HWY_INLINE NormalEquations<Layers> equations_at(int lane) const {
    const auto get = [&](int row) HWY_ATTR { return hn::Load(Floats(), &tile_[row].values[lane]); };
    const auto gram = [&](int row, int column) HWY_ATTR {
      const int first = kTile.gram(row, column, 0);
      if constexpr (!Drifts) return get(first);
      return hn::MulAdd(hn::MulAdd(get(first + 2), time_, get(first + 1)), time_, get(first));
    };
    constexpr int kTerms = kTile.tap_terms();
    // By layer and term.
    PairVector re[Layers * kTerms];
    PairVector im[Layers * kTerms];
    HWY_UNROLL(8)
    for (int index = 0; index < Layers * kTerms; ++index) re[index] = im[index] = hn::Zero(Pairs());
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      if (antenna % 3 != 0 && antenna == antennas_) break;
      PairVector sample = load_pairs(samples_ + antenna * SampleWindow::kStride + lane);
      pin(sample);
      // A few lines at a time hide behind the arithmetic, where a burst would wait for the cache's few
      // buffers.
      const std::uintptr_t wanted = ahead_.address + antenna * ahead_.antenna_bytes;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      if (lane == 0) __builtin_prefetch(reinterpret_cast<const void*>(wanted), 0, 2);
      HWY_UNROLL(8)
      for (int index = 0; index < Layers * kTerms; ++index) {
        const PairVector tap = hn::BitCast(Pairs(), get(kTile.tap(antenna, 0, index)));
        re[index] = add_dot(re[index], sample, tap);
        im[index] = Layers * kTerms == 1 ? add_dot(im[index], sample, turned_forth(tap))
                                         : add_dot(im[index], turned_back(sample), tap);
      }
    }
    const auto sum = [&](int index) HWY_ATTR {
      return ComplexVector{hn::ConvertTo(Floats(), re[index]), hn::ConvertTo(Floats(), im[index])};
    };
    NormalEquations<Layers> equations;
    HWY_UNROLL(4)
    for (int layer = 0; layer < Layers; ++layer) {
      equations.right[layer] = sum(layer * kTerms);
      if constexpr (Drifts) equations.right[layer] = add_product(sum(2 * layer), sum(2 * layer + 1), time_);
      equations.diagonal[layer] = gram(layer, layer);
      for (int other = 0; other < layer; ++other)
        equations.below[layer][other] = {gram(layer, other), gram(other, layer)};
    }
    return equations;
  }

  HWY_INLINE void next_tile() {
    samples_ += kWidth;
    ahead_.address += step_;
    tile_ += kTile.rows(antennas_);
  }

 private:
  static constexpr MatchedFilter::Tile kTile{Layers, Drifts};
  static constexpr unsigned kWidth = MatchedFilter::Row::kSubcarriers;

  const Iq* samples_;
  PuschSamples::Location ahead_;
  int antennas_;
  const MatchedFilter::Row* tile_;
  std::size_t step_;
  FloatVector time_;
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
