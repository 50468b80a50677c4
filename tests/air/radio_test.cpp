#include <gtest/gtest.h>

#include <numbers>

#include "phy/link_curve.h"
#include "phy/pdsch_digest.h"
#include "ru/signal/ofdm.h"
#include "support/phy_link.h"

namespace ranpool::rig {
namespace {

TEST(Ofdm, ASubcarrierIsAToneWithACyclicPrefix) {
  ru::Ofdm ofdm(273);
  ASSERT_EQ(ofdm.slot_samples(), 61440);
  ofdm.clear_grid();
  ofdm.grid(100)[ofdm.stride() + 5] = 64;
  std::vector<nr::Complex> waveform(ofdm.slot_samples());
  ofdm.modulate(waveform, 1);

  constexpr int kStart = 352 + 4096;  // of symbol 1
  constexpr int kCycles = 100 * 12 + 5 - 273 * 6;
  for (int at = 0; at < std::ssize(waveform); ++at) {
    const bool inside = at >= kStart && at < kStart + 288 + 4096;
    const auto expected =
        std::polar(inside ? 1.0 : 0.0, 2 * std::numbers::pi * kCycles * (at - kStart - 288) / 4096);
    ASSERT_LT(std::abs(std::complex<double>(waveform[at]) - expected), 1e-4) << at;
  }
}

TEST(Ofdm, At15KilohertzEachHalfOfASlotBeginsWithALongerPrefix) {
  ru::Ofdm ofdm(106);
  ASSERT_EQ(ofdm.slot_samples(), 30720);
  ofdm.clear_grid();
  ofdm.grid(0)[7 * ofdm.stride()] = 64;
  std::vector<nr::Complex> waveform(ofdm.slot_samples());
  ofdm.modulate(waveform, 0);
  for (int at = 0; at < std::ssize(waveform); ++at)
    ASSERT_EQ(std::abs(waveform[at]) > 1, at >= 15360 && at < 15360 + 160 + 2048) << at;
}

TEST(WaveformRadio, HasTheSameLinkCurve) {
  PhyLink link({.phy = {}, .time_samples = true});
  for (const int mcs : {1, 12, 27}) {
    const double edge_db = phy::waterfall(mcs, 32).half_db;
    for (int block = 0; block < 5; ++block) {
      EXPECT_TRUE(link.first_try_delivers(32, mcs, edge_db + 1)) << mcs;
      EXPECT_FALSE(link.first_try_delivers(32, mcs, edge_db - 0.7)) << mcs;
    }
  }
}

TEST(Downlink, WhatIsHeardOnTheAirIsWhatWasEncoded) {
  for (const AirConfig& config :
       {AirConfig{}, AirConfig{.phy = {}, .time_samples = true},
        AirConfig{.phy = {}, .prbs = 51, .time_samples = true}, AirConfig{.phy = {.modelled = true}}}) {
    PhyLink link(config);
    std::vector<std::vector<std::uint8_t>> buffers;
    std::vector<ru::DownlinkSection> sections;
    std::uint64_t expected = 0;
    phy::SecondEncoder encoder(config.phy);
    const auto rest = static_cast<std::uint16_t>(config.prbs - 30);
    for (const phy::ShortPdsch form :
         {phy::ShortPdsch{0, 0, 1, 3}, {1, 1, 20, 27, 4}, {2, 23, 7, 8, 2}, {3, 30, rest, 15}}) {
      auto& [pdsch, bits] = sections.emplace_back();
      phy::expand(form, 0, 1, 0, pdsch);
      std::vector<std::uint8_t> block(pdsch.pdu.tb_size);
      history::fill_payload(form.user, block);
      const Bytes encoded = encoder.encode(pdsch.pdu, block);
      bits = buffers.emplace_back(encoded.begin(), encoded.end());
      expected = history::add_to_slot_digest(expected, form.first_prb, form.prbs, phy::digest(pdsch, bits));
    }
    ASSERT_TRUE(link.radio().prepare(sections));
    link.radio().transmit(0, 0, sections);
    EXPECT_EQ(link.aired(), expected);
    buffers[1][0] ^= 1;
    ASSERT_TRUE(link.radio().prepare(sections));
    link.radio().transmit(0, 1, sections);
    EXPECT_NE(link.aired(), expected);
  }
}

}  // namespace
}  // namespace ranpool::rig
