// From O-RAN's block floating point to vectors of samples. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_UNPACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_UNPACKING_INL_H
#undef RANPOOL_NR_MODULATION_UNPACKING_INL_H
#else
#define RANPOOL_NR_MODULATION_UNPACKING_INL_H
#endif

#include <algorithm>
#include <array>

#include "nr/modulation/complex-inl.h"

// So many PRBs as a vector has blocks of 16 bytes fill three vectors, and are a *period*. An unpacker's
// `vector(bytes, index)` is one of the three of the period at `bytes`. It may be asked for any that starts
// within the samples, and reads at most 64 bytes past them. Values too large for 16 bits wrap.
HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

inline constexpr int kPeriodVectors = 3;
inline constexpr int kPeriodPrbs = kPeriodVectors * kFloatLanes / kSubcarriersPerPrb;

using PackedBytes = hn::Repartition<std::uint8_t, Pairs>;

/// Fills each block of 16 bytes from `address_of(block)`.
template <class D, class AddressOf>
HWY_INLINE hn::Vec<D> gather_blocks(D d, AddressOf address_of, std::size_t first = 0) {
  if constexpr (hn::MaxLanes(D()) == 16) {
    return hn::LoadU(d, address_of(first));
  } else {
    const hn::Half<D> half;
    const std::size_t upper = first + hn::MaxLanes(half) / 16;
    return hn::Combine(d, gather_blocks(half, address_of, upper), gather_blocks(half, address_of, first));
  }
}

/// A PRB is three *groups* of 8 values. A group is `width` bytes when packed, and one block when not.
struct GroupLayout {
  /// Shuffles that fetch each value's first two bytes, and its third.
  alignas(16) std::array<std::uint8_t, 16> head;
  std::array<std::uint8_t, 16> tail;
  /// 2 to the power of the value's offset in its first byte: a shift that differs by lane.
  std::array<std::uint16_t, 8> lift;
};
inline constexpr auto kGroupLayouts = [] {
  std::array<GroupLayout, 17> layouts{};
  for (int width = 2; width <= 16; ++width) {
    for (int value = 0; value < 8; ++value) {
      const int byte = value * width / 8;
      layouts[width].head[2 * value + 1] = byte;
      layouts[width].head[2 * value] = byte + 1;
      layouts[width].tail[2 * value + 1] = layouts[width].tail[2 * value] = std::min(byte + 2, 15);
      layouts[width].lift[value] = 1 << value * width % 8;
    }
  }
  return layouts;
}();

/// By an exponent's whole byte: 2 to its power, in both halves of a word.
inline constexpr auto kExponentFactors = [] {
  std::array<std::uint32_t, 256> factors{};
  for (int byte = 0; byte < 256; ++byte) factors[byte] = 0x10001U << byte % 16;
  return factors;
}();

/// With shuffles within blocks, for any width up to `Widest`.
template <int Widest>
class GroupUnpacker {
 public:
  static constexpr int kWidest = Widest;

  HWY_INLINE explicit GroupUnpacker(int width)
      : tail_(hn::LoadDup128(PackedBytes(), kGroupLayouts[width].tail.data())),
        lift_(hn::LoadDup128(Words(), kGroupLayouts[width].lift.data())),
        lower_(hn::Set(Parts(), static_cast<std::int16_t>(1 << width))),
        width_(width) {
    const PackedBytes d;
    const auto head = hn::LoadDup128(d, kGroupLayouts[width].head.data());
    for (int gap = 0; gap < 2; ++gap)
      heads_[gap] = kLoadsOnce ? hn::ConcatUpperLower(d, head + hn::Set(d, width + gap), head) : head;
  }

  HWY_INLINE PairVector vector(const std::uint8_t* bytes, std::size_t index) const {
    const hn::RebindToUnsigned<Pairs> d;
    const auto address_of = [&](std::size_t group) { return bytes + group / 3 + 1 + group * width_; };
    const auto factor_of = [&](std::size_t prb)
                               HWY_ATTR { return hn::Set(d, kExponentFactors[address_of(3 * prb)[-1]]); };
    const std::size_t first = index * kPeriodPrbs;
    const std::size_t in_first_prb = 3 - first % 3;
    auto factor = factor_of(first / 3);
    if (in_first_prb < kPeriodPrbs) {
      const auto next = factor_of(first / 3 + 1);
      factor = kPeriodPrbs == 2 ? hn::ConcatUpperLower(d, next, factor)
                                : hn::IfThenElse(hn::FirstN(d, 4 * in_first_prb), factor, next);
    }
    const auto packed = kLoadsOnce ? hn::LoadDup128(PackedBytes(), address_of(first))
                                   : gather_blocks(PackedBytes(), address_of, first);
    const auto head = heads_[kLoadsOnce && in_first_prb == 1 ? 1 : 0];
    auto top = hn::BitCast(Words(), hn::TableLookupBytes(packed, head)) * lift_;
    if constexpr (kHasTail)
      top |= hn::MulHigh(hn::ShiftLeft<8>(hn::BitCast(Words(), hn::TableLookupBytes(packed, tail_))), lift_);
    const auto mantissas = kHasTail ? hn::ShiftRightSame(hn::BitCast(Parts(), top), 16 - width_)
                                    : hn::MulHigh(hn::BitCast(Parts(), top), lower_);
    return hn::BitCast(Pairs(), hn::BitCast(Words(), mantissas) * hn::BitCast(Words(), factor));
  }

 private:
  using Words = hn::RebindToUnsigned<Parts>;
  /// One block of bytes then holds both groups of a vector, and any exponent between them.
  static constexpr bool kLoadsOnce = kPeriodPrbs == 2 && Widest <= 7;
  /// A value may span three bytes.
  static constexpr bool kHasTail = Widest > 10;

  /// Without and with an exponent between the groups.
  hn::Vec<PackedBytes> heads_[2];
  hn::Vec<PackedBytes> tail_;
  hn::Vec<Words> lift_;
  hn::Vec<Parts> lower_;
  std::size_t width_;
};

#if HWY_TARGET == HWY_AVX3_DL
/// `order` gives each 64-bit word the bytes of two subcarriers, the first highest, and their exponent as its
/// lowest. `offsets` then finds each value's first byte and its second.
struct WordLayout {
  alignas(64) std::array<std::array<std::uint8_t, 64>, kPeriodVectors> order;
  std::array<std::uint8_t, 64> offsets;
};
inline constexpr auto kWordLayouts = [] {
  std::array<WordLayout, 11> layouts{};
  for (int width = 2; width < std::ssize(layouts); ++width) {
    for (int word = 0; word < 8 * kPeriodVectors; ++word) {
      const int prb_start = (word / 6 - word / 8) * (1 + 3 * width);
      const int bit = 8 * (prb_start + 1) + word % 6 * 4 * width;
      std::uint8_t* order = &layouts[width].order[word / 8][8 * (word % 8)];
      order[0] = prb_start;
      for (int byte = 0; byte < 7; ++byte) order[7 - byte] = (bit / 8 + byte) % 64;
      for (int value = 0; value < 4; ++value) {
        std::uint8_t* offsets = &layouts[width].offsets[8 * (word % 8) + 2 * value];
        offsets[1] = 56 - bit % 8 - value * width;
        // A mantissa of one byte leaves the other to the exponent.
        offsets[0] = width <= 8 ? 0 : offsets[1] - 8;
      }
    }
  }
  return layouts;
}();

/// With VBMI's permutations across the whole vector, which Highway 1.0 lacks: five steps, where the
/// GroupUnpacker takes fourteen (journal/one-estimator.md). Vector n starts in PRB n, and is loaded from
/// there.
template <int Widest>
class WordUnpacker {
 public:
  static constexpr int kWidest = Widest;

  HWY_INLINE explicit WordUnpacker(int width)
      : offsets_(_mm512_load_si512(kWordLayouts[width].offsets.data())),
        lower_(_mm512_set1_epi16(static_cast<std::int16_t>(1 << width))),
        prb_bytes_(1 + 3 * width) {
    for (int index = 0; index < kPeriodVectors; ++index)
      orders_[index] = _mm512_load_si512(kWordLayouts[width].order[index].data());
  }

  HWY_INLINE PairVector vector(const std::uint8_t* bytes, std::size_t index) const {
    const __m512i zero = _mm512_setzero_si512();
    const __m512i words =
        _mm512_maskz_permutexvar_epi8(~0ULL, orders_[index], _mm512_loadu_si512(bytes + index * prb_bytes_));
    const __m512i top = _mm512_maskz_multishift_epi64_epi8(~0ULL, offsets_, words);
    const __m512i exponents = Widest <= 8 ? top : _mm512_maskz_multishift_epi64_epi8(~0ULL, zero, words);
    // That double shift goes by the lowest four bits.
    return {_mm512_shldv_epi16(_mm512_mulhi_epi16(top, lower_), zero, exponents)};
  }

 private:
  __m512i orders_[kPeriodVectors];
  __m512i offsets_;
  __m512i lower_;
  std::size_t prb_bytes_;
};

using NarrowUnpacker = WordUnpacker<8>;
using MiddleUnpacker = WordUnpacker<10>;
#else
using NarrowUnpacker = GroupUnpacker<kPeriodPrbs == 2 ? 7 : 10>;
using MiddleUnpacker = GroupUnpacker<10>;
#endif
using WideUnpacker = GroupUnpacker<16>;

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
