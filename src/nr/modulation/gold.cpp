#include "nr/modulation/gold.h"

#include "nr/modulation/gold_tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/gold.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void multiply_out(std::uint32_t c_init, int qm, int first, int symbols, bool adds, BitPlanes out) {
  const hn::ScalableTag<std::uint64_t> d;
  const hn::Repartition<std::uint8_t, decltype(d)> d8;
  const GoldTable& table = gold_table(qm);

  alignas(64) GoldTable::Numerators numerators;
  for (std::size_t at = 0; at < static_cast<std::size_t>(qm); at += hn::Lanes(d)) {
    auto sum = hn::Zero(d);
    for (int nibble = 0; nibble < 8; ++nibble) {
      sum ^= hn::Load(d, &table.numerators[nibble][c_init >> 4 * nibble & 15][at]);
    }
    hn::Store(sum, d, &numerators[at]);
  }

  const auto* series = reinterpret_cast<const std::uint8_t*>(table.series.data()) + first / 8;
  const int skew = first % 8;
  const auto load = [&](const std::uint8_t* bytes) HWY_ATTR {
    return hn::ShiftRightSame(hn::BitCast(d, hn::LoadU(d8, bytes)), skew) |
           hn::ShiftLeftSame(hn::BitCast(d, hn::LoadU(d8, bytes + 1)), 8 - skew);
  };
  for (std::size_t word = 0; word * 64 < static_cast<std::size_t>(symbols); word += hn::Lanes(d)) {
    const auto before = load(series + word * 8);
    const auto here = load(series + word * 8 + 8);
    for (int plane = 0; plane < qm; ++plane) {
      // A word of the product is the low half of its own partial product and the high half of the last one.
      const auto numerator = hn::Set(d, numerators[plane]);
      const auto straddling = hn::CombineShiftRightBytes<8>(d, hn::CLMulUpper(here, numerator),
                                                            hn::CLMulLower(before, numerator));
      const auto bits = hn::CLMulLower(here, numerator) ^ straddling;
      std::uint64_t* to = out.words + plane * out.stride + word;
      hn::StoreU(adds ? bits ^ hn::LoadU(d, to) : bits, d, to);
    }
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(multiply_out);

void gold_planes(std::uint32_t c_init, int qm, int first, int symbols, BitPlanes out) {
  HWY_DYNAMIC_DISPATCH(multiply_out)(c_init, qm, first, symbols, false, out);
}

void add_gold_planes(std::uint32_t c_init, int qm, int symbols, BitPlanes bits) {
  HWY_DYNAMIC_DISPATCH(multiply_out)(c_init, qm, 0, symbols, true, bits);
}

}  // namespace ranpool::nr
#endif
