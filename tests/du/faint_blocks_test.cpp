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

}  // namespace
}  // namespace ranpool::du
