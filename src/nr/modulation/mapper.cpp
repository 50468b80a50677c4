#include "nr/modulation/mapper.h"

#include "nr/coding/encoder.h"
#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/mapper.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

const std::uint8_t* as_bytes(const std::uint64_t* words) {
  return reinterpret_cast<const std::uint8_t*>(words);
}

/// Scrambles in place, and turns the Gray code of TS 38.211 5.1 into the bits of a Point's fields.
template <int Qm>
void scramble(BitPlanes coded, const std::uint64_t* scrambling, int symbols) {
  const hn::ScalableTag<std::uint64_t> d;
  for (std::size_t word = 0; word * 64 < static_cast<std::size_t>(symbols); word += hn::Lanes(d)) {
    for (int axis = 0; axis < 2; ++axis) {
      auto bits = hn::Zero(d);
      for (int plane = axis; plane < Qm; plane += 2) {
        const std::size_t at = plane * coded.stride + word;
        bits ^= hn::LoadU(d, coded.words + at) ^ hn::LoadU(d, scrambling + at);
        if (plane >= 4) bits = hn::Not(bits);
        hn::StoreU(bits, d, coded.words + at);
      }
    }
  }
}

/// `first` is a multiple of 8.
template <int Qm>
void gather_points(BitPlanes planes, std::size_t first, std::size_t count, Point* out) {
  const hn::ScalableTag<Point> d;
  for (std::size_t at = 0; at < count; at += hn::Lanes(d)) {
    auto points = hn::Zero(d);
#pragma GCC unroll 8
    for (int plane = 0; plane < Qm; ++plane) {
      const int bit = (plane % 2 == 0 ? Qm : Qm / 2) - 1 - plane / 2;
      const auto set = hn::LoadMaskBits(d, as_bytes(planes.words + plane * planes.stride) + (first + at) / 8);
      points |= hn::IfThenElseZero(set, hn::Set(d, 1 << bit));
    }
    hn::StoreU(points, d, out + at);
  }
}

void place_pilots(const Placement& placement, int symbol, Point* out) {
  // A lane is a pilot and the empty subcarrier after it.
  const hn::ScalableTag<std::uint16_t> d;
  const hn::Repartition<Point, decltype(d)> d8;
  const PilotBits bits(placement, symbol);
  for (int at = 0; at < placement.prbs * kPilotsPerPrb; at += hn::Lanes(d)) {
    const auto i = hn::IfThenElseZero(hn::LoadMaskBits(d, as_bytes(bits.plane(0)) + at / 8), hn::Set(d, 2));
    const auto q = hn::IfThenElseZero(hn::LoadMaskBits(d, as_bytes(bits.plane(1)) + at / 8), hn::Set(d, 1));
    hn::StoreU(hn::BitCast(d8, i | q), d8, out + 2 * at);
  }
}

template <int Qm>
void fill_grid_of(const Placement& placement, BitPlanes coded, const std::uint64_t* scrambling, Point* grid) {
  scramble<Qm>(coded, scrambling, placement.prbs * kDataElementsPerPrb);
  std::size_t mapped = 0;
  // In order, so that each run overwrites what the last one's final vector spilled.
  for (const SymbolRun& run : kSymbolRuns) {
    Point* out = grid + run.first * placement.subcarriers();
    if (run.pilots) {
      place_pilots(placement, run.first, out);
    } else {
      gather_points<Qm>(coded, mapped, run.count * placement.subcarriers(), out);
      mapped += run.count * placement.subcarriers();
    }
  }
}

void fill_grid(const Placement& placement, int qm, BitPlanes coded, const std::uint64_t* scrambling,
               Point* grid) {
  constexpr std::array kByQm = {fill_grid_of<2>, fill_grid_of<4>, fill_grid_of<6>, fill_grid_of<8>};
  kByQm[qm / 2 - 1](placement, coded, scrambling, grid);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(fill_grid);

Mapper::Mapper()
    : coded_(8 * plane_words(kMaxDataElements)),
      scrambling_(coded_.size()),
      points_(grid_elements(kMaxGridPrbs) + kPadding) {
  prepare_gold_tables();
}

std::span<const Point> Mapper::map(const Placement& placement, const TransportFormat& format, int rv,
                                   Bytes block) {
  const BitPlanes coded{coded_.data(), plane_words(format.symbols)};
  encode(format, rv, block, coded);
  gold_planes(placement.scrambling_seed(), format.qm, 0, format.symbols, {scrambling_.data(), coded.stride});
  HWY_DYNAMIC_DISPATCH(fill_grid)(placement, format.qm, coded, scrambling_.data(), points_.data());
  return {points_.data(), static_cast<std::size_t>(grid_elements(placement.prbs))};
}

}  // namespace ranpool::nr
#endif
