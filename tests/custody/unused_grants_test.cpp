// W8513: the noise of grants that nobody uses fills a site's memory, beside a block that waits for its next
// try.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

constexpr UserId kIdleUser = 0;

protocol::Settings with_little_memory() {
  protocol::Settings settings = fake::small_pool();
  settings.kept_bytes = 128 << 10;
  settings.phy.modelled = false;
  return settings;
}

class UnusedGrants : public WholePool {
 protected:
  UnusedGrants() : WholePool(with_little_memory()) {}
};

TEST_F(UnusedGrants, CostNoOtherBlockItsEarlierTransmission) {
  cell.on_air = [](const ru::PlannedBlock& block, fake::Block& /*bytes*/, double& snr_db) {
    snr_db = block.pusch.user == kIdleUser ? -60 : 5;
  };
  const Slot first = slot_at(stage.now()) + 4;
  cell.add(first, kUser, 0, 4, 27);
  cell.idle.emplace(kUser, 0);
  constexpr Seq kGrants = 60;
  for (Seq seq = 0; seq < kGrants; ++seq) {
    cell.add(first + 2 + 3 * static_cast<Slot>(seq), kIdleUser, seq, 20);
    cell.idle.emplace(kIdleUser, seq);
  }
  cell.begun[kIdleUser] = kGrants;
  cell.add(first + 180, kUser, 0, 4, 27).pusch.transmission = 1;
  stage.run_until(slot_start(first + 190));
  EXPECT_GT(stage.counter(kSite, Counter::unused_grants), 30) << "more than the memory holds";
  EXPECT_EQ(cell.ended.back().block.pusch.transmission, 1);
  EXPECT_THAT(stage.sent<protocol::KeptFrom>(), testing::IsEmpty());
}

}  // namespace
}  // namespace ranpool::custody
