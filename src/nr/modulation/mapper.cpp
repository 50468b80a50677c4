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

/// Turns the Gray code of TS 38.211 5.1 into the bits of a Point's fields, in place.
template <int Qm>
void decode_gray(BitPlanes coded, int symbols) {
  const hn::ScalableTag<std::uint64_t> d;
  for (std::size_t word = 0; word * 64 < static_cast<std::size_t>(symbols); word += hn::Lanes(d)) {
    for (int axis = 0; axis < 2; ++axis) {
      auto bits = hn::Zero(d);
      for (int plane = axis; plane < Qm; plane += 2) {
        const std::size_t at = plane * coded.stride + word;
        bits ^= hn::LoadU(d, coded.words + at);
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
    hn::Vec<decltype(d)> axes[] = {hn::Zero(d), hn::Zero(d)};
#pragma GCC unroll 8
    for (int plane = 0; plane < Qm; ++plane) {
      const int bit = (plane % 2 == 0 ? Qm : Qm / 2) - 1 - plane / 2;
      const auto set = hn::LoadMaskBits(d, as_bytes(planes.words + plane * planes.stride) + (first + at) / 8);
      const auto value = hn::Set(d, 1 << bit);
      auto& points = axes[plane % 2];
      // With mask registers, a masked sum is one step.
      points = HWY_TARGET <= HWY_AVX3 ? hn::IfThenElse(set, points + value, points)
                                      : points | hn::IfThenElseZero(set, value);
    }
    hn::StoreU(axes[0] | axes[1], d, out + at);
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

/// Deals `elements` points to each layer's row.
template <int Layers>
void deal_to(const Point* points, int elements, Point* out, std::size_t stride) {
  const hn::ScalableTag<Point> d;
  const auto split = [d](auto& first, auto& second) HWY_ATTR {
    const auto even = hn::ConcatEven(d, second, first);
    second = hn::ConcatOdd(d, second, first);
    first = even;
  };
  for (int at = 0; at < elements; at += hn::Lanes(d)) {
    hn::Vec<decltype(d)> each[Layers];
    for (int index = 0; index < Layers; ++index)
      each[index] = hn::LoadU(d, points + Layers * at + index * hn::Lanes(d));
    if constexpr (Layers % 2 == 0) split(each[0], each[1]);
    if constexpr (Layers == 3) hn::LoadInterleaved3(d, points + 3 * at, each[0], each[1], each[2]);
    if constexpr (Layers == 4) {
      split(each[2], each[3]);
      split(each[0], each[2]);
      split(each[1], each[3]);
    }
    for (int layer = 0; layer < Layers; ++layer) {
      __builtin_prefetch(out + layer * stride + at + 256, 1);
      hn::StoreU(each[layer], d, out + layer * stride + at);
    }
  }
}

void deal(const Point* points, int layers, int elements, Point* out, std::size_t stride) {
  static constexpr std::array kByLayers = {deal_to<1>, deal_to<2>, deal_to<3>, deal_to<4>};
  kByLayers[layers - 1](points, elements, out, stride);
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
void fill_grid_of(const PdschPdu& pdu, int coded_symbols, BitPlanes bits, Point* in_transit, Point* grid,
                  std::size_t layer_stride) {
  decode_gray<Qm>(bits, coded_symbols);
  const int layers = pdu.nr_of_layers;
  const int row = pdu.subcarriers();
  const SymbolMask with_data = pdu.data_symbols();
  SymbolMask whole = pdu.symbols() & ~pdu.dmrs_symb_pos;
  for (const ReservedPattern& pattern : pdu.reserved) whole &= ~pattern.symbols;
  Point* dealt = in_transit + (kMaxSubcarriers + 2 * kPadding) * layers;
  constexpr std::size_t kDealtStride = kMaxSubcarriers + kPadding;
  int mapped = 0;
  const auto deal_next = [&](int elements, Point* out, std::size_t stride) HWY_ATTR {
    gather_points<Qm>(bits, mapped - mapped % 8, mapped % 8 + elements * layers, in_transit);
    deal(in_transit + mapped % 8, layers, elements, out, stride);
    mapped += elements * layers;
  };
  for (int symbol = 0; symbol < kGridSymbols; ++symbol) {
    Point* out = grid + symbol * row;
    if (has_bit(whole, symbol) && layers == 1 && mapped % 8 == 0) {
      const int run = std::countr_one(whole >> symbol);
      gather_points<Qm>(bits, mapped, run * row, out);
      mapped += run * row;
      symbol += run - 1;
    } else if (has_bit(whole, symbol)) {
      deal_next(row, out, layer_stride);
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

void fill_grid(const PdschPdu& pdu, int coded_symbols, BitPlanes bits, Point* in_transit, Point* grid,
               std::size_t layer_stride) {
  static constexpr std::array kByQm = {fill_grid_of<2>, fill_grid_of<4>, fill_grid_of<6>, fill_grid_of<8>};
  kByQm[pdu.qam_mod_order / 2 - 1](pdu, coded_symbols, bits, in_transit, grid, layer_stride);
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

PointGrid Mapper::map(const PdschPdu& pdu, const TransportFormat& format, BitPlanes bits) {
  const PointGrid grid{points_.data(), static_cast<std::size_t>(grid_elements(pdu.rb_bitmap.count()))};
  HWY_DYNAMIC_DISPATCH(fill_grid)
  (pdu, format.symbols, bits, in_transit_.data(), points_.data(), grid.elements + kPadding);
  return grid;
}

}  // namespace ranpool::nr
#endif
