#pragma once

#include <chrono>

#include "phy/transmitter.h"
#include "support/any_shape_link.h"

namespace ranpool {

/// Blocks of mostly zeros, from a device whose UCI need not be as its PDU says.
class MisreadLink {
 public:
  enum class Fate : std::uint8_t { kFailed, kRight, kWrong };
  /// kPadding is a buffer status report alone, and kPacket a few random bytes before the padding.
  enum class Content : std::uint8_t { kPadding, kPacket, kOneByte, kZeros, kRandom };
  struct Transmission {
    nr::PuschPdu told;
    nr::PuschUci sent;
    /// What the device took the grant for, if not `told`. It pads or cuts the block to that size.
    std::optional<nr::PuschPdu> taken_for = std::nullopt;
  };

  explicit MisreadLink(std::uint64_t seed, bool has_longer_check = false)
      : random_(seed),
        noise_(1 << 16),
        with_parity_({.decoding = {.needs_parity = true}, .has_longer_check = has_longer_check}) {
    std::ranges::generate(noise_, [&] { return std::normal_distribution<float>()(random_); });
  }

  int draw(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }

  /// Of any rate that the MCS tables span, and mostly narrow, with one layer and 14 symbols.
  nr::PuschPdu draw_pdu(int qm) {
    constexpr std::array<std::pair<int, int>, 4> kRates = {{{30, 679}, {340, 658}, {438, 948}, {682, 948}}};
    const auto [least, most] = kRates[qm / 2 - 1];
    const int prbs = draw(1, 4 << draw(0, 5));
    return pusch_of(prbs, {qm, 1.0 * draw(least, most)}, [&](nr::PuschPdu& pdu) {
      pdu.nr_of_layers = draw(0, 7) == 0 ? 2 : 1;
      if (draw(0, 3) != 0) return;
      pdu.nr_of_symbols = draw(4, 9);
      pdu.dmrs_symb_pos = 1U << 2 * draw(0, 1);
    });
  }

  std::vector<std::uint8_t> draw_block(const nr::PuschPdu& pdu, Content content) {
    const int size = pdu.tb_size;
    std::vector<std::uint8_t> block;
    if (content == Content::kPadding) block = {0x3D, static_cast<std::uint8_t>(random_()), 0x3F};
    if (content == Content::kPacket) block = random_bytes(draw(1, 40), random_);
    if (content == Content::kRandom) block = random_bytes(size, random_);
    block.resize(size);
    if (content == Content::kOneByte) block[draw(0, size - 1)] = draw(1, 255);
    return block;
  }

  /// If it `differs`, one field or two are longer or shorter than told, mostly by an element or two.
  Transmission draw_uci(nr::PuschPdu pdu, bool differs) {
    const auto uci_of = [&](const std::array<int, 3>& elements) {
      const int bits = pdu.qam_mod_order * pdu.nr_of_layers;
      return nr::PuschUci{elements[0] > 0 ? 4 : 0, bits * elements[0], 0, bits * elements[1],
                          bits * elements[2]};
    };
    for (;;) {
      std::array<int, 3> elements{};
      for (int& field : elements) field = draw(0, 1) * draw(1, 1 << draw(1, 6));
      nr::PuschPdu sent = pdu;
      pdu.uci = uci_of(elements);
      for (int left = differs ? 1 + draw(0, 3) / 3 : 0; left > 0; --left)
        elements[draw(0, 2)] += (2 * draw(0, 1) - 1) * draw(1, draw(0, 3) == 0 ? 40 : 2);
      sent.uci = uci_of(elements);
      if (!nr::find_fault(pdu, pdu.nr_of_layers) && !nr::find_fault(sent, pdu.nr_of_layers))
        return {pdu, sent.uci};
    }
  }

  /// That of the first combination that passes. Without `random_uci`, UCI is zeros, as a row of NACKs is.
  Fate send(Bytes block, std::span<const Transmission> transmissions, double snr_db, bool random_uci) {
    phy::PuschVector heard;
    for (const Transmission& transmission : transmissions)
      heard.push_back(carry(block, transmission, snr_db, random_uci));
    const bool is_whole = nr::make_format(heard[0].pdu).code_blocks == 1;
    const auto start = std::chrono::steady_clock::now();
    const auto blocks = (is_whole ? with_parity_ : by_crcs_).receive(heard);
    receiving += std::chrono::steady_clock::now() - start;
    for (const auto& passed : blocks) {
      if (passed) return std::ranges::equal(*passed, block) ? Fate::kRight : Fate::kWrong;
    }
    return Fate::kFailed;
  }

  /// All the time that the receiver has taken.
  std::chrono::duration<double, std::micro> receiving{};

 private:
  /// Each layer has an antenna to itself.
  phy::PuschTransmission carry(Bytes block, const Transmission& transmission, double snr_db,
                               bool random_uci) {
    constexpr float kAmplitude = 2000;
    nr::PuschPdu pdu = transmission.taken_for.value_or(transmission.told);
    pdu.uci = transmission.sent;
    std::vector<std::uint8_t> sized(block.begin(), block.end());
    sized.resize(pdu.tb_size);
    const int count = pdu.nr_of_layers * nr::grid_elements(pdu.rb_size);
    std::vector<nr::Level> levels(count + nr::kPadding);
    nr::points_to_levels(nr::as_pdsch(pdu), transmitter_.send(pdu, sized).points, levels.data());
    if (random_uci) turn_uci(pdu, levels);
    const float unit = kAmplitude * nr::unit_level(pdu.qam_mod_order);
    const auto deviation = static_cast<float>(kAmplitude * std::pow(10, -snr_db / 20) / std::sqrt(2));
    phy::PuschTransmission heard{transmission.told, pdu.nr_of_layers};
    for (int at = 0; at < count; ++at) {
      const bool is_pilot = nr::has_bit(pdu.dmrs_symb_pos, at / pdu.subcarriers() % nr::kGridSymbols);
      const auto part = [&](int level) {
        return static_cast<std::int16_t>((is_pilot ? kAmplitude : unit) * static_cast<float>(level) +
                                         deviation * noise_[random_() % (1 << 16)]);
      };
      heard.samples.push_back({part(levels[at].i), part(levels[at].q)});
    }
    return heard;
  }

  void turn_uci(const nr::PuschPdu& pdu, std::span<nr::Level> levels) {
    std::vector<nr::UciMap::Position> memory(pdu.elements());
    for (const int position : nr::UciMap(pdu, memory.data()).displaced()) {
      nr::SymbolMask symbols = pdu.data_symbols();
      for (int left = position / pdu.subcarriers(); left > 0; --left) symbols &= symbols - 1;
      nr::Level& level = levels[std::countr_zero(symbols) * pdu.subcarriers() + position % pdu.subcarriers()];
      level = {static_cast<std::int8_t>(level.i * (2 * draw(0, 1) - 1)),
               static_cast<std::int8_t>(level.q * (2 * draw(0, 1) - 1))};
    }
  }

  Random random_;
  std::vector<float> noise_;
  phy::Transmitter transmitter_;
  /// As a server decodes standard blocks of one code block, and of several.
  phy::VectorPlayer with_parity_;
  phy::VectorPlayer by_crcs_{{}};
};

}  // namespace ranpool
