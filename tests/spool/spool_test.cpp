#include "spool/spool.h"

#include <gtest/gtest.h>

#include "history/digest.h"
#include "node/air_clock.h"
#include "rig/sim/agenda.h"
#include "rig/sim/modelled_disk.h"
#include "support/fake_host.h"

namespace ranpool::spool {
namespace {

using node::Counter;

constexpr std::size_t kLimit = std::size_t{1} << 20;

/// One server's held blocks and spool, through its lives, on a modelled disk.
struct Holder {
  struct Held : Entry {
    std::vector<std::uint8_t> memory;
  };

  explicit Holder(const rig::DiskFaults& faults = {}, std::uint64_t seed = 1,
                  protocol::AckAfter acks = protocol::AckAfter::kMemory)
      : disk([this] { return now(); }, faults, seed, acks == protocol::AckAfter::kDisk) {
    settings.ack_after = acks;
    settings.spool.bytes = kLimit;
    host.its_disk = &disk;
    restart();
  }

  Nanos now() const { return agenda.now(); }
  std::int64_t counter(Counter which) { return host.counters().get(which); }
  std::size_t on_disk() {
    std::size_t sum = 0;
    for (const auto& [number, size] : disk.files()) sum += size;
    return sum;
  }

  /// Its slot has just ended.
  void hold(Seq seq, std::size_t size = 1000) {
    spool->track(*keep({{1, 0, seq}, {slot_at(now()) - 1, 0, 0}}, payload(seq, size)));
  }
  void confirm(Seq seq) {
    held_bytes -= held.at(seq).bytes.size() + Format::kRecordOverheadBytes;
    spool->forget(held.at(seq));
    held.erase(seq);
  }
  void run(Nanos span) {
    for (const Nanos end = now() + span; now() < end;) {
      agenda.run_until(context->now = now() + micros(100));
      spool->on_time(held_bytes);
    }
  }
  void restart() {
    held.clear();
    held_bytes = 0;
    spool.reset();
    host_spool.reset();
    disk.lose_power();
    context.emplace(settings, NodeId::server(0), host, 16 * kLimit, 0).now = now();
    spool.emplace(*context, host_spool.emplace(settings, context->self, host))
        .restore([&](const protocol::Copy& copy, Bytes bytes) {
          EXPECT_TRUE(std::ranges::equal(bytes, payload(copy.block.seq, bytes.size())));
          return keep(copy, bytes);
        });
  }

  static std::vector<std::uint8_t> payload(Seq seq, std::size_t size) {
    std::vector<std::uint8_t> bytes(size);
    history::fill_payload(seq, bytes);
    return bytes;
  }
  Entry* keep(const protocol::Copy& copy, Bytes bytes) {
    const auto [place, is_new] = held.try_emplace(copy.block.seq);
    Held& entry = place->second;
    if (is_new) held_bytes += bytes.size() + Format::kRecordOverheadBytes;
    entry.id = copy.block;
    entry.attempt = copy.attempt;
    entry.memory.assign(bytes.begin(), bytes.end());
    entry.bytes = entry.memory;
    return &entry;
  }

  protocol::Settings settings = fake::small_pool();
  rig::sim::Agenda agenda{0};
  rig::sim::ModelledDisk disk;
  fake::Host host;
  std::optional<protocol::Context> context;
  std::optional<HostSpool> host_spool;
  std::optional<Spool> spool;
  std::map<Seq, Held> held;
  std::size_t held_bytes = 0;
};

TEST(Spool, LeavesTheDiskAloneWhileBlocksAreConfirmedInTime) {
  Holder holder;
  for (Seq seq = 0; seq < 5; ++seq) {
    holder.hold(seq);
    holder.run(millis(19));
    holder.confirm(seq);
  }
  holder.run(millis(100));
  EXPECT_EQ(holder.counter(Counter::spooled_blocks), 0);
  EXPECT_TRUE(holder.disk.files().empty());
}

TEST(Spool, KeepsAnUnconfirmedBlockAndGivesItsSpaceBack) {
  Holder holder;
  holder.hold(7);
  holder.run(millis(22));
  for (int life = 0; life < 2; ++life) {
    holder.restart();
    ASSERT_TRUE(holder.held.contains(7));
    holder.run(millis(100));
  }
  EXPECT_EQ(holder.counter(Counter::spool_writes), 1);
  holder.confirm(7);
  holder.run(millis(5));
  EXPECT_TRUE(holder.disk.files().empty());
}

// W8512
TEST(Spool, IsNotBehindForAPauseOfItsServer) {
  Holder holder;
  holder.hold(1);
  holder.run(millis(1));
  holder.agenda.run_until(holder.now() + millis(600));
  holder.run(micros(100));
  holder.confirm(1);
  holder.run(millis(30));
  EXPECT_LT(holder.counter(Counter::spool_overdue_ns), millis(30));
}

TEST(Spool, WhenFullKeepsTheOldestAndSaysSoAndCatchesUpOnceThereIsRoom) {
  Holder holder;
  for (Seq seq = 0; seq < 150; ++seq) holder.hold(seq, 10'000);
  holder.run(millis(400));
  EXPECT_LE(holder.on_disk(), kLimit);
  EXPECT_GT(holder.on_disk(), kLimit * 3 / 4);
  EXPECT_GT(holder.counter(Counter::spool_lag_ns), millis(370));
  EXPECT_NEAR(holder.counter(Counter::spool_overdue_ns), millis(350), millis(1));

  for (Seq seq = 0; seq < 100; ++seq) holder.confirm(seq);
  holder.run(millis(200));
  EXPECT_EQ(holder.counter(Counter::spool_lag_ns), 0);
  holder.restart();
  for (Seq seq = 100; seq < 150; ++seq) EXPECT_TRUE(holder.held.contains(seq)) << seq;
}

TEST(Spool, LeavesAnotherConfigurationsFilesAloneAndCanGoBackToThem) {
  Holder holder;
  holder.hold(1);
  holder.run(millis(30));
  ++holder.settings.users_per_carrier;
  holder.restart();
  EXPECT_TRUE(holder.held.empty());
  EXPECT_EQ(holder.counter(Counter::spool_foreign_files), 1);
  EXPECT_TRUE(holder.spool->is_unread());
  holder.hold(2);
  holder.run(millis(30));
  --holder.settings.users_per_carrier;
  holder.restart();
  EXPECT_TRUE(holder.held.contains(1));
  EXPECT_FALSE(holder.held.contains(2));
}

TEST(Spool, KeepsWhatItReadBeforeAnErrorAndDoesNotTakeTheRestForNothing) {
  Holder holder;
  for (const Seq seq : {1, 2}) {
    holder.hold(seq);
    holder.run(millis(30));
  }
  holder.disk.spoil(0, kPageBytes);
  holder.restart();
  EXPECT_TRUE(holder.held.contains(1));
  EXPECT_FALSE(holder.held.contains(2));
  EXPECT_TRUE(holder.spool->is_unread());
  holder.run(millis(30));

  holder.disk.spoil(0, 0);
  holder.restart();
  EXPECT_TRUE(holder.held.contains(1));
  holder.confirm(1);
  holder.run(millis(30));
  holder.restart();
  EXPECT_TRUE(holder.held.contains(2));
  EXPECT_FALSE(holder.spool->is_unread());
}

TEST(Spool, ThatIsOffStillGivesBackWhatItHasAndWritesNothing) {
  Holder holder;
  holder.hold(1);
  holder.run(millis(30));
  holder.settings.spool.bytes = 0;
  holder.restart();
  ASSERT_TRUE(holder.held.contains(1));
  holder.hold(2);
  holder.confirm(1);
  holder.run(millis(100));
  EXPECT_TRUE(holder.disk.files().empty());
  EXPECT_EQ(holder.counter(Counter::spool_overdue_ns), 0);
}

TEST(Spool, GoesOnWritingAfterAnyNumberOfErrors) {
  constexpr Seq kBlocks = 1000;
  Holder holder({.errors = 0.4});
  holder.settings.spool.bytes = 64 * kLimit;
  holder.restart();
  for (Seq seq = 0; seq < kBlocks; ++seq) {
    holder.hold(seq, 100);
    holder.run(millis(10));
  }
  holder.run(millis(2000));
  EXPECT_GT(holder.counter(Counter::spool_errors), 300);
  EXPECT_LT(holder.disk.files().size(), 140);
  holder.restart();
  EXPECT_EQ(holder.held.size(), kBlocks);
}

TEST(Spool, IsNotOverdueForLearningTheTime) {
  Holder holder;
  const Nanos unset = holder.context->now = node::AirClock().at(0);
  holder.spool->track(*holder.keep({{0, 1}, {slot_at(unset) - 100, 0, 0}}, Holder::payload(1, 100)));
  holder.spool->on_time(holder.held_bytes);
  holder.run(millis(100));
  EXPECT_EQ(holder.counter(Counter::spool_writes), 1);
  EXPECT_EQ(holder.counter(Counter::spool_overdue_ns), 0);
}

class RandomLives : public testing::TestWithParam<double> {};

// Many times the limit passes through, and a few blocks are never confirmed, so files must be
// rewritten to make room. Whenever the spool says that it has kept its bound, a power cut must agree.
TEST_P(RandomLives, KeepWhatTheBoundPromisesWithinTheLimit) {
  Holder holder({.delay = millis(1), .errors = GetParam()});
  const protocol::Settings::Spool& spool = holder.settings.spool;
  Random random(5);
  std::map<Seq, Nanos> unconfirmed;
  Seq seq = 0;
  for (int life = 0; life < 100; ++life) {
    for (const Nanos end = holder.now() + micros(static_cast<int>(random() % 200'000)); holder.now() < end;) {
      holder.hold(seq, 9 + random() % 2000);
      unconfirmed[seq++] = holder.now();
      holder.run(micros(200));
      std::erase_if(unconfirmed, [&](const auto& block) {
        const bool goes = block.first % 400 != 0 && holder.now() > block.second + millis(40);
        if (goes) holder.confirm(block.first);
        return goes;
      });
      ASSERT_LE(holder.on_disk(), kLimit);
    }
    const Nanos synced = holder.now() - spool.after - holder.counter(Counter::spool_lag_ns) - kSlotTime;
    holder.restart();
    std::erase_if(unconfirmed, [&](const auto& block) {
      EXPECT_TRUE(holder.held.contains(block.first) || block.second >= synced) << block.first;
      return !holder.held.contains(block.first);
    });
    for (const auto& [restored, entry] : holder.held) unconfirmed.try_emplace(restored, kLongAgo);
  }
  EXPECT_GT(holder.counter(Counter::spool_torn_files), 10);
  EXPECT_GT(holder.counter(Counter::spooled_blocks) * 1000, 20 * kLimit);
  EXPECT_EQ(holder.counter(Counter::spool_errors) > 0, GetParam() > 0);
  if (GetParam() == 0) {
    EXPECT_EQ(holder.counter(Counter::spool_overdue_ns), 0);
  }
}

// The same where files are overwritten, and an ACK rests on each block that the spool calls synced.
TEST_P(RandomLives, KeepEveryBlockThatAnAckMayRestOn) {
  Holder holder({.errors = GetParam() / 10, .sync = micros(150)}, 1, protocol::AckAfter::kDisk);
  Random random(6);
  Seq seq = 0;
  int vouched = 0;
  for (int life = 0; life < 300; ++life) {
    for (int left = static_cast<int>(random() % 300); left > 0; --left) {
      holder.hold(seq++, 9 + random() % 2000);
      holder.run(micros(100));
      std::vector<Seq> old;
      for (const auto& [held, entry] : holder.held) {
        if (held % 400 != 0 && held + 20 < seq) old.push_back(held);
      }
      for (const Seq one : old) holder.confirm(one);
      ASSERT_LE(holder.on_disk(), kLimit);
    }
    std::vector<Seq> synced;
    for (const auto& [held, entry] : holder.held) {
      if (holder.spool->is_synced(entry)) synced.push_back(held);
    }
    holder.restart();
    for (const Seq one : synced) ASSERT_TRUE(holder.held.contains(one)) << one;
    vouched += static_cast<int>(std::ranges::count_if(synced, [](Seq one) { return one % 400 != 0; }));
  }
  EXPECT_GT(vouched, 3000);
}

TEST(Spool, AnOverwrittenFileGivesNoneOfItsOldBlocks) {
  Holder holder({.sync = micros(150)}, 1, protocol::AckAfter::kDisk);
  for (Seq seq = 0; seq < 100; ++seq) {
    holder.hold(seq, 5000);
    holder.run(micros(300));
    if (seq > 0) holder.confirm(seq - 1);
  }
  holder.hold(100, 9);
  holder.run(micros(300));
  const auto files = holder.disk.files();
  EXPECT_EQ(files.size(), 2U);
  EXPECT_GT(files.rbegin()->first, 10U);
  for (const auto& [number, size] : files) EXPECT_GT(size, kLimit / 32) << number;
  holder.restart();
  // A file takes four blocks.
  EXPECT_GE(holder.held.begin()->first, 93U);
  EXPECT_EQ(holder.counter(Counter::spool_torn_files), 0);
}

/// Each block is confirmed a little later, unless it `stays`.
void pass_blocks(Holder& holder, Seq count, std::size_t size, const std::function<bool(Seq)>& stays) {
  for (Seq seq = 0; seq < count; ++seq) {
    holder.hold(seq, size);
    holder.run(micros(500));
    if (!stays(seq)) holder.confirm(seq);
  }
}

TEST(Spool, CompactsBeforeItIsFull) {
  for (const std::size_t size : {500, 2000}) {
    Holder holder({.sync = micros(50), .megabytes_per_s = 5000}, 1, protocol::AckAfter::kDisk);
    const Seq staying = kLimit * 7 / 10 / (size + Format::kRecordOverheadBytes);
    pass_blocks(holder, 3 * staying, size, [&](Seq seq) { return seq % 2 == 0 && seq < 2 * staying; });
    EXPECT_FALSE(holder.spool->watch().is_sick()) << size;
    for (const auto& [seq, entry] : holder.held) ASSERT_TRUE(holder.spool->is_synced(entry)) << seq;
    holder.restart();
    for (Seq seq = 0; seq < 2 * staying; seq += 2) ASSERT_TRUE(holder.held.contains(seq)) << seq;
  }
}

TEST(Spool, RestsOnceMovingGainsNothing) {
  Holder holder;
  pass_blocks(holder, 820, 1000, [](Seq /*seq*/) { return true; });
  holder.run(millis(1000));
  const std::int64_t writes = holder.counter(Counter::spool_writes);
  holder.run(millis(100));
  EXPECT_EQ(holder.counter(Counter::spool_writes), writes);
}

TEST(Spool, ConfirmedBlocksThatAStartFindsLeaveRoomInTheHeldMemory) {
  Holder holder({.sync = micros(50)}, 1, protocol::AckAfter::kDisk);
  holder.settings.spool.bytes = 1024 * kLimit;
  holder.settings.held_bytes = 2 * kLimit;
  holder.restart();
  pass_blocks(holder, 1000, 8000, [](Seq /*seq*/) { return false; });
  holder.restart();
  EXPECT_LT(holder.held_bytes, holder.settings.held_bytes / 3);
}

TEST(Spool, AStartFindsNoBlockThatWasConfirmedLongAgo) {
  for (const Seq count : {1, 100}) {
    Holder holder({.sync = micros(50)}, 1, protocol::AckAfter::kDisk);
    holder.settings.spool.bytes = 64 * kLimit;
    holder.restart();
    pass_blocks(holder, count, 100, [](Seq /*seq*/) { return false; });
    holder.run(millis(11'000));
    holder.restart();
    EXPECT_EQ(holder.held.size(), 0U) << count;
  }
}

TEST(Spool, ACleanStopLeavesOnlyTheFilesOfUnconfirmedBlocks) {
  Holder holder({.sync = micros(50)}, 1, protocol::AckAfter::kDisk);
  pass_blocks(holder, 20, 100, [](Seq seq) { return seq == 0; });
  holder.host_spool->on_stop();
  holder.restart();
  EXPECT_TRUE(holder.held.contains(0));
  EXPECT_EQ(holder.disk.files().size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(ShareOfFailedWrites, RandomLives, testing::Values(0.0, 0.2));

}  // namespace
}  // namespace ranpool::spool
