// A vector of parity checks under the min-sum rule. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_CHECKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_CHECKS_INL_H
#undef RANPOOL_NR_CODING_CHECKS_INL_H
#else
#define RANPOOL_NR_CODING_CHECKS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>

#include "nr/coding/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// The most that a check tells a bit. It keeps beliefs, which saturate, from being worn down by taking back
/// more than they had room to add.
inline constexpr int kMaxReply = 31;

/// The two least sure of some bits, and the sign of their product.
struct Weakest {
  Magnitude first;
  Magnitude second;
  Soft sign;
};

/// As a tree, because a short row's time is the latency of this step.
template <int kCount>
HWY_INLINE Weakest weakest(const Soft* values) {
  if constexpr (kCount == 2) {
    const Magnitude a = magnitude(values[0]);
    const Magnitude b = magnitude(values[1]);
    return {hn::Min(a, b), hn::Max(a, b), hn::Xor(values[0], values[1])};
  } else if constexpr (kCount == 3) {
    const Weakest a = weakest<2>(values);
    const Magnitude b = magnitude(values[2]);
    return {hn::Min(a.first, b), hn::Min(a.second, hn::Max(a.first, b)), hn::Xor(a.sign, values[2])};
  } else {
    constexpr int kHalf = (kCount + 2) / 4 * 2;
    const Weakest a = weakest<kHalf>(values);
    const Weakest b = weakest<kCount - kHalf>(values + kHalf);
    return {hn::Min(a.first, b.first), hn::Min(hn::Max(a.first, b.first), hn::Min(a.second, b.second)),
            hn::Xor(a.sign, b.sign)};
  }
}

/// What the checks tell their bits, given what all of those bits told them.
template <int kDegree>
class Replies {
 public:
  HWY_INLINE explicit Replies(const std::array<Soft, kDegree>& told) {
    const Weakest bits = weakest<kDegree>(told.data());
    least_ = bits.first;
    parity_ = bits.sign;
    to_least_ = reply(bits.second, hn::Set(kUnsigned, 2));
    to_others_ = reply(bits.first, hn::Set(kUnsigned, 2));
  }

  /// Negative where a check fails.
  HWY_INLINE Soft parity() const { return parity_; }

  HWY_INLINE Soft to(Soft told) const {
    const auto is_least = hn::RebindMask(kSoft, hn::Eq(magnitude(told), least_));
    return flip(hn::IfThenElse(is_least, to_least_, to_others_), told);
  }

 private:
  HWY_INLINE Soft reply(Magnitude bound, Magnitude offset) const {
    const Magnitude size = hn::Min(hn::SaturatedSub(bound, offset), hn::Set(kUnsigned, kMaxReply));
    return flip(hn::BitCast(kSoft, size), parity_);
  }

  Magnitude least_;
  Soft parity_;
  Soft to_least_;
  Soft to_others_;
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
