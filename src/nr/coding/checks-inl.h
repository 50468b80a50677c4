// A vector of parity checks under the offset min-sum rule. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_CHECKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_CHECKS_INL_H
#undef RANPOOL_NR_CODING_CHECKS_INL_H
#else
#define RANPOOL_NR_CODING_CHECKS_INL_H
#endif

#include <hwy/highway.h>

#include <type_traits>

#include "nr/coding/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// A check takes no bit to be surer than this. Beliefs saturate, and larger replies would wear them down by
/// taking back more than there was room to add.
inline constexpr int kMaxCertainty = 40;

HWY_INLINE Magnitude less(Magnitude size, int offset) {
  return hn::SaturatedSub(size, hn::Set(kUnsigned, offset));
}

// Both kinds of check `hear` each of their bits in order, by its number, and are then closed to give
// `Replies`: what they tell each bit, going by all the others. Min-sum overstates, so replies are reduced by
// offsets, in steps of 1 / kLlrScale nats.

/// Checks of five bits or more, which keep only the two least sure, and the sign of the product.
struct LongChecks {
  Magnitude least;
  Magnitude second;
  /// Negative where a check fails.
  Soft parity;

  HWY_INLINE void hear(int bit, Soft told) {
    const Magnitude size = magnitude(told);
    if (bit == 0) {
      second = hn::Set(kUnsigned, kMaxCertainty);
      least = hn::Min(second, size);
      parity = told;
      return;
    }
    const Magnitude lesser = hn::Min(least, size);
    second = hn::Min(second, greater(least, size, lesser));
    least = lesser;
    parity = hn::Xor(parity, told);
    pin(second);
    pin(parity);
  }

  struct Replies {
    Magnitude least;
    Soft to_least;
    Soft to_others;

    HWY_INLINE Soft to(int /*bit*/, Soft told) const {
      const auto is_least = hn::RebindMask(kSoft, hn::Eq(magnitude(told), least));
      return flip(hn::IfThenElse(is_least, to_least, to_others), told);
    }
  };

  HWY_INLINE Replies close() const {
    // It overstates most when a second bit is nearly as weak as the weakest, as it often is in a long check.
    const Magnitude bound = hn::Min(least, less(hn::AverageRound(least, second), 3));
    return {least, flip(hn::BitCast(kSoft, less(second, 2)), parity),
            flip(hn::BitCast(kSoft, less(bound, 1)), parity)};
  }
};

/// Checks of three or four bits, for which it is cheaper to find each bit's least sure partner directly. The
/// last bit gets no reply.
template <int kDegree>
struct ShortChecks {
  Magnitude sizes[kDegree];
  Soft parity;

  HWY_INLINE void hear(int bit, Soft told) {
    sizes[bit] = magnitude(told);
    parity = bit == 0 ? told : hn::Xor(parity, told);
  }

  struct Replies {
    Magnitude others[kDegree - 1];
    Soft parity;

    HWY_INLINE Soft to(int bit, Soft told) const {
      return flip(hn::BitCast(kSoft, less(others[bit], 1)), hn::Xor(parity, told));
    }
  };

  HWY_INLINE Replies close() const {
    const Magnitude last = hn::Min(sizes[kDegree - 1], hn::Set(kUnsigned, kMaxCertainty));
    if constexpr (kDegree == 3) {
      return {{hn::Min(last, sizes[1]), hn::Min(last, sizes[0])}, parity};
    } else {
      const Magnitude back = hn::Min(last, sizes[2]);
      return {{hn::Min(back, sizes[1]), hn::Min(back, sizes[0]), hn::Min(last, hn::Min(sizes[0], sizes[1]))},
              parity};
    }
  }
};

template <int kDegree>
using Checks = std::conditional_t<kDegree <= 4, ShortChecks<kDegree>, LongChecks>;

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
