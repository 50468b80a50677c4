#include <gtest/gtest.h>

#include <random>

#include "api/du/pdus.h"
#include "support/reference_transmitter.h"

namespace ranpool::du {
namespace {

struct Shape {
  int antennas;
  int layers;
  int qam_mod_order;
  int ack_bits;
  /// In resource elements.
  int ack;
  int csi1;
  int csi2;
  int cdm_groups = 2;
  bool transform_precoding = false;
};

PuschPdu pdu_of(const Shape& shape) {
  PuschPdu pdu;
  pdu.slot = 47;
  pdu.rnti = 0x4601;
  pdu.data_scrambling_id = pdu.dmrs_scrambling_id = 77;
  pdu.rb_start = 3;
  pdu.rb_size = 12;
  pdu.tb_size = 100;
  pdu.ldpc_base_graph = 2;
  pdu.nr_of_layers = shape.layers;
  pdu.qam_mod_order = shape.qam_mod_order;
  pdu.num_dmrs_cdm_grps_no_data = shape.cdm_groups;
  pdu.transform_precoding = shape.transform_precoding;
  const int unit = shape.layers * shape.qam_mod_order;
  const int reserved = shape.ack_bits <= 2 ? 2 * shape.ack : 0;
  pdu.uci = {shape.ack_bits, unit * shape.ack, unit * reserved, unit * shape.csi1, unit * shape.csi2};
  return pdu;
}

TEST(UciReader, EachFieldHasTheBitsThatTheStandardPutsThereAndNoOtherSymbolIsRead) {
  const std::vector<Shape> shapes = {{1, 1, 2, 1, 9, 0, 0},      {1, 1, 6, 1, 7, 20, 0},
                                     {4, 1, 8, 5, 11, 30, 0},    {2, 2, 4, 2, 40, 150, 300},
                                     {4, 4, 6, 1, 10, 290, 140}, {2, 1, 4, 20, 200, 400, 10, 1},
                                     {1, 1, 4, 0, 0, 17, 0},     {2, 1, 4, 3, 30, 30, 0, 2, true}};
  UciReader reader;
  for (const Shape& shape : shapes) {
    SCOPED_TRACE(&shape - shapes.data());
    const Cell cell{.prbs = 52, .antennas = shape.antennas, .tdd_pattern = {}};
    const PuschPdu pdu = pdu_of(shape);
    const nr::PuschPdu own = in_cell(cell, pdu);
    const std::vector<std::uint8_t> block(pdu.tb_size, 0x5A);
    Random random(1);
    Random again(1);
    reference::UciPlaces places;
    const reference::Bits sent = reference::multiplex(own, block, random, &places);
    const reference::Grid grid = reference::pusch(own, block, again);
    const reference::Bits sequence = reference::gold(own.scrambling_seed(), sent.size());

    std::mt19937 air(2);
    std::normal_distribution<double> noise(0, 10);
    unsigned symbols = 0;
    const UciBits& bits = reader.read(cell, pdu, [&](int antenna, int symbol, Iq* row) {
      symbols |= 1U << symbol;
      for (int k = 0; k < own.subcarriers(); ++k) {
        std::complex<double> heard(noise(air), noise(air));
        for (int layer = 0; layer < shape.layers; ++layer) {
          heard += grid[(layer * kSymbolsPerSlot + symbol) * own.subcarriers() + k] *
                   std::polar(1500.0, 1 + 2 * reference::kPi * antenna * layer / shape.antennas);
        }
        row[k] = {static_cast<std::int16_t>(heard.real()), static_cast<std::int16_t>(heard.imag())};
      }
    });
    ASSERT_EQ(bits.fault, "");
    EXPECT_GT(bits.sinr_db, 30);
    EXPECT_EQ(symbols >> 7, 1U << 4) << "of the later symbols, only the one with pilots";

    const std::array fields = {&bits.harq_ack, &bits.csi_part1, &bits.csi_part2};
    for (int field = 0; field < 3; ++field) {
      ASSERT_EQ(fields[field]->size(), places[field].size());
      for (std::size_t at = 0; at < places[field].size(); ++at) {
        const int place = places[field][at];
        const int bit = place % shape.qam_mod_order;
        const bool is_short = field == 0 && shape.ack_bits <= 2;
        const bool is_lost =
            (is_short && bit >= 2) || (field == 2 && std::ranges::binary_search(places[0], place));
        // A single bit's copy is scrambled as the bit before it is.
        const bool is_copy = is_short && shape.ack_bits == 1 && bit == 1;
        const int value = sent[place] ^ (is_copy ? sequence[place] ^ sequence[place - 1] : 0);
        const int soft = (*fields[field])[at];
        ASSERT_EQ((soft > 0) - (soft < 0), is_lost ? 0 : 1 - 2 * value)
            << "field " << field << ", bit " << at;
      }
    }
  }
}

TEST(UciReader, APduThatBreaksARuleIsNotRead) {
  PuschPdu pdu = pdu_of({1, 1, 2, 1, 9, 0, 0});
  pdu.uci.g_csi1 = 1 << 20;
  UciReader reader;
  const UciBits& bits = reader.read({}, pdu, [](int, int, Iq*) { ADD_FAILURE(); });
  EXPECT_NE(bits.fault, "");
  EXPECT_TRUE(bits.harq_ack.empty());
}

}  // namespace
}  // namespace ranpool::du
