#include <gtest/gtest.h>

#include <numbers>

#include "phy/link_curve.h"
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
  ofdm.modulate(waveform);

  constexpr int kStart = 352 + 4096;  // of symbol 1
  constexpr int kCycles = 100 * 12 + 5 - 273 * 6;
  for (int at = 0; at < std::ssize(waveform); ++at) {
    const bool inside = at >= kStart && at < kStart + 288 + 4096;
    const auto expected =
        std::polar(inside ? 1.0 : 0.0, 2 * std::numbers::pi * kCycles * (at - kStart - 288) / 4096);
    ASSERT_LT(std::abs(std::complex<double>(waveform[at]) - expected), 1e-4) << at;
  }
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
    for (const auto [first, prbs, mcs] :
         {std::array{0, 1, 3}, {1, 20, 27}, {23, 7, 8}, {30, config.prbs - 30, 15}}) {
      link.start(prbs, mcs);
      const int qm = phy::shape(prbs, mcs).qm;
      const std::size_t size = phy::downlink_bytes(prbs, qm);
      const auto symbols = std::span(buffers.emplace_back(size + phy::kReadPadding)).first(size);
      link.phy().encode(link.allocation(), link.block(), symbols);
      sections.push_back({first, prbs, qm, symbols});
      expected = history::add_to_slot_digest(expected, first, prbs, symbols);
    }
    link.radio().transmit(0, 0, sections);
    EXPECT_EQ(link.aired(), expected);
    buffers[1][0] ^= 1;
    link.radio().transmit(0, 1, sections);
    EXPECT_NE(link.aired(), expected);
  }
}

}  // namespace
}  // namespace ranpool::rig
