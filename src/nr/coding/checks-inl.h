// A vector of parity checks under the offset min-sum rule. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_CHECKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_CHECKS_INL_H
#undef RANPOOL_NR_CODING_CHECKS_INL_H
#else
#define RANPOOL_NR_CODING_CHECKS_INL_H
#endif

#include <hwy/highway.h>

#include "nr/coding/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// A check takes no bit to be surer than this. Beliefs saturate, and larger replies would wear them down by
/// taking back more than there was room to add.
inline constexpr int kMaxCertainty = 40;

/// What checks need to know of their bits: the two least sure, and the sign of their product.
struct Checks {
  Magnitude least;
  Magnitude second;
  /// Negative where a check fails.
  Soft parity;

  /// Before any bit is heard.
  static HWY_INLINE Checks open() {
    return {hn::Set(kUnsigned, kMaxCertainty), hn::Set(kUnsigned, kMaxCertainty), hn::Zero(kSoft)};
  }

  HWY_INLINE void hear(Soft told) {
    const Magnitude size = magnitude(told);
    second = hn::Min(second, hn::Max(least, size));
    least = hn::Min(least, size);
    parity = hn::Xor(parity, told);
  }
};

/// What checks of this degree tell each of their bits, going by all the others.
template <int kDegree>
class Replies {
 public:
  HWY_INLINE explicit Replies(const Checks& checks) : least_(checks.least) {
    // Min-sum overstates, and most when a second bit is nearly as weak as the weakest, as it often is in a
    // long check. The offsets are in steps of 1 / kLlrScale nats.
    constexpr bool kLong = kDegree >= 5;
    const Magnitude bound =
        kLong ? hn::Min(checks.least, less(hn::AverageRound(checks.least, checks.second), 3)) : checks.least;
    to_least_ = flip(hn::BitCast(kSoft, less(checks.second, kLong ? 2 : 1)), checks.parity);
    to_others_ = flip(hn::BitCast(kSoft, less(bound, 1)), checks.parity);
  }

  HWY_INLINE Soft to(Soft told) const {
    const auto is_least = hn::RebindMask(kSoft, hn::Eq(magnitude(told), least_));
    return flip(hn::IfThenElse(is_least, to_least_, to_others_), told);
  }

 private:
  static HWY_INLINE Magnitude less(Magnitude size, int offset) {
    return hn::SaturatedSub(size, hn::Set(kUnsigned, offset));
  }

  Magnitude least_;
  Soft to_least_;
  Soft to_others_;
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
