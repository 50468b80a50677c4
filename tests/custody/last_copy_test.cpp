// The site's samples are a block's last copy, so they must be there, and decode, for every ACK.
#include "custody/whole_pool.h"
#include "ru/kept_samples.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Slot kRoundTrip = 8;

class LastCopy : public WholePool {
 protected:
  explicit LastCopy(const protocol::Settings& settings = fake::small_pool()) : WholePool(settings) {
    stage.logging = false;
    cell.on_air = [this](const ru::PlannedBlock& block, fake::Block& /*bytes*/, double& snr_db) {
      if (faded.contains(block.pusch.user)) snr_db = -20;
    };
  }

  /// One attempt of each of these users' blocks at the mark, a slot apart.
  void attempt(const std::vector<UserId>& users, int number, int prbs = 4) {
    Slot slot = slot_at(stage.now()) + 4;
    for (const UserId user : users) {
      ru::PlannedBlock& block = cell.add(slot++, user, cell.mark(user), prbs);
      fake::set_transmission(block, number % phy::kMaxTransmissions);
      block.waited = number > 0 ? 1 : 0;
    }
    stage.run_until(slot_start(slot + kRoundTrip));
  }
  void lose_the_servers_and_bring_back_the_office() {
    stage.start_servers();
    stage.run_for(millis(1));  // for their last releases to be lost
    stage.start(kUpper);
    stage.run_for(millis(300));
  }

  std::set<UserId> faded;
};

TEST_F(LastCopy, NoAckRestsOnAnAttemptThatTheSiteHasDropped) {
  stage.kill(kUpper);
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Verdict::kType);
  };
  attempt({kUser}, 0);
  faded = {kUser};
  for (int number = 1; number < 60; ++number) attempt({kUser}, number);
  stage.passes = {};
  attempt({kUser}, 60);
  faded = {};
  if (cell.mark(kUser) == 0) attempt({kUser}, 0);
  ASSERT_EQ(cell.mark(kUser), 1);
  lose_the_servers_and_bring_back_the_office();
  EXPECT_THAT(delivered(), ElementsAre(0));
}

TEST_F(LastCopy, TheOnlyGoodAttemptIsFoundAmongMany) {
  stage.kill(kUpper);
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Verdict::kType);
  };
  attempt({kUser}, 0);
  faded = {kUser};
  for (int number = 1; number < 20; ++number) attempt({kUser}, number);
  stage.passes = {};
  attempt({kUser}, 20);
  ASSERT_EQ(cell.mark(kUser), 1);
  lose_the_servers_and_bring_back_the_office();
  EXPECT_THAT(delivered(), ElementsAre(0));
}

// At some of these levels, only a part of the other block passes.
TEST_F(LastCopy, CodeBlocksOfAnotherBlockDoNotSpoilIt) {
  constexpr int kBlocks = 24;
  stage.kill(kUpper);
  for (int level = 0; level < kBlocks; ++level) {
    stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
      return !packet.has(protocol::Verdict::kType);
    };
    cell.on_air = {};
    attempt({kUser}, 0, 100);
    stage.passes = {};
    cell.on_air = [level](const ru::PlannedBlock& /*block*/, fake::Block& bytes, double& snr_db) {
      for (std::uint8_t& byte : bytes) ++byte;
      snr_db = 8 + 0.1 * level;
    };
    attempt({kUser}, 4, 100);
  }
  ASSERT_EQ(cell.mark(kUser), kBlocks);
  lose_the_servers_and_bring_back_the_office();
  EXPECT_EQ(delivered().size(), kBlocks);
}

TEST_F(LastCopy, OutlastsAnyNumberOfFailuresUntilAServerOutsideThePairDecodesIt) {
  stage.kill(kUpper);
  send(1);
  NodeId strong;
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (to == strong || !packet.has(protocol::RecordPart::kType)) return true;
    const auto write = [&](protocol::Outbox& outbox) {
      outbox.add(protocol::Undecodable{
          {stage.run(), kUser, 0}, static_cast<std::uint8_t>(stage.counter(kSite, Counter::recalls_failed))});
    };
    fake::Packet answer = fake::compose(stage.settings, {to, 2}, kSite, stage.now(), write).at(0);
    answer.envelope.boot = stage.host(to).boot();
    stage.deliver(answer, kSite);
    return false;
  };
  lose_the_servers_and_bring_back_the_office();
  EXPECT_THAT(delivered(), IsEmpty());
  EXPECT_GT(stage.counter(kSite, Counter::recalls_failed), 8);
  strong = NodeId::server(2);
  stage.run_for(millis(300));
  EXPECT_THAT(delivered(), ElementsAre(0));
  EXPECT_THAT(application.gaps, IsEmpty());
}

TEST_F(LastCopy, IsDecodedAfterItsCarrierIsNarrowedAndGetsMoreAntennas) {
  stage.kill(kUpper);
  attempt({kUser}, 0, 100);
  protocol::Settings settings = stage.settings;
  settings.prbs = 24;
  settings.phy.antennas = 2;
  fake::Stage later(settings);
  // So that its next boots are not the first stage's.
  later.start_all();
  later.kill(kSite);
  later.kill(kUpper);
  std::ranges::copy(cell.kept, later.cell().kept.begin());
  later.cell().marks = cell.marks;
  later.application.ledgers = application.ledgers;
  later.turns = stage.turns;
  later.start_all();
  later.run_for(millis(100));
  ASSERT_EQ(later.application.delivered.size(), 1);
  EXPECT_EQ(later.application.delivered[0].bytes, fake::block_of(kUser, 0, phy::short_block_bytes(100, 10)));
}

class SmallMemory : public LastCopy {
 protected:
  static constexpr int kUsers = 40;
  static constexpr int kPrbs = 50;

  SmallMemory() : LastCopy(small()) {}
  static protocol::Settings small() {
    protocol::Settings settings = fake::small_pool();
    settings.carriers_per_site = 1;
    settings.users_per_carrier = kUsers;
    settings.prbs = kPrbs;
    settings.kept_bytes = 1 << 20;
    return settings;
  }
  std::vector<UserId> fade(UserId count) {
    for (UserId user = kUser + 1; faded.size() < count; ++user) faded.insert(user);
    return {faded.begin(), faded.end()};
  }
};

TEST_F(SmallMemory, AFewFadedUsersLeaveRoomForTheOthers) {
  const std::vector<UserId> users = fade(5);
  std::int64_t most = 0;
  for (int number = 0; number < 24; ++number) {
    attempt(users, number, kPrbs);
    most = std::max(most, stage.counter(kSite, Counter::kept_bytes));
  }
  EXPECT_LT(most, stage.settings.kept_bytes * 3 / 4);
}

TEST_F(SmallMemory, WhenFadedUsersFillItABlockStillGetsThroughWithItsThirdCopy) {
  stage.kill(kUpper);
  std::vector<UserId> users = fade(kUsers - 2);
  for (int number = 0; number < 3; ++number) attempt(users, number, kPrbs);
  users.push_back(kUser);
  for (int number = 3; number < 20 && cell.mark(kUser) == 0; ++number) attempt(users, number, kPrbs);
  ASSERT_EQ(cell.mark(kUser), 1);
  lose_the_servers_and_bring_back_the_office();
  EXPECT_THAT(delivered(), ElementsAre(0));
}

class InParts : public LastCopy {
 protected:
  InParts() : LastCopy(slow()) {}
  static protocol::Settings slow() {
    protocol::Settings settings = fake::small_pool();
    settings.carriers_per_site = 1;
    settings.cores_per_server = 1;
    settings.kept_bytes = 1 << 20;
    settings.phy.kind = phy::Config::Kind::kTunable;
    settings.phy.us_per_block = 400;
    return settings;
  }
  void send_wide(int attempts) {
    for (; attempts > 0 && cell.mark(kUser) == 0; --attempts) {
      const Slot slot = slot_at(stage.now()) + 4;
      cell.add(slot, kUser, 0, phy::kMaxPrbs, phy::kMaxMcs).waited = UINT8_MAX;
      stage.run_until(slot_start(slot + kRoundTrip));
    }
  }
};

TEST_F(InParts, ABlockThatOutlastsItsSamplesIsAcknowledgedOnlyOnceItsSiteHasIt) {
  stage.kill(kUpper);
  int offers = 0;
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    const bool is_offer = packet.has(protocol::DecodedPart::kType);
    offers += is_offer ? 1 : 0;
    return !is_offer;
  };
  send_wide(100);
  EXPECT_GT(offers, 0);
  ASSERT_EQ(cell.mark(kUser), 0);
  stage.passes = {};
  send_wide(10);
  ASSERT_EQ(cell.mark(kUser), 1);
  stage.start(kSite);
  lose_the_servers_and_bring_back_the_office();
  EXPECT_THAT(delivered(), ElementsAre(0));
}

class LargeMemory : public LastCopy {
 protected:
  LargeMemory() : LastCopy(large()) {}
  static protocol::Settings large() {
    protocol::Settings settings = fake::small_pool();
    settings.carriers_per_site = 1;
    settings.users_per_carrier = 1024;
    settings.kept_bytes = std::size_t{512} << 20;
    return settings;
  }
};

TEST_F(LargeMemory, AnIndexOfManyBlocksLeavesRoomForNewOnesAndForRecovery) {
  stage.kill(kUpper);
  attempt({kUser}, 0, 200);
  stage.kill(kSite);
  {
    fake::Host host;
    protocol::Context context(stage.settings, kSite, host, ru::KeptSamples::arena_bytes(cell.kept.size()), 0);
    ru::KeptMemory memory(stage.settings, cell.kept);
    ru::KeptSamples kept(context, memory);
    for (UserId user = kUser + 1; user < 1024; ++user) {
      for (Seq seq = 0; seq < 270; ++seq)
        ASSERT_TRUE(
            kept.keep({stage.run(), user, seq}, {}, cell.ended.back().block.pusch, 9, fake::Block(8)));
    }
  }
  stage.start(kSite);
  lose_the_servers_and_bring_back_the_office();
  attempt({kUser}, 0, 200);
  stage.run_for(millis(10));
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
  EXPECT_EQ(stage.counter(kSite, Counter::out_of_memory), 0);
}

}  // namespace
}  // namespace ranpool::custody
