#pragma once

#include "nr/modulation/scrambler.h"
#include "phy/vectors/player.h"
#include "rig/air/channel.h"
#include "rig/air/fading.h"
#include "support/awgn_link.h"

/// Two layers through the rig's fading channels, which are drawn apart for each layer and antenna.
namespace ranpool {

/// A row of TS 38.104 table 8.2.1.2-7 with two transmit antennas, which asks for 70% of the greatest
/// throughput.
struct TwoLayerRow {
  std::string_view reference_channel;
  int mcs;
  rig::Propagation propagation;
  int antennas;
  /// Of both layers together.
  double snr_db;
};

inline constexpr std::array<TwoLayerRow, 4> kTwoLayerRows = {{
    {"G-FR1-A3-28", 1, {rig::Propagation::Model::kTdlB100, 400, 200}, 2, 1.4},
    {"G-FR1-A4-28", 10, {rig::Propagation::Model::kTdlC300, 100, 200}, 2, 19.2},
    {"G-FR1-A3-28", 1, {rig::Propagation::Model::kTdlB100, 400, 200}, 4, -2.2},
    {"G-FR1-A4-28", 10, {rig::Propagation::Model::kTdlC300, 100, 200}, 4, 11.6},
}};

class TwoLayerLink {
 public:
  /// `width` is that of the compressed samples.
  TwoLayerLink(std::uint64_t seed, int width) : random_(seed), player_({.width = width}) {}

  /// Blocks delivered over transmissions sent, with up to four a block, 5 ms apart.
  double throughput(const TwoLayerRow& row, int blocks) {
    const nr::Mcs mcs = nr::kMcsTable[row.mcs];
    nr::PuschPdu pdu;
    pdu.nr_of_layers = 2;
    pdu.rb_size = phy::kMaxPrbs;
    pdu.qam_mod_order = mcs.qm;
    pdu.tb_size = nr::transport_block_size(mcs, pdu.nr_of_layers * pdu.rb_size) / 8;
    pdu.ldpc_base_graph = nr::choose_graph(8 * pdu.tb_size, mcs.rate);
    int delivered = 0;
    int sent = 0;
    for (int index = 0; index < blocks; ++index) {
      const std::vector<std::uint8_t> block = random_bytes(pdu.tb_size, random_);
      const std::uint64_t user = random_();
      phy::PuschVector heard;
      bool passed = false;
      for (int attempt = 0; attempt < phy::kMaxTransmissions && !passed; ++attempt, ++sent) {
        const Slot slot = index + 10 * attempt;
        pdu.slot = static_cast<int>(slot % kSlotsPerFrame);
        pdu.rv_index = phy::kRedundancyVersions[attempt];
        heard.push_back({pdu, row.antennas, through_the_air(row, pdu, block, user, slot)});
        passed = player_.receive(heard).back() == block;
      }
      delivered += passed ? 1 : 0;
    }
    return static_cast<double>(delivered) / sent;
  }

 private:
  std::vector<nr::Iq> through_the_air(const TwoLayerRow& row, const nr::PuschPdu& pdu, Bytes block,
                                      std::uint64_t user, Slot slot) {
    constexpr float kAmplitude = 2000;
    const nr::TransportFormat format = nr::make_format(pdu);
    const nr::PointGrid points =
        mapper_.map(nr::as_pdsch(pdu), format, scrambler_.encode(pdu, format, block));
    const std::size_t count = row.antennas * points.elements;
    std::vector<nr::Iq> samples(count + nr::kPadding);
    std::vector<nr::Iq> with_layer(samples.size());
    rig::fill_with_noise({kAmplitude * static_cast<float>(std::pow(10, -row.snr_db / 20)), random_()},
                         std::span(samples).first(count));
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer, samples.swap(with_layer)) {
      rig::fade({row.propagation, row.antennas, mix(user, layer), kAmplitude / std::sqrt(2.0F)},
                phy::make_pusch({}, slot, 0, {0, phy::kMaxPrbs, row.mcs}), points.layer(layer),
                samples.data(), with_layer.data());
    }
    samples.resize(count);
    return samples;
  }

  Random random_;
  phy::VectorPlayer player_;
  nr::Scrambler scrambler_{2};
  nr::Mapper mapper_{2};
};

}  // namespace ranpool
