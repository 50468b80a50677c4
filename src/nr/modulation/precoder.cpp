#include "nr/modulation/precoder.h"

#include <algorithm>
#include <cstring>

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

template <class Element>
void clear_reserved(const PdschPdu& pdu, Element* grid) {
  for (const ReservedPattern& pattern : pdu.reserved) {
    for (SymbolMask symbols = pattern.symbols; symbols != 0; symbols &= symbols - 1) {
      Element* own = grid + std::countr_zero(symbols) * pdu.subcarriers();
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

/// Precodes symbols of one kind: with pilots, or with data alone. It has up to `Ports`.
template <int Layers, int Ports>
class SymbolPrecoder {
 public:
  HWY_INLINE SymbolPrecoder(const PdschPdu& pdu, const Precoding& precoding, int symbol)
      : ports_(precoding.ports) {
    const SubcarrierMask data = pdu.data_subcarriers(symbol);
    const auto width = [&](int odd) { return has_bit(data, odd) ? pdu.qam_mod_order / 2 : 1; };
    const PairVector bits = hn::OddEven(hn::Set(Pairs(), width(1)), hn::Set(Pairs(), width(0)));
    q_lift_ = hn::Set(Pairs(), 32) - bits;
    i_lift_ = q_lift_ - bits;
    field_ = hn::Set(Pairs(), -1) << q_lift_;
    half_ = hn::Set(Pairs(), 1 << 30) >> (bits - hn::Set(Pairs(), 1));
    for (int layer = 0; layer < Layers; ++layer) {
      const std::array<int, 2> sent = field_bits(pdu, layer, symbol);
      const auto unit = [&](int odd) HWY_ATTR {
        const float amplitude = has_bit(data, odd) ? precoding.data_amplitude : precoding.dmrs_amplitude;
        return all(sent[odd] == 0 ? 0 : amplitude * unit_level(2 * sent[odd]) * (1 << sent[odd]) * 0x1p-31F);
      };
      const FloatVector scale = hn::OddEven(unit(1), unit(0));
      for (int port = 0; port < Ports; ++port) {
        const ComplexVector weight = all(port < ports_ ? precoding.weights[port][layer] : 0) * scale;
        weights_[port][layer] = {weight.re, weight.im - weight.re, weight.im + weight.re};
      }
    }
  }

  /// `count` elements from `first` on. Writes nothing past them, where the next port's grid may start.
  HWY_INLINE void precode(const PointGrid& points, std::size_t first, std::size_t count, Iq* out) const {
    const std::size_t end = first + count;
    hn::Vec<Parts> samples[Ports];
    for (;; first += kFloatLanes) {
      weigh(levels_at(points, first), samples);
      if (first + kFloatLanes >= end) break;
      HWY_UNROLL(4)
      for (int port = 0; port < Ports; ++port) {
        if (port < 3 || port < ports_)
          hn::StoreU(samples[port], Parts(), &out[port * points.elements + first].i);
      }
    }
    HWY_UNROLL(4)
    for (int port = 0; port < Ports; ++port) {
      if (port >= ports_) break;
      hn::BlendedStore(hn::BitCast(Pairs(), samples[port]), hn::FirstN(Pairs(), end - first), Pairs(),
                       reinterpret_cast<std::int32_t*>(&out[port * points.elements + first]));
    }
  }

 private:
  /// A complex product takes three real ones, by Gauss: both parts start from that of `i + q`.
  struct Factors {
    FloatVector both;
    FloatVector i;
    FloatVector q;
  };

  using Levels = std::array<Factors, Layers>;

  HWY_INLINE Levels levels_at(const PointGrid& points, std::size_t at) const {
    Levels levels;
    HWY_UNROLL(4)
    for (int layer = 0; layer < Layers; ++layer) {
      const PairVector fields =
          hn::PromoteTo(Pairs(), hn::LoadU(hn::Rebind<Point, Pairs>(), points.layer(layer).data() + at));
      // A field at the top of a word, with a 1 below it, is its level times a power of 2.
      const FloatVector i = hn::ConvertTo(Floats(), hn::OrAnd(half_, fields << i_lift_, field_));
      const FloatVector q = hn::ConvertTo(Floats(), half_ | fields << q_lift_);
      levels[layer] = {i + q, i, q};
    }
    return levels;
  }

  /// The ports take turns, since each step of one waits for its last.
  HWY_INLINE void weigh(const Levels& levels, hn::Vec<Parts> (&samples)[Ports]) const {
    ComplexVector sums[Ports];
    const auto for_each_weight = [&](auto add) HWY_ATTR {
      HWY_UNROLL(16)
      for (int at = 0; at < Layers * Ports; ++at)
        add(sums[at % Ports], levels[at / Ports], weights_[at % Ports][at / Ports]);
    };
    for (ComplexVector& sum : sums) sum.re = all(0.0F);
    for_each_weight([](ComplexVector& sum, const Factors& level, const Factors& weight)
                        HWY_ATTR { sum.im = sum.re = hn::MulAdd(level.both, weight.both, sum.re); });
    for_each_weight([](ComplexVector& sum, const Factors& level, const Factors& weight) HWY_ATTR {
      sum = {hn::NegMulAdd(level.q, weight.q, sum.re), hn::MulAdd(level.i, weight.i, sum.im)};
    });
    for (int port = 0; port < Ports; ++port) samples[port] = narrow(sums[port].re, sums[port].im);
  }

  int ports_;
  PairVector i_lift_;
  PairVector q_lift_;
  PairVector field_;
  PairVector half_;
  Factors weights_[kMaxPorts][Layers];
};

template <int Layers, int Ports>
HWY_FLATTEN void precode_layers(const PdschPdu& pdu, const Precoding& precoding, PointGrid points, Iq* out) {
  const int row = pdu.subcarriers();
  const SymbolMask changes = (pdu.symbols() ^ pdu.symbols() >> 1) |
                             (pdu.dmrs_symb_pos ^ pdu.dmrs_symb_pos >> 1) | 1U << (kGridSymbols - 1);
  for (int symbol = 0; symbol < kGridSymbols;) {
    const int alike = std::countr_zero(changes >> symbol) + 1;
    if (has_bit(pdu.symbols(), symbol)) {
      SymbolPrecoder<Layers, Ports>(pdu, precoding, symbol).precode(points, symbol * row, alike * row, out);
    } else {
      for (int port = 0; port < precoding.ports; ++port)
        std::memset(out + port * points.elements + symbol * row, 0, alike * row * sizeof(Iq));
    }
    symbol += alike;
  }
}

template <int Ports>
constexpr std::array kPrecoders = {precode_layers<1, Ports>, precode_layers<2, Ports>,
                                   precode_layers<3, Ports>, precode_layers<4, Ports>};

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

void write_ports(const PdschPdu& pdu, const Precoding& precoding, const PointGrid& points, Iq* out) {
  static constexpr std::array kByPorts = {kPrecoders<1>, kPrecoders<2>, kPrecoders<4>, kPrecoders<4>};
  kByPorts[precoding.ports - 1][pdu.nr_of_layers - 1](pdu, precoding, points, out);
  for (int port = 0; port < precoding.ports; ++port) clear_reserved(pdu, out + port * points.elements);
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

void precode(const PdschPdu& pdu, const Precoding& precoding, const PointGrid& points, Iq* out) {
  HWY_DYNAMIC_DISPATCH(write_ports)(pdu, precoding, points, out);
}

}  // namespace ranpool::nr
#endif
