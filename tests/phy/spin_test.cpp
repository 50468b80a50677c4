// Frequency offsets that only three or four pilot symbols can tell.

#include <gtest/gtest.h>

#include "support/phy_link.h"

namespace ranpool::phy {
namespace {

struct Train {
  nr::SymbolMask pilots;
  double offset_hz;
  int prbs = 24;
  int mcs = 4;
  int layers = 1;
  int subcarrier_spacing = 1;
};

int failures(const Train& train, bool combine, double snr_db, int blocks) {
  PhyLink link({.phy = {.antennas = 2, .combine_at_radio = combine}});
  link.subcarrier_spacing = train.subcarrier_spacing;
  double hz = train.offset_hz;
  link.disturb = [&](const Pusch& pusch, std::span<nr::Iq> samples) {
    const double step = 2 * std::numbers::pi * hz * 1e-3 / (nr::kGridSymbols << train.subcarrier_spacing);
    for (std::size_t at = 0; at < samples.size(); ++at) {
      const auto symbol = static_cast<double>(at / pusch.pdu.subcarriers() % nr::kGridSymbols);
      const auto value = std::complex<double>(samples[at].i, samples[at].q) * std::polar(1.0, step * symbol);
      samples[at] = {static_cast<std::int16_t>(value.real()), static_cast<std::int16_t>(value.imag())};
    }
  };
  nr::PuschPdu pdu = make_pusch({}, 0, 0, {0, train.prbs, train.mcs, 0, train.layers}).pdu;
  pdu.subcarrier_spacing = train.subcarrier_spacing;
  pdu.dmrs_symb_pos = train.pilots;
  int failed = 0;
  for (int block = 0; block < blocks; ++block, hz = -hz) {
    link.start(pdu);
    link.send(pdu, snr_db);
    failed += link.delivers() ? 0 : 1;
  }
  return failed;
}

constexpr nr::SymbolMask kThree = 1U << 2 | 1U << 7 | 1U << 11;
constexpr nr::SymbolMask kFour = 1U << 2 | 1U << 5 | 1U << 8 | 1U << 11;

TEST(FastTrain, PassesAtEverySpeedThatItsPilotsCanTell) {
  for (const Train& train : {Train{kThree, 2334},
                             {kThree, 2900, 2},
                             {kThree, 900, 24, 19},
                             {kThree, 2334, 70, 11, 2},
                             {kThree, 1340, 24, 11, 1, 0},
                             {1U << 0 | 1U << 5 | 1U << 10, 2600},
                             {kFour, 3334},
                             {kFour, 1740, 24, 11, 1, 0},
                             {kDoubleSymbols, 3334}}) {
    for (const bool combine : {false, true})
      EXPECT_EQ(failures(train, combine, 30, 6), 0) << train.pilots << " at " << train.offset_hz << " Hz";
  }
}

TEST(FastTrain, NeedsNoMoreSignalThanOneThatStands) {
  constexpr int kBlocks = 40;
  double snr_db = 5;
  while (failures({kThree, 0}, false, snr_db, kBlocks) < kBlocks / 10) snr_db -= 0.5;
  EXPECT_LE(failures({kThree, 2334}, false, snr_db + 0.5, kBlocks), kBlocks / 10) << snr_db;
}

TEST(FastTrain, AFastFadeIsNotTakenForOne) {
  PhyLink link({.phy = {.antennas = 2}, .propagation = {rig::Propagation::Model::kTdlB100, 1200}});
  nr::PuschPdu pdu = make_pusch({}, 0, 0, {0, 8, 4}).pdu;
  pdu.dmrs_symb_pos = kThree;
  int failed = 0;
  for (int block = 0; block < 400; ++block) {
    link.start(pdu);
    link.send(pdu, 8);
    failed += link.delivers() ? 0 : 1;
  }
  EXPECT_LE(failed, 40);
}

}  // namespace
}  // namespace ranpool::phy
