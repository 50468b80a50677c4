// The receiver on channels that fade and turn, and with several antennas.

#include <cmath>

#include "phy/link_curve.h"
#include "rig/air/link_model.h"
#include "support/every_target.h"
#include "support/fading_points.h"

namespace ranpool::phy {
namespace {

using Model = rig::Propagation::Model;

int failures(PhyLink& link, int prbs, int mcs, double snr_db, int blocks) {
  int failed = 0;
  for (int block = 0; block < blocks; ++block) failed += !link.first_try_delivers(prbs, mcs, snr_db);
  return failed;
}

/// Three standard deviations above the mean.
double most_failures(double share, int blocks) {
  return share * blocks + 3 * std::sqrt(share * (1 - share) * blocks);
}

TEST(Conformance, EveryRowWithTwoLayersPasses) {
  for (const ConformanceRow& row : kTwoLayerRows) {
    PhyLink link({.phy = {.antennas = row.antennas}, .propagation = row.propagation});
    link.layers = 2;
    EXPECT_GE(throughput(link, row, 40), 0.7) << row.mcs << ", " << row.antennas;
  }
}

TEST(Conformance, EveryRowOfTheStandardsTablePasses) {
  for (const ConformanceRow& row : kConformanceRows) {
    for (const bool combine : {false, true}) {
      PhyLink link(
          {.phy = {.antennas = row.antennas, .combine_at_radio = combine}, .propagation = row.propagation});
      // 40 blocks leave a standard deviation of 0.05. Every row's limit is above the standard's 0.7.
      EXPECT_GE(throughput(link, row, 40), row.peer_throughput - 0.12)
          << row.mcs << ", " << row.antennas << ", " << combine;
    }
  }
}

TEST(FadingCurve, IsCloseToTheReferenceAndHasNoHigherFloor) {
  const std::vector<FadingPoint> points = fading_points();
  ASSERT_EQ(points.size(), 116);
  std::uint64_t seed = 0;
  for (const FadingPoint& point : points) {
    PhyLink link({.phy = {}, .seed = ++seed, .propagation = point.propagation});
    const int blocks = 12 + 600 / point.prbs;
    // The reference's fading points are themselves uncertain by half a decibel.
    const double margin_db = point.propagation.model == Model::kFlat ? 0.3 : 0.8;
    if (point.snr_db) {
      EXPECT_LE(failures(link, point.prbs, point.mcs, *point.snr_db + margin_db, blocks),
                most_failures(0.1, blocks))
          << point.name;
    }
    EXPECT_LE(failures(link, point.prbs, point.mcs, 50, blocks / 2),
              1 + most_failures(std::min(point.errors_at_50_db, 0.01), blocks / 2))
        << point.name;
  }
}

RANPOOL_EVERY_TARGET_SUITE(Tracker);

/// Antennas, whether the radio unit equalises, and layers.
std::vector<std::tuple<int, bool, int>> receivers() {
  std::vector<std::tuple<int, bool, int>> all;
  for (const auto [antennas, layers] : rig::LinkModel::kReceivers) {
    for (const bool equalises : {false, true}) all.emplace_back(antennas, equalises, layers);
  }
  return all;
}

TEST_P(Tracker, DecodesEveryWidthOfAllocationWithOffsetsAndDoppler) {
  for (const auto& [antennas, combine, layers] : receivers()) {
    PhyLink link({.phy = {.antennas = antennas, .combine_at_radio = combine},
                  .propagation = {Model::kTdlC300, 100, -900, 1500}});
    link.layers = layers;
    for (const int prbs : {1, 2, 3, 4, 5, 6, 7, 9, 13, 16, 17, 37, 273}) {
      const int mcs = (prbs * 7 + antennas) % (25 / layers);
      EXPECT_TRUE(link.first_try_delivers(prbs, mcs, 55)) << antennas << ", " << combine << ", " << prbs;
    }
  }
}

TEST_P(Tracker, GainsThreeDecibelsForTwiceTheAntennas) {
  for (const auto& [antennas, combine, layers] : receivers()) {
    PhyLink link({.phy = {.antennas = antennas, .combine_at_radio = combine},
                  .propagation = {Model::kFlat, 0, 350, -500}});
    link.layers = layers;
    for (const int mcs : {3, 8, 15, 26}) {
      const double edge_db = waterfall(mcs, 20).half_db - 10 * std::log10(antennas / layers);
      EXPECT_EQ(failures(link, 20, mcs, edge_db + 0.9, 4), 0) << antennas << ", " << combine << ", " << mcs;
      EXPECT_EQ(failures(link, 20, mcs, edge_db - 0.9, 2), 2) << antennas << ", " << combine << ", " << mcs;
    }
  }
}

TEST(Antennas, OneThatIsDeadOrJammedCostsOnlyItsOwnShare) {
  PhyLink link({.phy = {.antennas = 4}});
  const double snr_db = waterfall(14, 12).half_db - 10 * std::log10(3) + 1;
  for (int trial = 0; trial < 16; ++trial) {
    link.start(12, 14);
    const MutableBytes samples = link.send(snr_db, 9);
    const MutableBytes broken = samples.subspan(trial % 4 * samples.size() / 4, samples.size() / 4);
    history::fill_payload(trial, broken);
    for (std::size_t at = 0; at < broken.size(); at += bfp_prb_bytes(9)) broken[at] = 7;
    if (trial >= 8) std::ranges::fill(broken, 0);
    EXPECT_TRUE(link.delivers()) << trial;
  }
}

TEST(Antennas, WeakAttemptsAddUpAcrossThem) {
  PhyLink link({.phy = {.antennas = 4}, .propagation = {Model::kFlat, 0, 200}});
  link.start(30, 3);
  const double snr_db = waterfall(3, 30).half_db - 6 - 4;
  link.send(snr_db);
  EXPECT_FALSE(link.decode());
  for (int attempt = 1; attempt < kMaxTransmissions; ++attempt) link.send(snr_db);
  EXPECT_TRUE(link.delivers());
}

TEST(Antennas, GarbageAndSilenceAreSafeAndFail) {
  for (const int antennas : {2, 4}) {
    PhyLink link({.phy = {.antennas = antennas}});
    for (int trial = 0; trial < 100; ++trial) {
      link.start(trial == 0 ? kMaxPrbs : 1 + trial % 23, trial % (kMaxMcs + 1));
      const MutableBytes samples = link.send(30, 2 + link.random()() % 15);
      history::fill_payload(link.random()(), samples);
      if (trial % 5 == 0) std::ranges::fill(samples, trial % 10 == 0 ? 0 : samples[0]);
      EXPECT_FALSE(link.decode());
    }
  }
}

TEST(Antennas, EachHasItsOwnWaveform) {
  for (const bool combine : {false, true}) {
    PhyLink link({.phy = {.antennas = 4, .combine_at_radio = combine},
                  .time_samples = true,
                  .propagation = {Model::kFlat, 0, 200}});
    const double edge_db = waterfall(12, 32).half_db - 6;
    EXPECT_TRUE(link.first_try_delivers(32, 12, edge_db + 1));
    EXPECT_FALSE(link.first_try_delivers(32, 12, edge_db - 1));
  }
}

}  // namespace
}  // namespace ranpool::phy
