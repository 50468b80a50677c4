#include "phy/transmitter.h"

#include <algorithm>
#include <numbers>

#include "nr/modulation/gold.h"
#include "nr/modulation/low_papr.h"
#include "nr/modulation/transform_precoding.h"

namespace ranpool::phy {
namespace {

/// `to` has zeros there.
void copy_bits(const std::uint64_t* from, int first, int count, std::uint64_t* to, int at) {
  while (count > 0) {
    const int bits = std::min({count, 64 - first % 64, 64 - at % 64});
    to[at / 64] |= (from[first / 64] >> first % 64 & ~std::uint64_t{0} >> (64 - bits)) << at % 64;
    first += bits;
    at += bits;
    count -= bits;
  }
}

nr::Iq to_sample(float i, float q) {
  const auto part = [](float value) {
    return static_cast<std::int16_t>(std::clamp(static_cast<int>(value), -32767, 32767));
  };
  return {part(i), part(q)};
}

}  // namespace

Transmitter::Transmitter()
    : uci_positions_(2 * nr::kMaxElements),
      coded_(8 * nr::plane_words(nr::kMaxCodedSymbols)),
      multiplexed_(coded_.size()),
      levels_(nr::kMaxElements + nr::kPadding),
      transformed_(levels_.size()),
      in_time_(nr::kMaxSubcarriers),
      in_frequency_(nr::kMaxSubcarriers) {}

Signal Transmitter::send(const nr::PuschPdu& pdu, Bytes block) {
  nr::TransportFormat format = nr::make_format(pdu);
  const nr::BitPlanes bits = pdu.uci.coded_bits() == 0 ? scrambler_.encode(pdu, format, block)
                                                       : encode_around_uci(pdu, format, block);
  format.symbols = pdu.elements() * pdu.nr_of_layers;
  const nr::PointGrid points = mapper_.map(nr::as_pdsch(pdu), bits);
  if (!pdu.transform_precoding) return {points};
  transform(pdu, points);
  return {points, transformed_.data()};
}

nr::BitPlanes Transmitter::encode_around_uci(const nr::PuschPdu& pdu, const nr::TransportFormat& format,
                                             Bytes block) {
  const int layers = pdu.nr_of_layers;
  const int symbols = pdu.elements() * layers;
  const nr::BitPlanes bits{multiplexed_.data(), nr::plane_words(symbols)};
  nr::encode(format, pdu.rv_index, block, {coded_.data(), bits.stride});
  const nr::UciMap uci(pdu, uci_positions_.data());
  for (int plane = 0; plane < format.qm; ++plane) {
    const std::uint64_t* from = &coded_[plane * bits.stride];
    std::uint64_t* to = bits.words + plane * bits.stride;
    std::fill_n(to, bits.stride, 0);
    int read = 0;
    int written = 0;
    for (const int position : uci.displaced()) {
      const int count = position * layers - written;
      copy_bits(from, read, count, to, written);
      read += count;
      written += count + layers;
    }
    copy_bits(from, read, symbols - written, to, written);
    for (const int position : uci.punctured()) {
      for (int at = position * layers; at < (position + 1) * layers; ++at)
        to[at / 64] &= ~(std::uint64_t{1} << at % 64);
    }
  }
  nr::Scrambler::scramble(pdu, symbols, bits);
  return bits;
}

void Transmitter::transform(const nr::PuschPdu& pdu, const nr::PointGrid& points) {
  constexpr std::size_t kPilotStride = nr::kMaxSubcarriers / 2 + nr::kMaxFloatLanes;
  constexpr float kPilotAmplitude = Signal::kUnit * std::numbers::sqrt2_v<float> * nr::kPilotLevel;
  const int row = pdu.subcarriers();
  const float scale = Signal::kUnit * nr::unit_level(pdu.qam_mod_order) / std::sqrt(static_cast<float>(row));
  std::array<float, 2 * kPilotStride> pilots;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  nr::low_papr_sequence(pdu.dmrs_scrambling_id % 30, row / 2, pilots.data(), kPilotStride);
  nr::points_to_levels(nr::as_pdsch(pdu), points, levels_.data());
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    nr::Iq* out = &transformed_[symbol * row];
    if (nr::has_bit(pdu.dmrs_symb_pos, symbol)) {
      for (int at = 0; at < row / 2; ++at) {
        out[2 * at] = to_sample(kPilotAmplitude * pilots[at], kPilotAmplitude * pilots[kPilotStride + at]);
        out[2 * at + 1] = {};
      }
      continue;
    }
    // With I and Q exchanged before and after it, the inverse transform is the forward one.
    const nr::Level* levels = &levels_[symbol * row];
    for (int at = 0; at < row; ++at) in_time_[at] = nr::Complex(levels[at].q, levels[at].i);
    nr::undo_transform(pdu.rb_size, in_time_.data(), in_frequency_.data());
    for (int at = 0; at < row; ++at)
      out[at] = to_sample(scale * in_frequency_[at].imag(), scale * in_frequency_[at].real());
  }
}

std::span<const nr::Point> Transmitter::map(const Pusch& pusch, Bytes block) {
  return send(pusch.pdu, block).points.layer(0);
}

}  // namespace ranpool::phy
