// The matched filter along one symbol. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_MATCHING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_MATCHING_INL_H
#undef RANPOOL_NR_MODULATION_MATCHING_INL_H
#else
#define RANPOOL_NR_MODULATION_MATCHING_INL_H
#endif

#include "nr/modulation/matched_filter.h"
#include "nr/modulation/pusch_samples.h"
#include "nr/modulation/separation-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// Gives the normal equations of one vector of subcarriers after another.
template <int Layers, bool Drifts>
class Matching {
 public:
  /// For `count` subcarriers, of which the `first` starts a vector.
  HWY_INLINE Matching(const MatchedFilter& filter, SampleWindow& window, int symbol, unsigned first,
                      unsigned count)
      : samples_(window.read(symbol, first, count)),
        ahead_(window.ahead_of(symbol, first)),
        antennas_(filter.antennas),
        lane_(first % kWidth),
        tile_(filter.rows + first / kWidth * kTile.rows(antennas_)),
        step_(ahead_.prb_bytes * kFloatLanes / kSubcarriersPerPrb),
        time_(all(filter.time[symbol])) {}

  HWY_INLINE NormalEquations<Layers> next() {
    constexpr int kTerms = kTile.tap_terms();
    // By layer and term.
    PairVector re[Layers * kTerms];
    PairVector im[Layers * kTerms];
    HWY_UNROLL(8)
    for (int index = 0; index < Layers * kTerms; ++index) re[index] = im[index] = hn::Zero(Pairs());
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      if (antenna % 3 != 0 && antenna == antennas_) break;
      const PairVector sample = load_pairs(samples_ + antenna * SampleWindow::kStride);
      ahead_.prefetch(antenna);
      const PairVector turned = turned_back(sample);
      HWY_UNROLL(8)
      for (int index = 0; index < Layers * kTerms; ++index) {
        const PairVector tap = hn::BitCast(Pairs(), get(kTile.tap(antenna, 0, index)));
        re[index] = add_dot(re[index], sample, tap);
        im[index] = add_dot(im[index], turned, tap);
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
    samples_ += kFloatLanes;
    ahead_.address += step_;
    lane_ = (lane() + kFloatLanes) % kWidth;
    if (lane_ == 0) tile_ += kTile.rows(antennas_);
    return equations;
  }

 private:
  static constexpr MatchedFilter::Tile kTile{Layers, Drifts};
  static constexpr unsigned kWidth = MatchedFilter::Row::kSubcarriers;

  HWY_INLINE unsigned lane() const { return kFloatLanes == kWidth ? 0 : lane_; }
  HWY_INLINE FloatVector get(int row) const { return hn::Load(Floats(), &tile_[row].values[lane()]); }
  HWY_INLINE FloatVector gram(int row, int column) const {
    const int first = kTile.gram(row, column, 0);
    if constexpr (!Drifts) return get(first);
    return hn::MulAdd(hn::MulAdd(get(first + 2), time_, get(first + 1)), time_, get(first));
  }

  const Iq* samples_;
  PuschSamples::Location ahead_;
  int antennas_;
  unsigned lane_;
  const MatchedFilter::Row* tile_;
  std::size_t step_;
  FloatVector time_;
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
