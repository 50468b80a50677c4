#include "nr/modulation/precoder.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/precoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// The bits of a Point's field on a symbol's even and odd subcarriers, or 0 where they send nothing.
std::array<int, 2> field_bits(const PdschPdu& pdu, int layer, int symbol) {
  const SubcarrierMask data = pdu.data_subcarriers(symbol);
  std::array<int, 2> bits{};
  for (int odd = 0; odd < 2; ++odd) bits[odd] = has_bit(data, odd) ? pdu.qam_mod_order / 2 : 0;
  if (has_bit(pdu.dmrs_symb_pos, symbol)) bits[pdu.dmrs_ports[layer] / 2] = 1;
  return bits;
}

void symbol_levels(std::array<int, 2> bits, const Point* points, int count, Level* out) {
  // A lane is one Level.
  const hn::ScalableTag<std::int16_t> d;
  for (int at = 0; at < count; at += hn::Lanes(d)) {
    const auto fields = hn::PromoteTo(d, hn::LoadU(hn::Rebind<Point, decltype(d)>(), points + at));
    const auto levels = [&](int width) HWY_ATTR {
      if (width == 0) return hn::Zero(d);
      const auto level = [&](int above) HWY_ATTR {
        const auto field = hn::ShiftRightSame(hn::ShiftLeftSame(fields, 16 - above), 16 - width);
        return field + field + hn::Set(d, 1);
      };
      return (level(2 * width) & hn::Set(d, 0xFF)) | hn::ShiftLeft<8>(level(width));
    };
    hn::StoreU(hn::OddEven(levels(bits[1]), levels(bits[0])), d, reinterpret_cast<std::int16_t*>(out + at));
  }
}

void clear_reserved(const PdschPdu& pdu, Level* grid) {
  for (const ReservedPattern& pattern : pdu.reserved) {
    for (SymbolMask symbols = pattern.symbols; symbols != 0; symbols &= symbols - 1) {
      Level* own = grid + std::countr_zero(symbols) * pdu.subcarriers();
      pdu.rb_bitmap.for_each_run([&](int first, int prbs) HWY_ATTR {
        for (int prb = first; prb < first + prbs; ++prb, own += kSubcarriersPerPrb) {
          if (!pattern.rb_bitmap.has(prb)) continue;
          for (SubcarrierMask left = pattern.subcarriers; left != 0; left &= left - 1)
            own[std::countr_zero(left)] = {};
        }
      });
    }
  }
}

HWY_INLINE ComplexVector load_levels(const Level* levels) {
  const auto pairs = hn::PromoteTo(
      Pairs(), hn::LoadU(hn::Rebind<std::int16_t, Pairs>(), reinterpret_cast<const std::int16_t*>(levels)));
  return {hn::ConvertTo(Floats(), hn::ShiftRight<24>(hn::ShiftLeft<24>(pairs))),
          hn::ConvertTo(Floats(), hn::ShiftRight<8>(pairs))};
}

}  // namespace

void write_levels(const PdschPdu& pdu, const PointGrid& points, Level* out) {
  const int row = pdu.subcarriers();
  for (int layer = 0; layer < pdu.nr_of_layers; ++layer, out += points.elements) {
    for (int symbol = 0; symbol < kGridSymbols; ++symbol)
      symbol_levels(field_bits(pdu, layer, symbol), &points.layer(layer)[symbol * row], row,
                    out + symbol * row);
    clear_reserved(pdu, out);
  }
}

void write_ports(const PdschPdu& pdu, const Precoding& precoding, const Level* levels, Iq* out) {
  const int row = pdu.subcarriers();
  const float data = precoding.data_amplitude * unit_level(pdu.qam_mod_order);
  const float pilot = precoding.dmrs_amplitude * unit_level(2);
  for (int port = 0; port < precoding.ports; ++port) {
    for (int symbol = 0; symbol < kGridSymbols; ++symbol, out += row) {
      const SubcarrierMask subcarriers = pdu.data_subcarriers(symbol);
      const FloatVector scale = hn::OddEven(all(has_bit(subcarriers, 1) ? data : pilot),
                                            all(has_bit(subcarriers, 0) ? data : pilot));
      for (int at = 0; at < row; at += kFloatLanes) {
        ComplexVector sum = all(Complex());
        for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
          sum = add_product(sum, load_levels(levels + (layer * kGridSymbols + symbol) * row + at),
                            all(precoding.weights[port][layer]));
        }
        store(sum * scale, out + at);
      }
    }
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(write_levels);
HWY_EXPORT(write_ports);

void points_to_levels(const PdschPdu& pdu, const PointGrid& points, Level* out) {
  HWY_DYNAMIC_DISPATCH(write_levels)(pdu, points, out);
}

void precode(const PdschPdu& pdu, const Precoding& precoding, const Level* levels, Iq* out) {
  HWY_DYNAMIC_DISPATCH(write_ports)(pdu, precoding, levels, out);
}

}  // namespace ranpool::nr
#endif
