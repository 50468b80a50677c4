#include "daemon/ends/fapi_downlink.h"

#include <gtest/gtest.h>

#include "compression/modulation.h"
#include "phy/pdsch_digest.h"
#include "support/reference_transmitter.h"

namespace ranpool::daemon {
namespace {

class FapiDownlinkTest : public testing::Test {
 protected:
  ru::DownlinkSection& add(const phy::ShortPdsch& form) {
    ru::DownlinkSection& section = sections.emplace_back();
    phy::expand(form, 3, 1, 17, section.pdsch);
    const Bytes bits = encoder_.encode(section.pdsch.pdu, block_of(section));
    section.bits = bits_.emplace_back(bits.begin(), bits.end());
    return section;
  }
  static std::vector<std::uint8_t> block_of(const ru::DownlinkSection& section) {
    std::vector<std::uint8_t> block(section.pdsch.pdu.tb_size, 0x4D);
    return block;
  }

  std::vector<ru::DownlinkSection> sections;

 private:
  phy::SecondEncoder encoder_{{}};
  std::vector<std::vector<std::uint8_t>> bits_;
};

TEST_F(FapiDownlinkTest, ARadioThatDoesNotMapGetsCompressedSymbolsWithTheirPilots) {
  for (const phy::ShortPdsch form :
       {phy::ShortPdsch{0, 0, 1, 2}, {1, 1, 7, 8}, {2, 9, 30, 15}, {3, 40, 233, 27}})
    add(form);
  FapiDownlink downlink(false);
  ASSERT_TRUE(downlink.prepare(sections));
  ASSERT_EQ(downlink.pdus().size(), sections.size());
  for (std::size_t index = 0; index < sections.size(); ++index) {
    const fapi::PdschPdu& got = downlink.pdus()[index];
    const nr::PdschPdu& pdu = sections[index].pdsch.pdu;
    EXPECT_EQ(got.rb_start, pdu.rb_bitmap.first());
    ASSERT_EQ(got.symbols.size(), got.rb_size * (18 * got.qam_mod_order + 6));
    std::vector<nr::Point> points(nr::grid_elements(got.rb_size));
    compression::expand_modulation(got.symbols, got.qam_mod_order, points);
    const std::vector<nr::Level> levels = reference::pdsch(pdu, block_of(sections[index]));
    ASSERT_EQ(points.size(), levels.size());
    for (int at = 0; at < std::ssize(points); ++at) {
      const int width = nr::has_bit(pdu.dmrs_symb_pos, at / pdu.subcarriers()) ? 1 : got.qam_mod_order / 2;
      const auto field = [&](int level) { return level >> 1 & ((1 << width) - 1); };
      ASSERT_EQ(points[at], field(levels[at].i) << width | field(levels[at].q)) << index << " at " << at;
    }
  }
}

TEST_F(FapiDownlinkTest, SuchARadioGetsItsBlocksInPrbOrder) {
  add({0, 9, 3, 2});
  add({1, 0, 4, 2});
  FapiDownlink downlink(false);
  ASSERT_TRUE(downlink.prepare(sections));
  EXPECT_EQ(downlink.pdus().front().rb_size, 4);
}

TEST_F(FapiDownlinkTest, OtherShapesGoOnlyToARadioThatMaps) {
  const std::vector<void (*)(phy::Pdsch&)> changes = {
      [](phy::Pdsch& other) { other.precoding = phy::port_for_each_layer(other.pdu.nr_of_layers = 2); },
      [](phy::Pdsch& other) { other.pdu.nr_of_symbols = 13; },
      [](phy::Pdsch& other) { other.pdu.dmrs_symb_pos |= 1U << 7; },
      [](phy::Pdsch& other) { other.pdu.num_dmrs_cdm_grps_no_data = 1; },
      [](phy::Pdsch& other) { other.pdu.dmrs_ports[0] = 2; },
      [](phy::Pdsch& other) { other.pdu.rb_bitmap.add(30, 1); },
      [](phy::Pdsch& other) { other.pdu.reserved.emplace_back(); },
      [](phy::Pdsch& other) { other.precoding.weights[0][0] = -1; },
      [](phy::Pdsch& other) { other.precoding.data_amplitude = 2; },
      [](phy::Pdsch& other) { other.precoding.dmrs_amplitude = 1; }};
  FapiDownlink plain(false);
  FapiDownlink mapping(true);
  for (const auto change : changes) {
    sections.clear();
    change(add({0, 0, 10, 5}).pdsch);
    EXPECT_FALSE(plain.prepare(sections));
    ASSERT_TRUE(mapping.prepare(sections));
    EXPECT_EQ(mapping.pdus()[0].pdsch, &sections[0].pdsch);
    EXPECT_TRUE(std::ranges::equal(mapping.pdus()[0].bits, sections[0].bits));
  }
}

}  // namespace
}  // namespace ranpool::daemon
