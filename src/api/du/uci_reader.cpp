#include <fmt/core.h>

#include <cmath>

#include "api/du/pdus.h"
#include "nr/modulation/demapper.h"
#include "nr/modulation/gold.h"
#include "nr/modulation/plain_grid.h"
#include "nr/modulation/sinr.h"

namespace ranpool::du {
namespace {

using Positions = std::vector<nr::UciMap::Position>;

/// Of each field's elements, in the order of its bits.
struct Places {
  explicit Places(nr::PuschPdu pdu) {
    // No field moves one that is placed before it, so each has what it adds to those.
    Positions memory(pdu.elements_of(pdu.uci.coded_bits()));
    const auto displaced = [&] {
      const nr::UciMap map(pdu, memory.data());
      return Positions(map.displaced().begin(), map.displaced().end());
    };
    const Positions all = displaced();
    pdu.uci.g_csi2 = 0;
    const Positions with_csi1 = displaced();
    pdu.uci.g_csi1 = 0;
    const nr::UciMap alone(pdu, memory.data());
    std::ranges::set_difference(all, with_csi1, std::back_inserter(csi2));
    std::ranges::set_difference(with_csi1, alone.displaced(), std::back_inserter(csi1));
    std::ranges::merge(alone.displaced(), alone.punctured(), std::back_inserter(ack));
  }

  Positions ack;
  Positions csi1;
  Positions csi2;
};

}  // namespace

struct UciReader::Parts {
  /// Of a symbol that has UCI, and so no pilots. `first` is its first position.
  void demap(const nr::Equaliser& equaliser, const nr::PlainGrid& samples, int symbol, int first) {
    const nr::PuschPdu& pdu = equaliser.pdu;
    if (equaliser.is_flat)
      samples.read(symbol * pdu.rb_size, pdu.rb_size, equaliser.gain_shift, window.data(), 0);
    const int values = pdu.subcarriers() * pdu.nr_of_layers;
    demapper.demap(equaliser, {first, pdu.subcarriers(), &samples, window.data()}, 0, planes.data(), values);
  }

  /// Appends the field's soft bits from the symbol that was last demapped.
  void take(const nr::PuschPdu& pdu, int first, const Positions& places, int length,
            std::vector<std::int8_t>& out) {
    const int layers = pdu.nr_of_layers;
    const int values = pdu.subcarriers() * layers;
    const auto from = std::ranges::lower_bound(places, first);
    const auto to = std::ranges::lower_bound(places, first + pdu.subcarriers());
    const nr::BitPlanes sequence{scrambling.data(), nr::plane_words(values)};
    if (length == 1 && from != to)
      nr::gold_planes(pdu.scrambling_seed(), pdu.qam_mod_order, first * layers, values, sequence);
    // A field of one or two bits has placeholders in the others (TS 38.211 6.3.1.1).
    const int in_use = length == 1 || length == 2 ? 2 : pdu.qam_mod_order;
    for (const int position : std::span(from, to)) {
      for (int at = (position - first) * layers, end = at + layers; at < end; ++at) {
        const bool is_turned =
            length == 1 &&
            ((sequence.words[at / 64] ^ sequence.words[sequence.stride + at / 64]) >> at % 64 & 1) != 0;
        for (int bit = 0; bit < pdu.qam_mod_order; ++bit) {
          const int soft = bit < in_use ? std::max<int>(planes[bit * values + at], -INT8_MAX) : 0;
          out.push_back(static_cast<std::int8_t>(bit == 1 && is_turned ? -soft : soft));
        }
      }
    }
  }

  static constexpr int kMostValues = nr::kMaxSubcarriers * nr::kMaxLayers;

  nr::Estimator estimator{nr::kMaxLayers};
  nr::Demapper demapper{{}};
  nr::AlignedVector<nr::Iq> grid;
  nr::AlignedVector<std::uint8_t> estimate;
  nr::AlignedVector<nr::Iq> window = nr::AlignedVector<nr::Iq>(nr::kMaxAntennas * nr::SampleWindow::kStride);
  nr::AlignedVector<std::int8_t> planes = nr::AlignedVector<std::int8_t>(8 * kMostValues + 4 * nr::kPadding);
  nr::AlignedVector<std::uint64_t> scrambling =
      nr::AlignedVector<std::uint64_t>(8 * nr::plane_words(kMostValues));
  UciBits bits;
};

UciReader::UciReader() : parts_(std::make_unique<Parts>()) {}
UciReader::~UciReader() = default;

const UciBits& UciReader::read(const Cell& cell, const PuschPdu& pdu, const WriteRow& write) {
  Parts& parts = *parts_;
  UciBits& bits = parts.bits = {};
  const nr::PuschPdu own = in_cell(cell, pdu);
  const int antennas = std::min(cell.antennas, nr::kMaxAntennas);
  if (const auto fault = nr::find_fault(own, antennas)) {
    bits.fault = fmt::format("{} {}", fault->field, fault->rule);
    return bits;
  }

  const std::size_t elements = nr::grid_elements(own.rb_size);
  parts.grid.resize(std::max(parts.grid.size(), antennas * elements + nr::kPadding));
  parts.estimate.resize(std::max(parts.estimate.size(), nr::Equaliser::bytes(own, antennas)));
  const auto fetch = [&](int symbol) {
    for (int antenna = 0; antenna < antennas; ++antenna)
      write(antenna, symbol,
            reinterpret_cast<Iq*>(&parts.grid[antenna * elements + symbol * own.subcarriers()]));
  };
  for (nr::SymbolMask left = own.dmrs_symb_pos; left != 0; left &= left - 1) fetch(std::countr_zero(left));
  const nr::PlainGrid samples({parts.grid.data(), antennas * elements}, antennas);
  const nr::Equaliser& equaliser =
      parts.estimator.estimate(own, samples, nr::Doubts::kOfPilots, parts.estimate.data());
  bits.sinr_db = 10 * std::log10(nr::equalised_sinr(equaliser));
  bits.timing_offset_ns = equaliser.delay_ns;

  const Places places(own);
  for (int symbol = 0, first = 0; symbol < kSymbolsPerSlot; ++symbol) {
    const int end = first + std::popcount(own.data_subcarriers(symbol)) * own.rb_size;
    const auto has = [&](const Positions& field) {
      return std::ranges::lower_bound(field, first) != std::ranges::lower_bound(field, end);
    };
    if (has(places.ack) || has(places.csi1) || has(places.csi2)) {
      fetch(symbol);
      parts.demap(equaliser, samples, symbol, first);
      parts.take(own, first, places.ack, own.uci.harq_ack_bit_length, bits.harq_ack);
      parts.take(own, first, places.csi1, pdu.uci.csi_part1_bit_length, bits.csi_part1);
      parts.take(own, first, places.csi2, pdu.uci.csi_part2_bit_length, bits.csi_part2);
    }
    first = end;
  }
  // ACKs may have punctured part 2.
  const int per_element = own.qam_mod_order * own.nr_of_layers;
  for (int at = 0; at < std::ssize(places.csi2); ++at) {
    if (std::ranges::binary_search(places.ack, places.csi2[at]))
      std::fill_n(&bits.csi_part2[at * per_element], per_element, 0);
  }
  return bits;
}

}  // namespace ranpool::du
