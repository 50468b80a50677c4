#include <gtest/gtest.h>

#include <functional>

#include "support/downlink_reading.h"
#include "support/drawn_pdsch.h"

namespace ranpool::protocol {
namespace {

using fake::wire_form;
using phy::Pdsch;

Pdsch draw(Random& random) {
  Pdsch pdsch{nr::draw_valid_pdu(random, 12, phy::kMaxPrbs)};
  pdsch.pdu.slot = 0;
  pdsch.precoding = nr::draw_precoding(random, pdsch.pdu.nr_of_layers);
  return pdsch;
}

Pdsch two_layers() {
  Pdsch pdsch;
  phy::expand({.first_prb = 10, .prbs = 20, .mcs = 9, .layers = 2}, 0, 1, 0, pdsch);
  return pdsch;
}

std::string_view field_of(const DownlinkSlot::Fault& fault) { return fault ? fault->field : "none"; }

class PdschWire : public testing::Test {
 protected:
  DownlinkSlot slot(Slot number = 0) const { return {settings, 0, number}; }
  std::uint64_t on_air(const Pdsch& pdsch) {
    return phy::digest(pdsch, encoder.encode(pdsch.pdu, std::vector<std::uint8_t>(pdsch.pdu.tb_size, 7)));
  }

  Settings settings = fake::four_layers_down();
  phy::SecondEncoder encoder{{}};
  Pdsch read;
};

TEST_F(PdschWire, AWholeFormArrivesAsItWasSentAndNoShorterPartOfItIsRead) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    const Pdsch sent = draw(random);
    const std::vector<std::uint8_t> bytes = wire_form(sent);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      WireReader cut(Bytes(bytes).first(size));
      ASSERT_EQ(field_of(slot().read(cut, read)), "the descriptor");
    }
    WireReader reader(bytes);
    ASSERT_EQ(field_of(slot().read(reader, read)), "none");
    EXPECT_TRUE(reader.rest().empty());
    EXPECT_EQ(on_air(read), on_air(sent));
  }
}

TEST_F(PdschWire, TheShortFormTakesTenBytesAndTheLongestFitsItsBound) {
  EXPECT_EQ(wire_form(phy::ShortPdsch{}).size(), 10);
  Pdsch longest{.pdu = {}, .precoding = phy::port_for_each_layer(4)};
  longest.pdu.nr_of_layers = 4;
  longest.pdu.reserved.resize(nr::PdschPdu::kMaxReserved);
  EXPECT_LE(wire_form(longest).size(), kMaxPdschWireBytes);
}

// Its reader leaves the validator out.
TEST_F(PdschWire, EveryShortFormIsValid) {
  for (std::uint8_t layers = 1; layers <= nr::kMaxLayers; ++layers) {
    for (std::uint16_t prbs = 1; prbs <= phy::kMaxPrbs; ++prbs) {
      for (std::uint8_t mcs = 0; mcs <= phy::kMaxMcs; ++mcs) {
        ASSERT_EQ(field_of(slot().add({9, 0, prbs, mcs, layers}, read)), "none");
        ASSERT_EQ(field_of(nr::find_fault(read.pdu, read.precoding)), "none");
        ASSERT_EQ(phy::has_plain_shape(read), layers == 1);
      }
    }
  }
}

TEST_F(PdschWire, AFaultNamesItsField) {
  settings.prbs = 52;
  settings.dl_layers = 2;
  const std::vector<std::pair<std::string_view, std::function<void(Pdsch&)>>> faults = {
      {"rv_index", [](Pdsch& bad) { bad.pdu.rv_index = 256; }},
      {"rb_bitmap", [](Pdsch& bad) { bad.pdu.rb_bitmap.add(52, 1); }},
      {"rb_bitmap", [](Pdsch& bad) { bad.pdu.rb_bitmap.add(-1, 2); }},
      {"rb_bitmap", [](Pdsch& bad) { bad.pdu.rb_bitmap.add(INT32_MAX, INT32_MAX); }},
      {"reserved", [](Pdsch& bad) { bad.pdu.reserved.emplace_back().rb_bitmap.add(0, 1000); }},
      {"nr_of_layers", [](Pdsch& bad) { bad.pdu.nr_of_layers = bad.precoding.ports = 3; }},
      {"ports", [](Pdsch& bad) { bad.precoding.ports = 1; }},
      {"ports", [](Pdsch& bad) { bad.precoding.ports = 5; }},
      {"weights", [](Pdsch& bad) { bad.precoding.weights[1][1] = NAN; }},
      {"data_amplitude", [](Pdsch& bad) { bad.precoding.data_amplitude = 0; }},
      {"dmrs_amplitude", [](Pdsch& bad) { bad.precoding.dmrs_amplitude = INFINITY; }}};
  for (const auto& [field, spoil] : faults) {
    Pdsch pdsch = two_layers();
    ASSERT_EQ(field_of(slot().add(pdsch)), "none");
    spoil(pdsch);
    EXPECT_EQ(field_of(slot().add(pdsch)), field);
  }
  EXPECT_EQ(field_of(slot().add({0, 50, 3, 0}, read)), "prbs");
  EXPECT_EQ(field_of(slot().add({0, 0, 3, 28}, read)), "mcs");
  EXPECT_EQ(field_of(slot().add({0, 0, 3, 0, 3}, read)), "layers");
}

TEST_F(PdschWire, BlocksMayShareAPrbOrASymbolButNotBoth) {
  const auto in = [](int first_prb, int first_symbol) {
    Pdsch pdsch = two_layers();
    pdsch.pdu.rb_bitmap = {first_prb, 20};
    pdsch.pdu.start_symbol_index = first_symbol;
    pdsch.pdu.nr_of_symbols = 7;
    pdsch.pdu.dmrs_symb_pos = 1U << first_symbol;
    return pdsch;
  };
  DownlinkSlot rules = slot();
  for (Pdsch pdsch : {in(20, 0), in(20, 7), in(0, 0)}) EXPECT_EQ(field_of(rules.add(pdsch)), "none");
  read = in(39, 3);
  EXPECT_EQ(field_of(rules.add(read)), "its PRBs and symbols");
}

TEST_F(PdschWire, ASlotAt15KilohertzIsNamedByItsFirstTick) {
  settings.scs_khz = 15;
  Pdsch whole = two_layers();
  ASSERT_EQ(field_of(slot(34).add(whole)), "none");
  ASSERT_EQ(field_of(slot(34).add({0, 0, 3, 0}, read)), "none");
  for (const Pdsch& pdsch : {whole, read})
    EXPECT_EQ(std::pair(pdsch.pdu.subcarrier_spacing, pdsch.pdu.slot), std::pair(0, 7));
  EXPECT_EQ(field_of(slot(35).add(whole)), "slot");
  EXPECT_EQ(field_of(slot(35).add({0, 0, 3, 0}, read)), "slot");
}

TEST_F(PdschWire, DamagedDescriptorsAreRefusedOrHarmless) {
  Random random(2);
  fake::DownlinkReading reading;
  int passed = 0;
  constexpr int kRounds = 5000;
  for (int round = 0; round < kRounds; ++round) {
    std::vector<std::uint8_t> bytes = wire_form(draw(random));
    for (int flips = 1 + round % 3; flips > 0; --flips) bytes[random() % bytes.size()] ^= 1 << random() % 8;
    passed += reading.play(bytes);
  }
  EXPECT_GT(passed, kRounds / 10);
  EXPECT_LT(passed, kRounds * 9 / 10);
}

// Promise 4 is checked by digests, so two descriptors that map differently must not share one.
TEST_F(PdschWire, TheDigestCoversAllThatMappingReads) {
  Random random(3);
  phy::PdschMapper mapper;
  for (int round = 0; round < 10; ++round) {
    const Pdsch sent = draw(random);
    const std::vector<std::uint8_t> bits(phy::scrambled_bytes(sent.pdu), 0x35);
    const std::span<const nr::Iq> mapped = mapper.samples(sent, bits);
    const std::vector<nr::Iq> samples(mapped.begin(), mapped.end());
    for (std::size_t bit = 0; bit < 8 * wire_form(sent).size(); ++bit) {
      std::vector<std::uint8_t> bytes = wire_form(sent);
      bytes[bit / 8] ^= 1 << bit % 8;
      WireReader reader(bytes);
      if (slot().read(reader, read) || phy::digest(read, bits) != phy::digest(sent, bits)) continue;
      ASSERT_EQ(phy::scrambled_bytes(read.pdu), bits.size()) << bit;
      ASSERT_TRUE(std::ranges::equal(mapper.samples(read, bits), samples)) << bit;
    }
  }
}

}  // namespace
}  // namespace ranpool::protocol
