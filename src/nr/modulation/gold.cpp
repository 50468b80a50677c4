#include "nr/modulation/gold.h"

#include "nr/modulation/gold_tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/gold.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/coding/carryless-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// The last word of `earlier`, and then all but the last of `words`.
template <class D>
HWY_INLINE hn::Vec<D> a_word_later([[maybe_unused]] D d, hn::Vec<D> earlier, hn::Vec<D> words) {
#if HWY_TARGET == HWY_AVX3_DL
  return {_mm512_maskz_alignr_epi64(0xFF, words.raw, earlier.raw, 7)};
#else
  if constexpr (hn::MaxLanes(D()) == 4) earlier = hn::ConcatLowerUpper(d, words, earlier);
  return hn::CombineShiftRightBytes<8>(d, words, earlier);
#endif
}

template <int Qm, bool Adds, class D>
HWY_NOINLINE HWY_FLATTEN void multiply_planes(std::uint32_t c_init, unsigned first, unsigned symbols,
                                              BitPlanes out) {
  const D d;
  constexpr int kWords = hn::MaxLanes(D());
  const GoldTable& table = gold_table(Qm);

  alignas(64) GoldTable::Numerators numerators;
  HWY_UNROLL(4)
  for (int at = 0; at < Qm; at += kWords) {
    auto sum = hn::Zero(d);
    HWY_UNROLL(8)
    for (int nibble = 0; nibble < 8; ++nibble)
      sum ^= hn::Load(d, table.numerators[nibble][c_init >> 4 * nibble & 15].data() + at);
    hn::Store(sum, d, &numerators[at]);
  }

  const auto* series = reinterpret_cast<const std::uint8_t*>(table.series.data()) + first / 8;
  const auto skew = hn::Set(d, first % 8);
  const auto series_from = [&](std::size_t word) HWY_ATTR {
    const auto load = [&](int byte) HWY_ATTR {
      return hn::BitCast(d, hn::LoadU(hn::Repartition<std::uint8_t, D>(), series + 8 * word + byte));
    };
    return Adds ? load(0) : load(0) >> skew | load(1) << (hn::Set(d, 8) - skew);
  };
  // The products of even words fill a vector. Those of odd words lie a word later, and so run into the next.
  hn::Vec<D> odd[Qm];
  const auto before = hn::Set(d, hn::GetLane(series_from(0)));
  HWY_UNROLL(8)
  for (int plane = 0; plane < Qm; ++plane)
    odd[plane] = Adds ? hn::Zero(d) : carryless_product<1>(before, hn::Set(d, numerators[plane]));
  for (std::size_t word = 0; word * 64 < symbols; word += kWords) {
    const auto here = series_from(word + 1);
    HWY_UNROLL(8)
    for (int plane = 0; plane < Qm; ++plane) {
      const auto numerator = hn::Set(d, numerators[plane]);
      const auto earlier = odd[plane];
      odd[plane] = carryless_product<1>(here, numerator);
      const auto bits = carryless_product<0>(here, numerator) ^ a_word_later(d, earlier, odd[plane]);
      std::uint64_t* to = out.words + plane * out.stride + word;
      hn::StoreU(Adds ? bits ^ hn::LoadU(d, to) : bits, d, to);
    }
  }
}

/// `first` is 0 if it `Adds`.
template <bool Adds>
HWY_INLINE void multiply_out(std::uint32_t c_init, int qm, int first, int symbols, BitPlanes out) {
  with_widest_product([&]<class D>(D /*d*/) HWY_ATTR {
    static constexpr std::array kByQm = {multiply_planes<2, Adds, D>, multiply_planes<4, Adds, D>,
                                         multiply_planes<6, Adds, D>, multiply_planes<8, Adds, D>};
    kByQm[qm / 2 - 1](c_init, first, symbols, out);
  });
}

}  // namespace

void write_sequence(std::uint32_t c_init, int qm, int first, int symbols, BitPlanes out) {
  multiply_out<false>(c_init, qm, first, symbols, out);
}

void add_sequence(std::uint32_t c_init, int qm, int symbols, BitPlanes bits) {
  multiply_out<true>(c_init, qm, 0, symbols, bits);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(write_sequence);
HWY_EXPORT(add_sequence);

void gold_planes(std::uint32_t c_init, int qm, int first, int symbols, BitPlanes out) {
  HWY_DYNAMIC_DISPATCH(write_sequence)(c_init, qm, first, symbols, out);
}

void add_gold_planes(std::uint32_t c_init, int qm, int symbols, BitPlanes bits) {
  HWY_DYNAMIC_DISPATCH(add_sequence)(c_init, qm, symbols, bits);
}

}  // namespace ranpool::nr
#endif
