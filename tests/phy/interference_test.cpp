// The receiver with a bad antenna, a jammer or a spur. `bench_phy_tables interference` measures the losses.

#include "support/interference.h"

#include "phy/link_curve.h"
#include "support/demodulation.h"
#include "support/every_target.h"

namespace ranpool::phy {
namespace {

using Kind = Interference::Kind;
using Model = rig::Propagation::Model;

int failures(const rig::AirConfig& air, const Interference& interference, int prbs, int mcs, double snr_db,
             int blocks) {
  PhyLink link(air);
  link.disturb = interference;
  int failed = 0;
  for (int block = 0; block < blocks; ++block) failed += !link.first_try_delivers(prbs, mcs, snr_db);
  return failed;
}

std::string_view name_of(Kind kind) { return Interference::kNames[static_cast<int>(kind)]; }

RANPOOL_EVERY_TARGET_SUITE(Interfered);

TEST_P(Interfered, AUselessAntennaCostsOnlyItsOwnShare) {
  // Three antennas alone fail a tenth of their blocks 0.5 dB lower.
  const Waterfall curve = waterfall(13, 6);
  const double snr_db = curve.half_db + 1.3 * curve.sigma_db - 10 * std::log10(3) + 0.7;
  for (Kind kind = {}; Interference::hits_an_antenna(kind);
       kind = static_cast<Kind>(static_cast<int>(kind) + 1)) {
    for (const bool combine : {false, true}) {
      for (const double db : {0, 25}) {
        const rig::AirConfig air{.phy = {.antennas = 4, .combine_at_radio = combine}};
        EXPECT_LE(failures(air, {kind, db}, 6, 13, snr_db, 10), 1)
            << name_of(kind) << ", " << combine << ", " << db;
      }
    }
  }
}

// A lone code block searches for a false antenna after it fails. Several share a search that is made at once.
TEST_P(Interfered, AUselessAntennaIsLeftOutOfABlockOfSeveralCodeBlocks) {
  ASSERT_GT(make_pusch({}, 0, 0, {.rb_size = 24, .mcs = 13}).code_blocks(), 1);
  const double snr_db = waterfall(13, 24).half_db - 10 * std::log10(3) + 1.2;
  for (Kind kind = {}; Interference::hits_an_antenna(kind);
       kind = static_cast<Kind>(static_cast<int>(kind) + 1))
    EXPECT_EQ(failures({.phy = {.antennas = 4}}, {kind, 25}, 24, 13, snr_db, 3), 0) << name_of(kind);
}

TEST_P(Interfered, AJammerOnATenthOfThePrbsCostsNoMoreThanBlankingThem) {
  const double blanked_db = waterfall(9, 30).half_db + 1.2;
  ASSERT_GE(failures({}, {Kind::kJammer, 0, true}, 30, 9, blanked_db - 0.3, 10), 5);
  for (const Kind kind : {Kind::kJammer, Kind::kNeighbour}) {
    for (const double db : {-5, 5, 30})
      EXPECT_LE(failures({}, {kind, db}, 30, 9, blanked_db + 0.5, 10), 1) << name_of(kind) << ", " << db;
  }
}

TEST_P(Interfered, ASpurCostsOnlyItsSubcarrierHoweverStrong) {
  for (const auto& [antennas, combine] : {std::pair{1, false}, {4, false}, {2, true}}) {
    const double snr_db = waterfall(13, 4).half_db - 10 * std::log10(antennas) + 1.3;
    for (const double db : {0, 12, 30}) {
      const rig::AirConfig air{.phy = {.antennas = antennas, .combine_at_radio = combine}};
      EXPECT_LE(failures(air, {Kind::kSpur, db}, 4, 13, snr_db, 12), 1) << antennas << ", " << db;
    }
  }
}

TEST(Interference, AWeakSpurLeavesNoErrorFloorOnOnePrb) {
  const rig::AirConfig air{.phy = {}, .propagation = {Model::kTdlB100, 30, 200}};
  EXPECT_LE(failures(air, {Kind::kSpur, 3}, 1, 9, 40, 300), 9);
}

TEST(Interference, IsFoundOnFadingChannelsToo) {
  const rig::AirConfig air{.phy = {}, .propagation = {Model::kTdlC300, 100, 300, 500}};
  for (const Kind kind : {Kind::kJammer, Kind::kNeighbour, Kind::kSpur}) {
    const int blanked = failures(air, {kind, 0, true}, 25, 9, 17, 150);
    for (const double db : {0, 30})
      EXPECT_LE(failures(air, {kind, db}, 25, 9, 17.5, 150), blanked + 2) << name_of(kind) << ", " << db;
  }
}

TEST(Interference, DeadPortsDoNotSetTheLevelWhereTheRadioUnitCombines) {
  for (const int hiss : {0, 1}) {
    PhyLink link({.phy = {.antennas = 4, .combine_at_radio = true}});
    link.disturb = [&](const Pusch& /*pusch*/, std::span<nr::Iq> samples) {
      for (nr::Iq& sample : samples.subspan(samples.size() / 4))
        sample = {static_cast<std::int16_t>(sample.i & hiss), static_cast<std::int16_t>(-(sample.q & hiss))};
    };
    for (int block = 0; block < 10; ++block)
      EXPECT_TRUE(link.first_try_delivers(8, 20, waterfall(20, 8).half_db + 1)) << hiss;
  }
}

// Capacity rests on it.
TEST(Interference, IsSeldomSuspectedOnACleanFlatChannel) {
  PhyLink link;
  nr::PuschReceiver receiver({.antennas = 1});
  nr::AlignedVector<std::uint8_t> memory(nr::Equaliser::bytes(kMaxPrbs, 1));
  int flat = 0;
  constexpr int kBlocks = 2000;
  for (int block = 0; block < kBlocks; ++block) {
    const int prbs = 1 + block % 4 + (block % 5 == 0 ? block % 97 : 0);
    const int mcs = 5 + block % 23;
    link.start(prbs, mcs);
    link.send(waterfall(mcs, prbs).half_db + block % 7);
    const Reception& got = link.decoding().receptions[0];
    flat += receiver.estimate(got.pusch.pdu, CompressedGrid(got), memory.data()).is_flat;
  }
  RecordProperty("flat", flat);
  EXPECT_GE(flat, 0.95 * kBlocks);
}

TEST(SilentSymbol, ThePoolsOwnChainDeliversTheBlock) {
  for (const Config config :
       {Config{}, {.antennas = 2}, {.antennas = 4}, {.antennas = 4, .combine_at_radio = true}}) {
    PhyLink link({.phy = config});
    for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
      link.disturb = [=](const Pusch& pusch, std::span<nr::Iq> samples) {
        const std::size_t row = pusch.pdu.rb_size * nr::kSubcarriersPerPrb;
        for (std::size_t at = symbol * row; at < samples.size(); at += nr::kGridSymbols * row)
          std::ranges::fill(samples.subspan(at, row), nr::Iq{});
      };
      for (const auto& [prbs, mcs] : {std::pair{25, 13}, {3, 22}, {50, 2}}) {
        EXPECT_TRUE(link.first_try_delivers(prbs, mcs, waterfall(mcs, prbs).half_db + 5))
            << config.antennas << " antennas, symbol " << symbol << ", MCS " << mcs;
      }
    }
  }
}

}  // namespace
}  // namespace ranpool::phy
