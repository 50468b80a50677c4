// The MMSE equaliser for several layers, along one symbol. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_SEPARATION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_SEPARATION_INL_H
#undef RANPOOL_NR_MODULATION_SEPARATION_INL_H
#else
#define RANPOOL_NR_MODULATION_SEPARATION_INL_H
#endif

#include "nr/modulation/complex-inl.h"
#include "nr/modulation/tracker.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// One vector of subcarriers. For each layer, `matched` and `gain` are what maximum-ratio combining would
/// give if that layer were alone, on a channel as good as the equaliser leaves it.
template <int Layers>
struct Separated {
  ComplexVector matched[Layers];
  FloatVector gain[Layers];
};

/// The layers' normal equations on one vector of subcarriers: `(H* H + noise) x = H* y`.
template <int Layers>
class NormalEquations {
 public:
  HWY_INLINE NormalEquations() {
    for (int row = 0; row < Layers; ++row) {
      right_[row] = all(Complex());
      diagonal_[row] = all(0.0F);
      for (int column = 0; column < row; ++column) below_[row][column] = all(Complex());
    }
  }

  HWY_INLINE void add_antenna(const ComplexVector (&channel)[Layers], ComplexVector sample) {
    for (int row = 0; row < Layers; ++row) {
      right_[row] = add_correlation(right_[row], sample, channel[row]);
      diagonal_[row] = add_power(diagonal_[row], channel[row]);
      for (int column = 0; column < row; ++column)
        below_[row][column] = add_correlation(below_[row][column], channel[column], channel[row]);
    }
  }

  /// By the factors L D L*. With `e` a layer's entry on the inverse's diagonal, its SINR is `1 / (e noise) -
  /// 1`.
  HWY_INLINE Separated<Layers> solve(FloatVector noise) const {
    const FloatVector one = all(1.0F);
    // L, its entries times D, and the negative of its inverse.
    ComplexVector lower[Layers][Layers];
    ComplexVector scaled[Layers][Layers];
    ComplexVector inverse[Layers][Layers];
    FloatVector reciprocal[Layers];
    ComplexVector solution[Layers];
    FloatVector error[Layers];
    ComplexVector forward[Layers];
    for (int row = 0; row < Layers; ++row) {
      FloatVector pivot = diagonal_[row];
      forward[row] = right_[row];
      for (int column = 0; column < row; ++column) {
        ComplexVector entry = below_[row][column];
        for (int k = 0; k < column; ++k) entry = entry - correlation(scaled[row][k], lower[column][k]);
        scaled[row][column] = entry;
        lower[row][column] = entry * reciprocal[column];
        pivot = hn::NegMulAdd(add_power(all(0.0F), entry), reciprocal[column], pivot);
        forward[row] = forward[row] - lower[row][column] * forward[column];
      }
      // Rounding could take it below the noise, where layers arrive alike.
      error[row] = reciprocal[row] = one / (hn::Max(pivot, all(0.0F)) + noise);
      solution[row] = forward[row] * reciprocal[row];
      for (int column = 0; column < row; ++column) {
        ComplexVector entry = lower[row][column];
        for (int k = column + 1; k < row; ++k) entry = entry - lower[row][k] * inverse[k][column];
        inverse[row][column] = entry;
        error[column] = hn::MulAdd(add_power(all(0.0F), entry), reciprocal[row], error[column]);
        solution[column] = solution[column] - correlation(solution[row], entry);
      }
    }
    Separated<Layers> out;
    for (int layer = 0; layer < Layers; ++layer) {
      const FloatVector strength = one / error[layer];
      out.matched[layer] = solution[layer] * strength;
      out.gain[layer] = hn::Max(strength - noise, all(0.0F));
    }
    return out;
  }

 private:
  ComplexVector right_[Layers];
  FloatVector diagonal_[Layers];
  ComplexVector below_[Layers][Layers];
};

/// As `combine`, but calls `use(index, separated)`.
template <int Layers, class Use>
HWY_INLINE void separate(const Track& track, int symbol, int from, int count, const Iq* samples,
                         std::size_t stride, Use use) {
  const FloatVector time = all(track.time[symbol]);
  const FloatVector noise = all(track.noise[symbol]);
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const std::size_t path_stride = track.channel(0, 1) - track.channel(0);
  for (int at = 0; at < count; at += kFloatLanes) {
    NormalEquations<Layers> equations;
    for (int antenna = 0; antenna < track.antennas; ++antenna) {
      ComplexVector sample =
          widen(load_pairs(samples + antenna * stride + at)) * all(track.whitening[antenna]);
      const float* own = track.channel(antenna) + from + at;
      ComplexVector channel[Layers];
      for (int layer = 0; layer < Layers; ++layer, own += path_stride) {
        channel[layer] = load(own, plane);
        if (track.drifts) channel[layer] = add_product(channel[layer], load(own + 2 * plane, plane), time);
      }
      if (track.is_weighted) {
        const FloatVector root = hn::Sqrt(hn::LoadU(Floats(), track.weights(antenna) + from + at));
        sample = sample * root;
        for (ComplexVector& path : channel) path = path * root;
      }
      equations.add_antenna(channel, sample);
    }
    use(at, equations.solve(noise));
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
