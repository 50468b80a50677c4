#include "ru/kept_samples.h"

#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::ru {
namespace {

using protocol::KeptAttempt;

class Kept : public testing::Test {
 protected:
  Kept() { restart(); }

  void restart() { kept.emplace(context, cell.kept); }
  bool keep(protocol::BlockId id, Slot slot, std::size_t bytes, std::uint8_t transmission = 0) {
    return kept->keep(id, {.slot = slot, .transmission = transmission}, fake::random_bytes(slot, bytes));
  }
  /// The slots of the block's record, whose samples are checked on the way.
  std::vector<Slot> slots(protocol::BlockId id, std::size_t bytes) {
    const KeptSamples::Block* block = kept->find(id);
    if (block == nullptr) return {};
    fake::Block record(kept->record_bytes(*block));
    kept->write_record(*block, record.data());
    std::vector<Slot> all;
    WireReader reader(record);
    Bytes samples;
    for (KeptAttempt attempt; reader.get(attempt) && reader.get_bytes(bytes, samples);) {
      EXPECT_TRUE(std::ranges::equal(samples, fake::random_bytes(attempt.slot, bytes)));
      all.push_back(attempt.slot);
    }
    return all;
  }

  static protocol::Settings small_memory() {
    protocol::Settings settings = fake::small_pool();
    settings.kept_bytes = 1 << 19;
    return settings;
  }
  const protocol::Settings settings = small_memory();
  fake::Host host;
  protocol::Context context{settings, NodeId::site(0), host, 1 << 20, 0};
  fake::Cell cell{settings};
  std::optional<KeptSamples> kept;
};

TEST_F(Kept, AttemptsOfAnySizeOutliveARestartUntilTheyAreSafe) {
  const std::vector<std::size_t> sizes = {1, 975, 976, 977, 984, 2000, 2001, 190'000};
  for (Seq seq = sizes.size(); seq-- > 0;) ASSERT_TRUE(keep({1, seq}, 10 + seq, sizes[seq]));
  ASSERT_TRUE(keep({1, 3}, 30, sizes[3], 1));
  kept->release({1, 2});
  restart();
  EXPECT_EQ(kept->first_from({1, 0})->id.seq, 2);
  EXPECT_EQ(slots({1, 2}, sizes[2]), std::vector<Slot>{12});
  EXPECT_EQ(slots({1, 3}, sizes[3]), (std::vector<Slot>{13, 30}));
  for (Seq seq = 4; seq < sizes.size(); ++seq) EXPECT_EQ(slots({1, seq}, sizes[seq]).size(), 1);
  kept->release({1, sizes.size()});
  EXPECT_EQ(kept->fullness(), 0);
}

TEST_F(Kept, MemoryThatSmallBlocksHaveUsedServesALargeOne) {
  Seq count = 0;
  while (keep({0, count}, 1, 100)) ++count;
  EXPECT_GT(kept->fullness(), 1);
  kept->release({0, count});
  restart();
  ASSERT_TRUE(keep({2, 0}, 7, 1'000'000));
  EXPECT_EQ(slots({2, 0}, 1'000'000), std::vector<Slot>{7});
}

TEST_F(Kept, ADecodedBlockReplacesItsSamplesForGood) {
  for (Slot slot = 0; slot < 3; ++slot)
    ASSERT_TRUE(kept->keep({0, 0}, {.slot = slot, .prbs = 20, .mcs = 9}, fake::Block(9000)));
  const std::size_t bytes = kept->bytes_to_decode({0, 0});
  ASSERT_EQ(bytes, phy::shape(20, 9).bytes);
  kept->keep_decoded({0, 0}, fake::random_bytes(2, bytes));
  for (Slot slot = 3; slot < 6; ++slot) {
    EXPECT_TRUE(keep({0, 0}, slot, 9000));
    kept->start_afresh(*kept->find({0, 0}));
    EXPECT_EQ(slots({0, 0}, bytes), std::vector<Slot>{2});
    EXPECT_EQ(kept->bytes_to_decode({0, 0}), 0);
    restart();
  }
  kept->release({0, 1});
  EXPECT_EQ(kept->fullness(), 0);
}

TEST_F(Kept, ABlockSentWithoutEndLosesNoAttemptUntilItStartsAfresh) {
  Slot slot = 0;
  while (keep({0, 0}, slot, 5000)) ++slot;
  EXPECT_EQ(slots({0, 0}, 5000).size(), KeptAttempt::kMostPerBlock);
  EXPECT_EQ(kept->first_slot(*kept->find({0, 0})), 0);
  kept->start_afresh(*kept->find({0, 0}));
  EXPECT_EQ(kept->later_fullness(), 0);
  restart();
  EXPECT_EQ(host.counters().get(node::Counter::kept_bytes), 1024);
  EXPECT_EQ(kept->first_slot(*kept->find({0, 0})), std::nullopt);
  ASSERT_TRUE(keep({0, 0}, 100, 5000));
  EXPECT_EQ(slots({0, 0}, 5000), std::vector<Slot>{100});
}

}  // namespace
}  // namespace ranpool::ru
