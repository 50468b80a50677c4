#include "api/du/sample_buffer.h"

#include "api/du/pdus.h"
#include "phy/uplink_compression.h"
#include "protocol/composer.h"
#include "staged_du.h"

namespace ranpool::du {
namespace {

TEST(SampleBuffer, TheLastSymbolBringsTheBytesThatTheSiteWouldHaveMade) {
  for (const bool sends_layers : {false, true}) {
    protocol::Settings settings = pool_for_a_du().settings;
    settings.phy.combine_at_radio = sends_layers;
    const Layout layout(settings, 0);
    PuschPdu pdu;
    pdu.slot = 7;
    pdu.rnti = 1;
    pdu.rb_size = 8;
    pdu.tb_size = 325;
    pdu.qam_mod_order = 4;
    pdu.ldpc_base_graph = 2;
    const std::vector<Iq> sent = modulate_pusch(layout.cells[0], pdu, std::vector<std::uint8_t>(325, 3));
    const phy::Pusch pusch = phy::make_pusch(protocol::uplink_carrier(settings, 0), 7, 0, own_form(pdu), 0);
    const fronthaul::Section section = protocol::uplink_section(settings, pusch);

    SampleBuffer buffer(layout, pdu);
    const std::size_t row = pdu.rb_size * kSubcarriersPerPrb;
    buffer.put(Samples{&sent[6 * row], 0, row, 6, 8});
    EXPECT_TRUE(buffer.compressed(section.width).empty());
    buffer.put(Samples{sent.data(), 0, row, 0, 6});

    std::vector<std::uint8_t> memory(section.bytes() + phy::kReadPadding);
    const MutableBytes expected = MutableBytes(memory).first(section.bytes());
    phy::compress_uplink(pusch, buffer.all(), section.width, expected);
    EXPECT_TRUE(std::ranges::equal(buffer.compressed(section.width), expected));
    EXPECT_TRUE(buffer.compressed(section.width + 1).empty());
  }
}

}  // namespace
}  // namespace ranpool::du
