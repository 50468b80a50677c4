#include "nr/modulation/transform_precoding.h"

#include <array>
#include <numbers>
#include <utility>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/transform_precoding.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// Stockham's transform, which needs no reordering. Each pass takes one factor out of the length, and leaves
// that many times more transforms, interleaved. A vector's lanes are real and imaginary parts in turn.
HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Of up to `kMost` values at a time.
template <int kMost>
class Transform {
 public:
  /// `turns` has `size` equal steps round the unit circle.
  Transform(int size, const Complex* turns) : size_(size), turns_(turns) {}

  void run(Complex* in, Complex* out) {
    first_pass(in, out);
    Buffers buffers{out, in, out};
    passes_of<4>(buffers);
    passes_of<2>(buffers);
    passes_of<3>(buffers);
    passes_of<5>(buffers);
  }

 private:
  using Lanes = hn::CappedTag<float, 2 * kMost>;
  using Pairs = hn::Repartition<double, Lanes>;
  using Vector = hn::Vec<Lanes>;
  static constexpr int kValues = hn::MaxLanes(Pairs());

  struct Buffers {
    Complex* from;
    Complex* to;
    Complex* result;
  };

  static HWY_INLINE Vector all(float value) { return hn::Set(Lanes(), value); }
  static HWY_INLINE Vector load(const Complex* at) {
    return hn::LoadU(Lanes(), reinterpret_cast<const float*>(at));
  }
  static HWY_INLINE Vector times_i(Vector value) {
    return hn::Shuffle2301(value) * hn::OddEven(all(1), all(-1));
  }
  static HWY_INLINE Vector times(Vector value, Vector real, Vector imag) {
    return hn::MulAdd(times_i(value), imag, value * real);
  }
  static HWY_INLINE Vector times(Vector value, Vector by) {
    return times(value, hn::DupEven(by), hn::DupOdd(by));
  }

  template <int kRadix>
  static HWY_INLINE void butterfly(Vector (&x)[kRadix]) {
    const Vector first = x[0];
    if constexpr (kRadix == 2) {
      x[0] = first + x[1];
      x[1] = first - x[1];
    } else if constexpr (kRadix == 3) {
      const Vector sum = x[1] + x[2];
      const Vector even = hn::MulAdd(sum, all(-0.5F), first);
      const Vector odd = times_i(x[1] - x[2]) * all(std::numbers::sqrt3_v<float> / 2);
      x[0] = first + sum;
      x[1] = even + odd;
      x[2] = even - odd;
    } else if constexpr (kRadix == 4) {
      const Vector sums[] = {first + x[2], x[1] + x[3]};
      const Vector even = first - x[2];
      const Vector odd = times_i(x[1] - x[3]);
      x[0] = sums[0] + sums[1];
      x[1] = even + odd;
      x[2] = sums[0] - sums[1];
      x[3] = even - odd;
    } else {
      // Of one and two fifths of a turn.
      const Vector cosines[] = {all(0.309016994F), all(-0.809016994F)};
      const Vector sines[] = {all(0.951056516F), all(0.587785252F)};
      const Vector sums[] = {x[1] + x[4], x[2] + x[3]};
      const Vector gaps[] = {times_i(x[1] - x[4]), times_i(x[2] - x[3])};
      const Vector evens[] = {hn::MulAdd(sums[0], cosines[0], hn::MulAdd(sums[1], cosines[1], first)),
                              hn::MulAdd(sums[0], cosines[1], hn::MulAdd(sums[1], cosines[0], first))};
      const Vector odds[] = {hn::MulAdd(gaps[0], sines[0], gaps[1] * sines[1]),
                             hn::MulSub(gaps[0], sines[1], gaps[1] * sines[0])};
      x[0] = first + sums[0] + sums[1];
      x[1] = evens[0] + odds[0];
      x[2] = evens[1] + odds[1];
      x[3] = evens[1] - odds[1];
      x[4] = evens[0] - odds[0];
    }
  }

  /// There is only one transform yet, so a vector holds its neighbouring values. The last may overlap.
  void first_pass(const Complex* from, Complex* to) {
    const int part = size_ / 4;
    for (int next = 0; next < part; next += kValues) {
      const int at = std::min(next, part - kValues);
      Vector x[] = {load(from + at), load(from + part + at), load(from + 2 * part + at),
                    load(from + 3 * part + at)};
      butterfly(x);
      const Vector turn = load(turns_ + at);
      const Vector twice = times(turn, turn);
      hn::StoreInterleaved4(hn::BitCast(Pairs(), x[0]), hn::BitCast(Pairs(), times(x[1], turn)),
                            hn::BitCast(Pairs(), times(x[2], twice)),
                            hn::BitCast(Pairs(), times(x[3], times(twice, turn))), Pairs(),
                            reinterpret_cast<double*>(to + 4 * at));
    }
    transforms_ = 4;
  }

  template <int kRadix>
  void pass(const Complex* from, Complex* to) const {
    const int count = transforms_;
    const int part = size_ / kRadix;
    for (int at = 0; at < part; at += count) {
      Vector real[kRadix];
      Vector imag[kRadix];
      for (int k = 0; k < kRadix; ++k) {
        real[k] = all(turns_[k * at].real());
        imag[k] = all(turns_[k * at].imag());
      }
      for (int own = 0; own < count; own += kValues) {
        Vector x[kRadix];
        for (int k = 0; k < kRadix; ++k) x[k] = load(from + k * part + at + own);
        butterfly(x);
        for (int k = 0; k < kRadix; ++k) {
          hn::StoreU(k == 0 ? x[0] : times(x[k], real[k], imag[k]), Lanes(),
                     reinterpret_cast<float*>(to + kRadix * at + k * count + own));
        }
      }
    }
  }

  template <int kRadix>
  void passes_of(Buffers& buffers) {
    for (; size_ / transforms_ % kRadix == 0; transforms_ *= kRadix) {
      // The last pass writes each value where it read one, so it may stay in its buffer.
      pass<kRadix>(buffers.from, transforms_ * kRadix == size_ ? buffers.result : buffers.to);
      std::swap(buffers.from, buffers.to);
    }
  }

  int size_;
  const Complex* turns_;
  int transforms_ = 1;
};

}  // namespace

void inverse_dft(int size, const Complex* turns, Complex* in, Complex* out) {
  // The first pass over one PRB has only three values.
  size == kSubcarriersPerPrb ? Transform<2>(size, turns).run(in, out)
                             : Transform<4>(size, turns).run(in, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {
namespace {

/// By PRB count.
const std::array<std::vector<Complex>, kMaxGridPrbs + 1>& turns() {
  // Never destroyed, since a program's nodes may still run while it exits.
  static const auto* const kTurns = [] {
    auto* all = new std::array<std::vector<Complex>, kMaxGridPrbs + 1>;
    for (int prbs = 1; prbs <= kMaxGridPrbs; ++prbs) {
      const int size = can_transform(prbs) ? prbs * kSubcarriersPerPrb : 0;
      for (int at = 0; at < size; ++at)
        (*all)[prbs].emplace_back(std::polar(1.0, 2 * std::numbers::pi * at / size));
    }
    return all;
  }();
  return *kTurns;
}

}  // namespace

HWY_EXPORT(inverse_dft);

void prepare_transforms() { turns(); }

void undo_transform(int prbs, Complex* subcarriers, Complex* out) {
  HWY_DYNAMIC_DISPATCH(inverse_dft)(prbs * kSubcarriersPerPrb, turns()[prbs].data(), subcarriers, out);
}

}  // namespace ranpool::nr
#endif
