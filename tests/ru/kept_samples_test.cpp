#include "ru/kept_samples.h"

#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::ru {
namespace {

using protocol::KeptAttempt;

constexpr RunId kRun = 7;

class Kept : public testing::Test {
 protected:
  Kept() { restart(); }

  void restart() {
    kept.reset();
    kept.emplace(context, memory.emplace(settings, cell.kept));
    memory->set_has_users();
  }
  void release(protocol::BlockId end) {
    kept->release(end, [](const KeptSamples::Block& /*block*/) { return false; });
  }
  bool keep(protocol::BlockId id, Slot slot, std::size_t bytes, std::uint8_t transmission = 0) {
    return kept->keep({kRun, id.user, id.seq}, {},
                      phy::make_pusch({settings.carrier_of(id.user)}, slot, id.user, {0, 1, 0, transmission}),
                      0, fake::random_bytes(slot, bytes));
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
  protocol::Settings settings = small_memory();
  fake::Host host;
  protocol::Context context{settings, NodeId::site(0), host, 1 << 20, 0};
  fake::Cell cell{settings};
  std::optional<KeptMemory> memory;
  std::optional<KeptSamples> kept;
};

TEST_F(Kept, AttemptsOfAnySizeOutliveARestartUntilTheyAreSafe) {
  const std::vector<std::size_t> sizes = {1, 959, 960, 961, 984, 1984, 1985, 190'000};
  for (Seq seq = sizes.size(); seq-- > 0;) ASSERT_TRUE(keep({1, seq}, 10 + seq, sizes[seq]));
  ASSERT_TRUE(keep({1, 3}, 30, sizes[3], 1));
  release({1, 2});
  restart();
  EXPECT_EQ(kept->first_from({1, 0})->id.seq, 2);
  EXPECT_EQ(slots({1, 2}, sizes[2]), std::vector<Slot>{12});
  EXPECT_EQ(slots({1, 3}, sizes[3]), (std::vector<Slot>{13, 30}));
  for (Seq seq = 4; seq < sizes.size(); ++seq) EXPECT_EQ(slots({1, seq}, sizes[seq]).size(), 1);
  release({1, sizes.size()});
  EXPECT_EQ(kept->fullness(), 0);
}

TEST_F(Kept, MemoryThatSmallBlocksHaveUsedServesALargeOne) {
  Seq count = 0;
  while (keep({0, count}, 1, 100)) ++count;
  EXPECT_GT(kept->fullness(), 1);
  release({0, count});
  restart();
  ASSERT_TRUE(keep({2, 0}, 7, 1'000'000));
  EXPECT_EQ(slots({2, 0}, 1'000'000), std::vector<Slot>{7});
}

TEST_F(Kept, ADecodedBlockReplacesItsSamplesForGood) {
  for (Slot slot = 0; slot < 3; ++slot)
    ASSERT_TRUE(kept->keep({kRun, 0, 0}, {}, phy::make_pusch({}, slot, 0, {0, 20, 9}), 9, fake::Block(9000)));
  const std::size_t bytes = kept->bytes_to_decode({kRun, 0, 0});
  ASSERT_EQ(bytes, phy::short_block_bytes(20, 9));
  kept->keep_decoded({kRun, 0, 0}, fake::random_bytes(2, bytes));
  for (Slot slot = 3; slot < 6; ++slot) {
    EXPECT_TRUE(keep({0, 0}, slot, 9000));
    kept->yield_samples(*kept->find({0, 0}));
    EXPECT_EQ(slots({0, 0}, bytes), std::vector<Slot>{2});
    EXPECT_EQ(kept->bytes_to_decode({kRun, 0, 0}), 0);
    restart();
  }
  release({0, 1});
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

TEST_F(Kept, AnotherRunsAttemptReplacesAllThatIsKeptOfTheBlock) {
  ASSERT_TRUE(kept->keep({kRun, 0, 0}, {}, phy::make_pusch({}, 1, 0, {0, 20, 9}), 9, fake::Block(9000)));
  kept->keep_decoded({kRun, 0, 0}, fake::Block(kept->bytes_to_decode({kRun, 0, 0})));
  ASSERT_TRUE(kept->keep({kRun + 1, 0, 0}, {kRun, true}, phy::make_pusch({}, 2, 0, {0, 1}), 9,
                         fake::random_bytes(2, 500)));
  restart();
  EXPECT_EQ(kept->find_copy({kRun, 0, 0}), nullptr);
  EXPECT_EQ(kept->find_copy({kRun + 1, 0, 0})->origin, (protocol::Origin{kRun, true}));
  EXPECT_EQ(slots({0, 0}, 500), std::vector<Slot>{2});
}

TEST_F(Kept, APlacesOriginChangesOnlyWithItsGeneration) {
  memory->set_origin(3, 0, 2, 11);
  // It crashed before the MAC had gone on.
  restart();
  EXPECT_EQ(memory->origin(3, 0), 0);
  memory->set_origin(3, 0, 1, 12);
  memory->set_origin(3, 1, 5, 13);
  restart();
  EXPECT_EQ(memory->origin(3, 1), 12);
  EXPECT_EQ(memory->origin(3, 5), 13);
}

TEST_F(Kept, OpensUnderOtherCarriersAndAntennasAndFollowsThemOnceItIsEmpty) {
  const std::size_t pages = memory->links().size();
  const fake::Block roll{5};
  ASSERT_TRUE(keep({1, 4}, 9, 30'000));
  memory->set_origin(1, 0, 0, kRun);
  memory->save_roll(roll);
  settings.prbs = 51;
  ASSERT_TRUE(KeptMemory::describes_itself(settings, cell.kept));
  restart();
  EXPECT_EQ(slots({1, 4}, 30'000), std::vector<Slot>{9});
  release({1, 5});
  restart();
  EXPECT_LT(memory->links().size(), pages);
  EXPECT_EQ(memory->origin(1, 0), kRun);
  EXPECT_TRUE(std::ranges::equal(memory->roll(), roll));
  ++settings.users_per_carrier;
  EXPECT_FALSE(KeptMemory::describes_itself(settings, cell.kept));
}

TEST_F(Kept, OpensWhatEarlierReleasesKeptAsOfRunZero) {
  kept.reset();
  std::ranges::fill(cell.kept, 0);
  const std::size_t pages = (KeptMemory::released_bytes(settings) - 64) / (8 + 1024);
  const fake::Block samples = fake::random_bytes(9, phy::sample_bytes(settings.phy.antennas, 3, 9));
  ASSERT_GT(samples.size(), 1024 - 40);
  // Joined, and two pages touched. Their links. A label of 40 bytes with garbage in its padding.
  const std::array<std::uint32_t, 2> header = {1, 2};
  const std::array<std::uint32_t, 4> links = {1, 1, UINT32_MAX, 0};
  const std::array<std::uint64_t, 5> label = {1, 4, 9, 0xEE09'000A'0003'0000, samples.size()};
  std::memcpy(cell.kept.data(), header.data(), sizeof header);
  std::memcpy(&cell.kept[64], links.data(), sizeof links);
  std::memcpy(&cell.kept[64 + 8 * pages], label.data(), sizeof label);
  std::ranges::copy(samples, &cell.kept[64 + 8 * pages + sizeof label]);
  restart();
  EXPECT_TRUE(memory->roll().empty());
  EXPECT_EQ(memory->origin(1, 0), 0);
  EXPECT_EQ(slots({1, 4}, samples.size()), std::vector<Slot>{9});
  const KeptSamples::Block* block = kept->find_copy({0, 1, 4});
  ASSERT_NE(block, nullptr);
  EXPECT_EQ(block->origin, protocol::Origin{});
  fake::Block record(kept->record_bytes(*block));
  kept->write_record(*block, record.data());
  KeptAttempt attempt;
  ASSERT_TRUE(WireReader(record).get(attempt));
  EXPECT_EQ(attempt.antennas(), settings.phy.antennas);

  memory->set_origin(1, 0, 1, kRun);
  release({1, 5});
  restart();
  EXPECT_EQ(memory->origin(1, 1), kRun);
}

}  // namespace
}  // namespace ranpool::ru
