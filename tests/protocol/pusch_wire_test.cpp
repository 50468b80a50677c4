#include "protocol/pusch_wire.h"

#include <gtest/gtest.h>

#include <functional>

namespace ranpool::protocol {
namespace {

using Change = std::function<void(nr::PuschPdu&)>;

constexpr phy::UplinkCarrier kCarrier{.id = 1, .antennas = 4};
constexpr Slot kSlot = 12'347;
constexpr UserId kUser = 70;

CheckedPusch across_the_wire(const phy::Pusch& pusch) {
  const PackedPusch packed = pack(pusch);
  return unpack(kCarrier, pusch.slot, pusch.user, packed.head, packed.tail());
}

CheckedPusch changed(const Change& change) {
  nr::PuschPdu pdu = phy::make_pusch(kCarrier, kSlot, kUser, {5, 20, 9}).pdu;
  change(pdu);
  return check_pusch(kCarrier, kSlot, kUser, pdu, 2);
}

std::string_view field_of(const CheckedPusch& checked) { return checked.fault ? checked.fault->field : ""; }

TEST(PuschWire, EveryShortFormIsValidAndTakesSixBytes) {
  static_assert(wire_size<PuschHead>() == 6 && wire_size<PlanEntry>() == 20);
  for (int prbs = 1; prbs <= phy::kMaxPrbs; ++prbs) {
    for (int row = 0; row < (phy::kMaxMcs + 1) * nr::kMaxLayers; ++row) {
      const phy::ShortPusch form{phy::kMaxPrbs - prbs, prbs, row / 4, (prbs + row / 4) % 4, 1 + row % 4};
      const phy::Pusch pusch = phy::make_pusch({1, prbs % 2, 4}, kSlot, kUser, form);
      ASSERT_FALSE(nr::find_fault(pusch.pdu, 4)) << prbs << " " << row;
      ASSERT_TRUE(pack(pusch).tail().empty());
      ASSERT_TRUE(across_the_wire(pusch).pusch == pusch);
    }
  }
}

TEST(PuschWire, EachFieldCrossesByItself) {
  const std::vector<Change> changes = {
      [](auto& pdu) { pdu.rnti = 65535; },
      [](auto& pdu) { pdu.data_scrambling_id = 1023; },
      [](auto& pdu) { pdu.tb_size = 143'436; },
      [](auto& pdu) { pdu.ldpc_base_graph = nr::BaseGraph::k2, pdu.tb_size = 100; },
      [](auto& pdu) { pdu.tb_size_lbrm_bytes = 1 << 24; },
      [](auto& pdu) { pdu.rv_index = 1; },
      [](auto& pdu) { pdu.qam_mod_order = 8; },
      [](auto& pdu) { pdu.nr_of_layers = 4; },
      [](auto& pdu) { pdu.start_symbol_index = 2, pdu.nr_of_symbols = 10; },
      [](auto& pdu) { pdu.dmrs_symb_pos = 1 << 13 | 1; },
      [](auto& pdu) { pdu.dmrs_scrambling_id = 65535; },
      [](auto& pdu) { pdu.scid = 1; },
      [](auto& pdu) { pdu.num_dmrs_cdm_grps_no_data = 1; },
      [](auto& pdu) { pdu.transform_precoding = true; },
      [](auto& pdu) {
        pdu.uci = {2, 8, 16, 24, 32};
      },
      [](auto& pdu) {
        pdu.rb_size = 268, pdu.nr_of_layers = 2, pdu.uci = {1706, 66'000, 0, 67'000, 68'000};
      }};
  for (const Change& change : changes) {
    const CheckedPusch sent = changed(change);
    const CheckedPusch got = across_the_wire(sent.pusch);
    SCOPED_TRACE(&change - changes.data());
    ASSERT_EQ(field_of(sent), "");
    EXPECT_EQ(field_of(got), "");
    EXPECT_TRUE(got.pusch == sent.pusch);
  }
}

TEST(PuschWire, AValueThatWouldNotFitTheWireIsNamed) {
  EXPECT_EQ(field_of(changed([](auto& pdu) { pdu.rnti = 65536 + 1; })), "rnti");
  EXPECT_EQ(field_of(changed([](auto& pdu) { pdu.rb_size = 65536 + 1; })), "rb_size");
  EXPECT_EQ(field_of(changed([](auto& pdu) { pdu.rb_start = 254; })), "rb_size");
  EXPECT_EQ(field_of(changed([](auto& pdu) { pdu.rb_start = INT32_MIN; })), "rb_start");
  EXPECT_EQ(field_of(changed([](auto& pdu) { pdu.nr_of_symbols = INT32_MAX; })), "nr_of_symbols");
  EXPECT_EQ(field_of(changed([](auto& pdu) { pdu.nr_of_layers = 0; })), "nr_of_layers");
  EXPECT_EQ(field_of(check_pusch(kCarrier, kSlot, kUser, phy::ShortPusch{0, 4, 28}, 0)), "mcs_index");
  EXPECT_EQ(field_of(check_pusch(kCarrier, kSlot, kUser, phy::ShortPusch{0, 4, 9}, 4)), "rv_index");
}

TEST(PuschWire, ACarrierTakesOnlyWhatItIsConfiguredForButAThirdCopyOutlivesThat) {
  Settings settings;
  settings.each_carrier.assign(settings.carriers(),
                               {.prbs = 52, .scs_khz = 15, .antennas = 4, .ul_layers = 2});
  const auto fault_of = [&](int numerology, Slot slot, const phy::ShortPusch& form) {
    const phy::Pusch pusch = phy::make_pusch({1, numerology, 4}, slot, kUser, form);
    EXPECT_TRUE(unpack(settings, kUser, {slot, pack(pusch).head, 9, 4}, {}).pusch == pusch);
    return field_of(unpack(settings, slot, kUser, pack(pusch).head, {}));
  };
  EXPECT_EQ(fault_of(0, 19, {2, 50, 9, 0, 2}), "");
  EXPECT_EQ(fault_of(0, 18, {2, 50, 9, 0, 2}), "slot");
  EXPECT_EQ(fault_of(1, 19, {2, 50, 9, 0, 2}), "subcarrier_spacing");
  EXPECT_EQ(fault_of(0, 19, {3, 50, 9, 0, 2}), "rb_size");
  EXPECT_EQ(fault_of(0, 19, {2, 50, 9, 0, 3}), "nr_of_layers");
  EXPECT_EQ(field_of(unpack(settings, 19, settings.users(), {0, 1}, {})), "ue");
  EXPECT_EQ(field_of(unpack(settings, 19, kUser, {0, 1, PuschHead::kWhole}, {})), "the PDU");
}

}  // namespace
}  // namespace ranpool::protocol
