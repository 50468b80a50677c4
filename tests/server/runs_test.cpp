#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): these tests play its messages
using node::Counter;

/// The standby alone is real, and the test plays the rest.
class PlayedPool : public testing::Test {
 protected:
  explicit PlayedPool(const Settings& settings = a_site_each()) : stage(settings) { stage.start(kStandby); }

  void hold(const CopyId& id, Origin origin = {}, std::size_t size = 40) {
    const Copy copy{.block = id, .attempt = {slot_at(stage.now()) - 100}, .origin = origin};
    stage.play({kOwner}, kStandby,
               [&](auto& outbox) { outbox.add_with(copy, fake::block_of(id.user, id.seq, size)); });
    stage.run_for(micros(200));
  }
  void confirm(const CopyId& id) { stage.say({kUpper}, kStandby, Confirm{id}); }
  std::int64_t held() { return stage.counter(kStandby, Counter::held_blocks); }

  using Entries = std::set<std::tuple<RunId, UserId, Seq, bool>>;
  std::pair<Holding, Entries> census(std::uint16_t site = 0, std::uint32_t first = 0) {
    stage.log.clear();
    stage.say({kUpper}, kStandby, Census{site, 7, first});
    Entries entries;
    for (const fake::Packet& packet : stage.log) {
      packet.for_each(Holding::kType, [&](Bytes payload, Slot /*slot*/) {
        for_each_entry<Holding>(payload, [&](const Holding& /*holding*/, Bytes bytes) {
          return for_each_entry<Held>(bytes, [&](const Held& one) {
            entries.emplace(one.block.run, one.block.user, one.block.seq, one.is_freed);
          });
        });
      });
    }
    return {stage.sent<Holding>().at(0), entries};
  }

  fake::Stage stage;
};

TEST_F(PlayedPool, TwoRunsCopiesOfOneNumberAreHeldReleasedAndFreedApart) {
  hold({1, kUser, 0}, {1}, 40);
  hold({2, kUser, 0}, {1, true}, 50);
  EXPECT_EQ(held(), 2);
  stage.run_for(millis(1));
  std::set<std::tuple<RunId, bool, std::uint32_t>> released;
  for (const Relay& relay : stage.sent<Relay>())
    released.emplace(relay.block.run, relay.origin.is_resent, relay.length);
  EXPECT_EQ(released, (decltype(released){{1, false, 40}, {2, true, 50}}));
  confirm({3, kUser, 0});
  confirm({2, kUser, 0});
  EXPECT_EQ(census().second, (Entries{{1, kUser, 0, false}, {2, kUser, 0, true}}));
}

TEST_F(PlayedPool, ACopyIsTakenFromAnEarlierLifeOfItsSite) {
  stage.say({kSite, 2}, kStandby, Probe{});
  hold({1, kUser, 0});
  EXPECT_EQ(held(), 1);
  EXPECT_EQ(stage.sent<Receipt>().size(), 1);
}

TEST_F(PlayedPool, TheCensusNamesALateBlockBelowTheHighestFreedInWhateverOrderTheyAreConfirmed) {
  for (const auto& [seq, call] : {std::pair<Seq, std::uint64_t>{3, 10}, {4, 13}, {5, 11}, {2, 12}}) {
    hold({1, kUser, seq});
    stage.say({kUpper}, kStandby, Confirm{{1, kUser, seq}, call});
  }
  EXPECT_EQ(census().second, (Entries{{1, kUser, 4, true}, {1, kUser, 5, true}}));
}

TEST_F(PlayedPool, TheCensusNamesEachUsersLowestCopyAndTheHighestFreedOfTheLastRuns) {
  for (const Seq seq : {Seq{4}, Seq{5}, first_seq(1) + 2, first_seq(1) + 3}) hold({9, kUser, seq});
  for (const CopyId& id : {CopyId{1, kUser, 1},
                           {2, kUser, 8},
                           {3, kUser, 2},
                           {2, kUser, 6},
                           {4, kUser, 0},
                           {5, kUser, 0},
                           {6, kUser, 0},
                           {7, kUser, 0}}) {
    hold(id);
    confirm(id);
  }
  const auto [holding, entries] = census();
  EXPECT_EQ(holding.round, 7);
  EXPECT_EQ(holding.next, stage.settings.users_per_site());
  EXPECT_EQ(entries, (Entries{{9, kUser, 4, false},
                              {9, kUser, first_seq(1) + 2, false},
                              {2, kUser, 8, true},
                              {3, kUser, 2, true},
                              {4, kUser, 0, true},
                              {5, kUser, 0, true},
                              {6, kUser, 0, true},
                              {7, kUser, 0, true}}));
  stage.run_for(millis(1));
  EXPECT_EQ(stage.sent<Repeat>().size(), 2);
  EXPECT_EQ(census(1).first.next, stage.settings.users_per_site());
  EXPECT_TRUE(census(1).second.empty());
}

class ManyPlaces : public PlayedPool {
 protected:
  ManyPlaces()
      : PlayedPool([] {
          Settings settings = a_site_each();
          settings.users_per_carrier = 200;
          return settings;
        }()) {}
};

TEST_F(ManyPlaces, TheCensusGoesOnFromWhereItsLastAnswerStopped) {
  for (UserId user = 0; user < 300; ++user) hold({1, user, 0});
  const auto [holding, entries] = census();
  EXPECT_EQ(holding.next, Holding::kEnough);
  EXPECT_EQ(entries.size() + census(0, holding.next).second.size(), 300);
}

TEST_F(SmallPool, ABlockKeepsTheOriginThatItsPlanGaveIt) {
  cell.add(kSlot, kUser, 0);
  lose<Verdict>();
  ASSERT_EQ(end_of(kSlot), history::End::kMissed);
  const RunId first = stage.run();
  stage.passes = nullptr;
  stage.start(kSite);
  cell.add(kSlot + 40, kUser, 0);
  ASSERT_EQ(end_of(kSlot + 40), history::End::kAcked);
  stage.run_for(millis(1));
  std::map<RunId, Origin> origins;
  for (const Relay& relay : stage.sent<Relay>()) origins[relay.block.run] = relay.origin;
  EXPECT_EQ(origins, (std::map<RunId, Origin>{{first, {first, false}}, {stage.run(), {first, true}}}));
}

TEST_F(SmallPool, APlanOfAnotherRunTakesNoPartInAnOpenSlot) {
  constexpr RunId kClone = 99;
  cell.add(kSlot, kUser, 0);
  // The clone's plan is there first, and has the same entry.
  stage.run_until(slot_start(kSlot - 3));
  for (const NodeId server : {kOwner, kStandby}) {
    stage.play({kSite}, server, [&](Outbox& outbox) {
      outbox.add(PlanHeader{.slot = kSlot, .pair = {kOwner, kStandby}, .total = 1, .run = kClone});
    });
  }
  EXPECT_NE(end_of(kSlot), history::End::kAcked);
  EXPECT_EQ(holders(), 0);
}

TEST_F(SmallPool, AnEmptyPlanThatComesTwiceOrLateLeavesAnOpenSlotAlone) {
  cell.add(kSlot, kUser, 0);
  stage.run_until(slot_start(kSlot));
  for (const NodeId server : {kOwner, kStandby}) {
    for (const Slot slot : {kSlot, kSlot - 1, kSlot + 1})
      stage.say({kSite}, server, PlanHeader{.slot = slot, .pair = {kOwner, kStandby}, .run = stage.run()});
  }
  EXPECT_EQ(end_of(kSlot), history::End::kAcked);
  EXPECT_EQ(stage.counter(kOwner, Counter::bad_messages), 0);
}

TEST_F(SmallPool, AServerThatHasLeftStillReleasesItsBlocksAndFreesThem) {
  cell.add(kSlot, kUser, 0);
  ASSERT_EQ(end_of(kSlot), history::End::kAcked);
  stage.host(kOwner).duty(kOwner).set_leaving(true);
  stage.run_for(millis(100));
  ASSERT_TRUE(stage.host(kOwner).duty(kOwner).has_left());
  for (const NodeId node : {kStandby, kSpare, kSite}) stage.kill(node);
  stage.start(kUpper);
  stage.log.clear();
  stage.run_for(millis(100));
  const std::vector<Relay> released = stage.sent<Relay>(kOwner);
  ASSERT_FALSE(released.empty());
  stage.say({kUpper}, kOwner, Confirm{released.front().block});
  stage.log.clear();
  stage.run_for(millis(100));
  EXPECT_TRUE(stage.sent<Relay>(kOwner).empty());
}

/// What a radio unit kept under one configuration, and what the server has now.
struct Change {
  const char* name;
  phy::Config then;
  phy::Config now;
  int prbs_now = 106;
  double snr_db = 35;
  BlockCheck check_then = BlockCheck::kPool;
  BlockCheck check_now = BlockCheck::kPool;
};

void PrintTo(const Change& change, std::ostream* out) { *out << change.name; }

class ThirdCopy : public testing::TestWithParam<Change> {};

TEST_P(ThirdCopy, IsDecodedWhateverTheConfigurationHasBecome) {
  constexpr int kPrbs = 100;
  constexpr int kWidth = 16;
  const Change& change = GetParam();
  Settings settings = fake::small_pool();
  settings.phy = change.then;
  settings.block_check = change.check_then;
  fake::Cell cell(settings);
  cell.on_air = [&](const auto& /*block*/, fake::Block& /*bytes*/, double& snr_db) {
    snr_db = change.snr_db;
  };
  const phy::Pusch sent = cell.add(kSlot, kUser, 0, kPrbs).pusch;
  const std::size_t size = wire_size<KeptAttempt>() + phy::sample_bytes(sent, kWidth);
  fake::Block record(size + phy::kReadPadding);
  KeptAttempt kept{kSlot, {0, kPrbs, sent.mcs}, kWidth, sent.antennas};
  if (sent.is_equalised()) kept.carrier |= KeptAttempt::kLayers;
  if (change.check_then == BlockCheck::kCrc) kept.carrier |= KeptAttempt::kCrcOnly;
  WireWriter(record.data()).put(kept);
  const ru::UplinkSection section{sent, kWidth,
                                  MutableBytes(record).first(size).subspan(wire_size<KeptAttempt>())};
  cell.receive({&section, 1});

  settings.phy = change.now;
  settings.block_check = change.check_now;
  settings.prbs = change.prbs_now;
  fake::Stage stage(settings);
  stage.start(kOwner);
  stage.play({kSite}, kOwner, [&](Outbox& outbox) {
    for (std::uint32_t index = 0; index * RecordPart::kBytes < size; ++index) {
      const Bytes rest = Bytes(record).first(size).subspan(index * RecordPart::kBytes);
      outbox.add_with(RecordPart{{5, kUser, 0}, static_cast<std::uint32_t>(size), index, 0, {4, true}},
                      rest.first(std::min(rest.size(), RecordPart::kBytes)));
    }
  });
  stage.run_for(millis(5));
  ASSERT_EQ(stage.host(kOwner).holds.size(), 1);
  EXPECT_EQ(stage.host(kOwner).holds[0].digest,
            history::digest(fake::block_of(kUser, 0, checked_bytes(change.check_then, sent.bytes()))));
  EXPECT_EQ(stage.sent<Relay>().at(0).origin, (Origin{4, true}));
}

INSTANTIATE_TEST_SUITE_P(
    Changes, ThirdCopy,
    testing::Values(Change{"narrower", {.antennas = 4}, {}, 1},
                    Change{"fewer_antennas", {.antennas = 4}, {.antennas = 2}},
                    Change{"more_antennas", {}, {.antennas = 4}},
                    Change{"combined_now", {.antennas = 2}, {.antennas = 2, .combine_at_radio = true}},
                    Change{"equalised_then", {.antennas = 2, .combine_at_radio = true}, {.antennas = 2}},
                    Change{"crc_only_then", {}, {}, 106, 35, BlockCheck::kCrc},
                    Change{"crc_only_now", {}, {}, 106, 35, BlockCheck::kPool, BlockCheck::kCrc},
                    Change{"tunable_then", {.kind = phy::Config::Kind::kTunable}, {}},
                    Change{"tunable_now", {}, {.kind = phy::Config::Kind::kTunable}},
                    Change{"fewer_iterations", {}, {.max_iterations = 1}, 106, 10.5}));

}  // namespace
}  // namespace ranpool::server
