#include "nr/modulation/mapper.h"

#include <algorithm>
#include <utility>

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

using Points = hn::ScalableTag<Point>;
using Words = hn::Repartition<std::uint64_t, Points>;
inline constexpr int kPointLanes = hn::MaxLanes(Points());

/// A vector of each plane from bit `first` on, as the bits of a Point: that undoes the Gray code of
/// TS 38.211 5.1.
template <int Qm>
HWY_INLINE void load_fields(BitPlanes planes, unsigned first, hn::Vec<Words> (&bits)[8]) {
  const int skew = static_cast<int>(first % 8);
  const auto load = [&](int plane, int later) HWY_ATTR {
    return hn::BitCast(
        Words(), hn::LoadU(Points(), as_bytes(planes.words + plane * planes.stride) + first / 8 + later));
  };
  for (auto& bit : bits) bit = hn::Zero(Words());
  HWY_UNROLL(8)
  for (int plane = 0; plane < Qm; ++plane) {
    const int bit = (plane % 2 == 0 ? Qm : Qm / 2) - 1 - plane / 2;
    bits[bit] = load(plane, 0);
    if (skew != 0)
      bits[bit] = hn::ShiftRightSame(bits[bit], skew) | hn::ShiftLeftSame(load(plane, 1), 8 - skew);
    if (plane >= 2) bits[bit] ^= bits[(bit + 1) % 8];
    if (plane >= 4) bits[bit] = hn::Not(bits[bit]);
  }
}

/// One of the three steps that exchange each byte's bit n in vector k with its bit k in vector n.
template <int Distance>
HWY_INLINE void exchange_bits(hn::Vec<Words> (&bits)[8]) {
  const auto lower = hn::Set(Words(), ~std::uint64_t{0} / ((1 << Distance) + 1));
  HWY_UNROLL(8)
  for (int low = 0; low < 8 - Distance; ++low) {
    if ((low & Distance) != 0) continue;
    const auto differ = (hn::ShiftRight<Distance>(bits[low]) ^ bits[low + Distance]) & lower;
    bits[low + Distance] ^= differ;
    bits[low] ^= hn::ShiftLeft<Distance>(differ);
  }
}

/// Vector k has every `Ways`-th point from the k-th on. Merges them until there is a row for each layer, and
/// stores whole vectors that cover the first `count` of each.
template <int Layers, int Ways>
HWY_INLINE void merge_points(const hn::Vec<Words> (&ways)[Ways], int count, Point* out, std::size_t stride) {
  if constexpr (Ways == Layers) {
    for (int layer = 0; layer < Layers; ++layer)
      hn::StoreU(hn::BitCast(Points(), ways[layer]), Points(), out + layer * stride);
  } else {
    // Bytes interleave only within blocks, so each block gets a word from each half of the vector.
    HWY_ALIGN static constexpr auto kHalves = [] {
      std::array<std::uint64_t, kPointLanes / 8> order{};
      for (std::size_t at = 0; at < order.size(); ++at) order[at] = at / 2 + at % 2 * order.size() / 2;
      return order;
    }();
    const auto spread = [&](int way) HWY_ATTR {
      return hn::BitCast(Points(),
                         hn::TableLookupLanes(ways[way], hn::SetTableIndices(Words(), kHalves.data())));
    };
    constexpr int kFewer = Ways / 2;
    hn::Vec<Words> merged[kFewer];
    for (int way = 0; way < kFewer; ++way)
      merged[way] = hn::BitCast(Words(), hn::InterleaveLower(Points(), spread(way), spread(way + kFewer)));
    merge_points<Layers>(merged, count, out, stride);
    constexpr int kDone = kFewer / Layers * kPointLanes;
    if (count <= kDone) return;
    for (int way = 0; way < kFewer; ++way)
      merged[way] = hn::BitCast(Words(), hn::InterleaveUpper(Points(), spread(way), spread(way + kFewer)));
    merge_points<Layers>(merged, count - kDone, out + kDone, stride);
  }
}

/// Deals `count` points to the row of each of 1, 2 or 4 layers, from symbol `first` on.
template <int Qm, int Layers>
HWY_NOINLINE HWY_FLATTEN void gather_points(BitPlanes planes, int first, int count, Point* out,
                                            std::size_t stride) {
  for (int at = 0; at < count; at += 8 / Layers * kPointLanes) {
    hn::Vec<Words> bits[8];
    load_fields<Qm>(planes, first + at * Layers, bits);
    exchange_bits<1>(bits);
    exchange_bits<2>(bits);
    exchange_bits<4>(bits);
    merge_points<Layers>(bits, count - at, out + at, stride);
  }
}

/// Writes one port's pilots on neighbouring PRBs, and 0 between them.
HWY_INLINE void write_pilots(const PilotBits& bits, int port, int count, Point* out) {
  // A lane is a pilot and the other subcarrier of its pair.
  const hn::ScalableTag<std::uint16_t> d;
  const hn::Repartition<Point, decltype(d)> d8;
  const auto q = hn::Set(d, port < 2 ? 1 : 256);
  const auto i = q + q;
  const auto negated = (port & 1) == 0 ? hn::Zero(d) : hn::OddEven(i | q, hn::Zero(d));
  for (int at = 0; at < count; at += hn::Lanes(d)) {
    const auto where = [&](int plane)
                           HWY_ATTR { return hn::LoadMaskBits(d, as_bytes(bits.plane(plane)) + at / 8); };
    const auto points = hn::IfThenElseZero(where(0), i) | hn::IfThenElseZero(where(1), q);
    hn::StoreU(hn::BitCast(d8, points ^ negated), d8, out + 2 * at);
  }
}

/// In one symbol of every layer.
HWY_FLATTEN void place_pilots(const PdschPdu& pdu, int symbol, std::size_t layer_stride, Point* out) {
  pdu.rb_bitmap.for_each_run([&](int first, int prbs) HWY_ATTR {
    PilotBits bits;
    bits.generate(pdu, symbol, first - pdu.ref_point_crb, prbs);
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer)
      write_pilots(bits, pdu.dmrs_ports[layer], prbs * kPilotsPerPrb, out + layer * layer_stride);
    out += prbs * kSubcarriersPerPrb;
  });
}

void deal_to_three(const Point* points, int elements, Point* out, std::size_t stride) {
  for (int at = 0; at < elements; at += kPointLanes) {
    hn::Vec<Points> each[3];
    hn::LoadInterleaved3(Points(), points + 3 * at, each[0], each[1], each[2]);
    for (int layer = 0; layer < 3; ++layer) hn::StoreU(each[layer], Points(), out + layer * stride + at);
  }
}

/// Calls `visit(subcarriers)` with those that have data, for each allocated PRB of a symbol.
template <class Visit>
HWY_INLINE void for_each_prb(const PdschPdu& pdu, int symbol, Visit visit) {
  const SubcarrierMask unreserved = pdu.data_subcarriers(symbol);
  pdu.rb_bitmap.for_each_run([&](int first, int prbs) HWY_ATTR {
    for (int prb = first; prb < first + prbs; ++prb)
      visit(unreserved & ~pdu.reserved_subcarriers(symbol, prb));
  });
}

/// Adds each layer's points to a symbol that has pilots or reserved elements.
void spread(const PdschPdu& pdu, int symbol, const Point* points, std::size_t stride, Point* out,
            std::size_t layer_stride) {
  const hn::FixedTag<Point, 16> d;
  SubcarrierMask known = ~0U;
  auto sources = hn::Zero(d);
  int count = 0;
  for_each_prb(pdu, symbol, [&](SubcarrierMask subcarriers) HWY_ATTR {
    if (std::exchange(known, subcarriers) != subcarriers) {
      alignas(16) Point indices[16];
      count = 0;
      for (int at = 0; at < 16; ++at) indices[at] = has_bit(subcarriers, at) ? count++ : 0x80;
      sources = hn::Load(d, indices);
    }
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
      Point* prb = out + layer * layer_stride;
      const auto data = hn::TableLookupBytesOr0(hn::LoadU(d, points + layer * stride), sources);
      hn::StoreU(hn::LoadU(d, prb) | data, d, prb);
    }
    points += count;
    out += kSubcarriersPerPrb;
  });
}

/// Goes through the symbols in order, so that each overwrites what the last one's final vector spilled.
/// `layer_stride` leaves room for the last one's.
template <int Qm>
void fill_grid_of(const PdschPdu& pdu, BitPlanes bits, Point* in_transit, Point* grid,
                  std::size_t layer_stride) {
  const int layers = pdu.nr_of_layers;
  const int row = pdu.subcarriers();
  const SymbolMask with_data = pdu.data_symbols();
  SymbolMask whole = pdu.symbols() & ~pdu.dmrs_symb_pos;
  for (const ReservedPattern& pattern : pdu.reserved) whole &= ~pattern.symbols;
  Point* dealt = in_transit + (kMaxSubcarriers + 2 * kPadding) * layers;
  constexpr std::size_t kDealtStride = kMaxSubcarriers + kPadding;
  int mapped = 0;
  const auto deal_next = [&](int elements, Point* out, std::size_t stride) HWY_ATTR {
    if (layers == 3) {
      gather_points<Qm, 1>(bits, mapped, 3 * elements, in_transit, 0);
      deal_to_three(in_transit, elements, out, stride);
    } else {
      static constexpr std::array kByLayers = {gather_points<Qm, 1>, gather_points<Qm, 2>,
                                               gather_points<Qm, 4>};
      kByLayers[layers / 2](bits, mapped, elements, out, stride);
    }
    mapped += elements * layers;
  };
  for (int symbol = 0; symbol < kGridSymbols; ++symbol) {
    Point* out = grid + symbol * row;
    if (has_bit(whole, symbol)) {
      const int run = layers == 3 ? 1 : std::countr_one(whole >> symbol);
      deal_next(run * row, out, layer_stride);
      symbol += run - 1;
    } else {
      if (has_bit(pdu.dmrs_symb_pos, symbol)) {
        place_pilots(pdu, symbol, layer_stride, out);
      } else {
        for (int layer = 0; layer < layers; ++layer) std::fill_n(out + layer * layer_stride, row, 0);
      }
      if (!has_bit(with_data, symbol)) continue;
      int elements = 0;
      for_each_prb(pdu, symbol,
                   [&](SubcarrierMask subcarriers) HWY_ATTR { elements += std::popcount(subcarriers); });
      deal_next(elements, dealt, kDealtStride);
      spread(pdu, symbol, dealt, kDealtStride, out, layer_stride);
    }
  }
}

void fill_grid(const PdschPdu& pdu, BitPlanes bits, Point* in_transit, Point* grid,
               std::size_t layer_stride) {
  static constexpr std::array kByQm = {fill_grid_of<2>, fill_grid_of<4>, fill_grid_of<6>, fill_grid_of<8>};
  kByQm[pdu.qam_mod_order / 2 - 1](pdu, bits, in_transit, grid, layer_stride);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(fill_grid);

Mapper::Mapper(int layers)
    : points_((kMaxElements + kPadding) * layers),
      in_transit_(2 * (kMaxSubcarriers + 2 * kPadding) * layers) {
  prepare_gold_tables();
}

PointGrid Mapper::map(const PdschPdu& pdu, BitPlanes bits) {
  const PointGrid grid{points_.data(), static_cast<std::size_t>(grid_elements(pdu.rb_bitmap.count()))};
  HWY_DYNAMIC_DISPATCH(fill_grid)
  (pdu, bits, in_transit_.data(), points_.data(), grid.elements + kPadding);
  return grid;
}

}  // namespace ranpool::nr
#endif
