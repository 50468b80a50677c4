// Whole PDUs from the application to the antenna ports, against the standard's own steps.
#include <gmock/gmock.h>

#include "phy/pdsch_mapper.h"
#include "server/small_pool.h"
#include "support/drawn_pdsch.h"
#include "support/reference_transmitter.h"

namespace ranpool::server {
namespace {

// A site airs nothing until its run is in the ledger.
constexpr Slot kFirst = 10;

protocol::Settings real_cells(int scs_khz) {
  protocol::Settings settings = a_site_each();
  settings.phy = {};
  settings.dl_layers = nr::kMaxLayers;
  settings.scs_khz = scs_khz;
  return settings;
}

class DownlinkShapes : public SmallPool, public testing::WithParamInterface<int> {
 protected:
  DownlinkShapes() : SmallPool(real_cells(GetParam())) {
    stage.start(kUpper);
    cell.on_transmit = [this](std::span<const ru::DownlinkSection> sections) {
      const auto& [carrier, slot, bits] = cell.aired.back();
      const std::span<const upper::DownlinkBlock> sent = stage.application.downlink(carrier, slot);
      ASSERT_EQ(sections.size(), sent.size());
      for (std::size_t index = 0; index < sent.size(); ++index) {
        auto [pdu, precoding] = *sent[index].pdsch;
        pdu.slot = static_cast<int>(slot % kSlotsPerFrame / ticks);
        EXPECT_LT(reference::precoding_error(pdu, precoding, reference::pdsch(pdu, sent[index].bytes),
                                             mapper_.samples(sections[index].pdsch, sections[index].bits),
                                             phy::PdschMapper::kUnit),
                  0.8F)
            << "slot " << slot;
      }
    };
  }

  static phy::Pdsch short_form(const phy::ShortPdsch& form) {
    phy::Pdsch pdsch;
    phy::expand(form, 0, 1, 0, pdsch);
    return pdsch;
  }

  const Slot ticks = 30 / GetParam();

 private:
  phy::PdschMapper mapper_;
};
INSTANTIATE_TEST_SUITE_P(Kilohertz, DownlinkShapes, testing::Values(15, 30),
                         testing::PrintToStringParamName());

TEST_P(DownlinkShapes, AnyPduIsAiredAsTheStandardHasItWhicheverServerSendsIt) {
  constexpr int kSlots = 60;
  Random random(GetParam());
  for (int index = 0; index < kSlots; ++index) {
    const nr::PdschPdu pdu = nr::draw_valid_pdu(random, index % 10 == 0 ? 60 : 9, stage.settings.prbs);
    stage.application.add(1, kFirst + index * ticks, 5, {pdu, nr::draw_precoding(random, pdu.nr_of_layers)});
  }
  stage.run_until(slot_start(kFirst + 20) + micros(130));
  stage.kill(kOwner);
  stage.run_until(slot_start(kFirst + kSlots * ticks));
  EXPECT_GT(stage.counter(kStandby, node::Counter::hedged_downlink), 0);
  // The owner was the dealer too, and may take one slot's spare link bytes with it.
  EXPECT_GE(cell.aired.size(), kSlots - 1);
}

TEST_P(DownlinkShapes, TheLargestBlockIsAiredByTheOwnerAndByTheStandby) {
  phy::Pdsch pdsch = short_form({.prbs = phy::kMaxPrbs, .mcs = phy::kMaxMcs, .layers = 4});
  pdsch.pdu.dmrs_symb_pos = 1U << 2;
  pdsch.pdu.tb_size = pdsch.pdu.tb_size_lbrm_bytes = 159'749;
  for (const Slot slot : {kFirst, kFirst + 10}) stage.application.add(1, slot, 5, pdsch);
  stage.run_until(slot_start(kFirst + 5));
  stage.kill(kOwner);
  stage.run_until(slot_start(kFirst + 11));
  EXPECT_EQ(cell.aired.size(), 2);
}

TEST_P(DownlinkShapes, BlocksMayInterleaveAndComeInAnyOrder) {
  for (const int first : {4, 0, 2}) {
    phy::Pdsch pdsch = short_form({.prbs = 4, .mcs = 9, .layers = 2});
    pdsch.pdu.rb_bitmap = {first, 2};
    pdsch.pdu.rb_bitmap.add(first + 6, 2);
    stage.application.add(1, kFirst, 4 + first / 2, pdsch);
  }
  stage.run_until(slot_start(kFirst + 1));
  EXPECT_EQ(cell.aired.size(), 1);
}

TEST_P(DownlinkShapes, ABadDescriptorIsNamedAndBlanksOnlyItsOwnCarriersSlot) {
  const phy::Pdsch good = short_form({.prbs = 4, .mcs = 9});
  phy::Pdsch bad = short_form({.first_prb = 4, .prbs = 4, .mcs = 9});
  bad.pdu.rv_index = 4;
  stage.application.add(0, kFirst, 0, good);
  stage.application.add(0, kFirst, 1, bad);
  stage.application.add(1, kFirst, 5, good);
  stage.application.add(0, kFirst + ticks, 0, good);
  stage.run_until(slot_start(kFirst + 3));
  using testing::_;
  using testing::FieldsAre;
  EXPECT_THAT(stage.application.rejected,
              testing::ElementsAre(FieldsAre(0, kFirst, "block 1: rv_index must be 0 to 3")));
  EXPECT_THAT(cell.aired, testing::ElementsAre(FieldsAre(1, kFirst, _), FieldsAre(0, kFirst + ticks, _)));
}

}  // namespace
}  // namespace ranpool::server
