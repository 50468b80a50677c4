#include "du/staged_du.h"
#include "support/open_bug.h"

namespace ranpool::du {
namespace {

bool passes(int transmissions, float snr_db) {
  constexpr std::array kVersions = {0, 2, 3, 1};
  StagedDu du;
  Status status = du.try_once(du.grant(), {.snr_db = snr_db});
  for (int again = 1; again < transmissions && status != Status::kOk; ++again)
    status = du.try_once(du.grant_again(kVersions.at(again % kVersions.size())), {.snr_db = snr_db});
  return status == Status::kOk;
}

TEST(Harq, EightTransmissionsNeedLessSignalThanFour) {
  float snr_db = 5;
  while (snr_db > -20 && passes(4, snr_db)) snr_db -= 0.5F;
  const test::OpenBug open_bug("H1151");
  // They have 3 dB more energy.
  EXPECT_TRUE(passes(8, snr_db - 1)) << snr_db;
}

// It needs 6 dB by Shannon's bound.
TEST(NeighbouringPilotSymbols, PassAStillChannelAsOneOfThemDoes) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.phy.antennas = 2;
  StagedDu du(deployment);
  const auto failures = [&](unsigned dmrs_symb_pos) {
    int count = 0;
    for (int block = 0; block < 60; ++block) {
      PuschPdu pdu = du.grant();
      pdu.rb_size = 2;
      pdu.tb_size = 80;
      pdu.dmrs_symb_pos = dmrs_symb_pos;
      count += du.try_once(pdu, {.snr_db = 10}) == Status::kOk ? 0 : 1;
    }
    return count;
  };
  EXPECT_EQ(failures(0b0100), 0);
  const test::OpenBug open_bug("T8409");
  EXPECT_EQ(failures(0b1100), 0);
}

}  // namespace
}  // namespace ranpool::du
