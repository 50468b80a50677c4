// The MMSE equaliser, on one vector of subcarriers. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_SEPARATION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_SEPARATION_INL_H
#undef RANPOOL_NR_MODULATION_SEPARATION_INL_H
#else
#define RANPOOL_NR_MODULATION_SEPARATION_INL_H
#endif

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// For each layer, `matched` and `gain` are what maximum-ratio combining would give if that layer were alone,
/// on a channel as good as the equaliser leaves it. Both are times `scale`, which spares a division.
template <int Layers>
struct Separated {
  ComplexVector matched[Layers];
  FloatVector gain[Layers];
  FloatVector scale[Layers];
};

/// The layers' normal equations: `(H* H + noise) x = H* y`.
template <int Layers>
struct NormalEquations {
  ComplexVector right[Layers];
  FloatVector diagonal[Layers];
  ComplexVector below[Layers][Layers];

  HWY_INLINE Separated<Layers> solve(FloatVector noise) const {
    if constexpr (Layers == 1) {
      return {{right[0]}, {diagonal[0]}, {all(1.0F)}};
    } else if constexpr (Layers == 2) {
      return by_cramer(noise);
    } else {
      return by_factors(noise);
    }
  }

 private:
  HWY_INLINE Separated<2> by_cramer(FloatVector noise) const {
    const ComplexVector cross = below[1][0];
    const FloatVector shared = hn::MulAdd(cross.re, cross.re, cross.im * cross.im);
    const FloatVector first = diagonal[0] + noise;
    const FloatVector second = diagonal[1] + noise;
    const auto less_real = [&](ComplexVector own, ComplexVector other) HWY_ATTR {
      return ComplexVector{hn::NegMulAdd(other.re, cross.re, own.re),
                           hn::NegMulAdd(other.im, cross.re, own.im)};
    };
    const ComplexVector upper = less_real(right[0] * second, right[1]);
    const ComplexVector lower = less_real(right[1] * first, right[0]);
    return {{{hn::NegMulAdd(right[1].im, cross.im, upper.re), hn::MulAdd(right[1].re, cross.im, upper.im)},
             {hn::MulAdd(right[0].im, cross.im, lower.re), hn::NegMulAdd(right[0].re, cross.im, lower.im)}},
            {hn::MulSub(diagonal[0], second, shared), hn::MulSub(diagonal[1], first, shared)},
            {second, first}};
  }

  /// By the factors L D L*. With `e` a layer's entry on the inverse's diagonal, its SINR is `1 / (e noise) -
  /// 1`.
  HWY_INLINE Separated<Layers> by_factors(FloatVector noise) const {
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
      FloatVector pivot = diagonal[row];
      forward[row] = right[row];
      for (int column = 0; column < row; ++column) {
        ComplexVector entry = below[row][column];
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
      out.scale[layer] = one;
    }
    return out;
  }
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
