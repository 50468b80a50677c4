#include "rig/gather/gather.h"

#include "base/error.h"
#include "rig/check/story.h"
#include "rig/gather/clock_offsets.h"
#include "rig/gather/history_pieces.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

/// Machines whose clocks differ, with a trip of 20 us between any two.
class GatherTest : public testing::Test {
 protected:
  static constexpr Nanos kEnd = millis(1100);

  void write_facts() {
    story.finish_files();
    for (const auto& [node, offset] : ahead) {
      ProcessFacts own;
      own.nodes = {node};
      own.life = 1;
      own.written = (written.contains(node) ? written[node] : kEnd) + offset;
      for (const auto& [sender, its_offset] : ahead) {
        const Nanos last = last_heard.contains(sender) ? last_heard[sender] : kEnd;
        if (sender != node)
          own.heard.push_back({sender, 1, last + its_offset, micros(20) + offset - its_offset});
      }
      write_process_facts(machines.path(), own);
    }
  }

  void SetUp() override {
    for (const auto& [node, offset] : ahead) story.node(node).set_last_act(kEnd + offset);
  }

  Report gather_and_check() {
    write_facts();
    facts = gather(std::array{machines.path()}, {}, out.path());
    facts.phy_modelled = true;
    return check_run(story.scenario, facts, history::open_streams(out.path()), 1);
  }

  /// Held by servers 0 and 1, the second at `copied_us` on the true clock, or never. The ACK is at 900.
  void block(Slot slot, Seq seq, std::optional<int> copied_us) {
    story.hold(0, 0, seq, Story::at(slot, 600));
    if (copied_us) story.hold(1, 0, seq, Story::at(slot, *copied_us) + ahead[NodeId::server(1)]);
    story.ack(slot, 0, seq);
    story.deliver(0, seq, Story::at(slot, 1300) + ahead[NodeId::upper(0)]);
  }

  TempDir machines;
  TempDir out;
  Story story{"[]", machines.path()};
  std::map<NodeId, Nanos> ahead = {{NodeId::server(0), 0},       {NodeId::server(1), millis(3)},
                                   {NodeId::server(2), 0},       {NodeId::site(0), 0},
                                   {NodeId::site(1), micros(7)}, {NodeId::upper(0), millis(-2)}};
  std::map<NodeId, Nanos> last_heard;
  std::map<NodeId, Nanos> written;  ///< when a node last saved its facts
  RunFacts facts;
};

TEST_F(GatherTest, ARightRunOnWrongClocksPassesOnceTheyAreCorrected) {
  block(10, 0, 700);
  EXPECT_THAT(violations(gather_and_check()), testing::IsEmpty());
  EXPECT_THAT(facts.faults, testing::IsEmpty());
  EXPECT_THAT(facts.history_gaps, testing::IsEmpty());
  ASSERT_EQ(facts.clocks.size(), ahead.size());
  for (const ClockOffset& clock : facts.clocks) EXPECT_EQ(clock.offset, ahead[clock.node]);
  EXPECT_EQ(violations(story.check()).size(), 2) << "uncorrected";
}

TEST_F(GatherTest, CorrectingClocksDoesNotHideAnEarlyAck) {
  block(10, 0, 901);
  EXPECT_THAT(violations(gather_and_check()),
              ElementsAre("two_copies: acknowledged before two servers held it"));
}

TEST_F(GatherTest, AnAckThatFollowedACopyPassesWhateverTheClocksSayAndOnlyOnSeparateMachines) {
  block(10, 0, 5000);
  story.server(1).record(history::Acknowledge{10, 0, 0, NodeId::server(0)});
  EXPECT_THAT(violations(gather_and_check()), testing::IsEmpty());
  EXPECT_THAT(violations(story.check()), testing::Contains(testing::HasSubstr("before two servers")));
}

TEST_F(GatherTest, AnAckThatFollowedNoCopyIsFoundWhateverTheClocksSay) {
  const auto sent = [&](int server, Slot slot, Seq seq, NodeId heard_from) {
    story.server(server).record(history::Acknowledge{slot, 0, seq, heard_from});
  };
  block(10, 0, 700);
  sent(0, 10, 0, NodeId());
  sent(1, 10, 0, NodeId::server(0));
  block(20, 1, std::nullopt);
  sent(0, 20, 1, NodeId::server(1));  // which never held it
  sent(1, 30, 2, NodeId::server(0));  // before its own hold
  block(30, 2, 5000);
  block(40, 3, 5000);
  sent(1, 60, 3, NodeId::server(0));  // of another attempt
  EXPECT_THAT(violations(gather_and_check()),
              testing::AllOf(testing::SizeIs(4),
                             testing::Each("two_copies: acknowledged before two servers held it")));
}

TEST_F(GatherTest, ADeliveryIsOrderedByTheReportsThatItFollowed) {
  const auto deliver_by_a_slow_clock = [&](Slot slot, Seq seq, Slot report_heard) {
    for (const int server : {0, 2}) story.hold(server, 0, seq, Story::at(slot, 600));
    story.node(NodeId::site(0)).record(history::Report(NodeId::site(0), 7, slot + 1));
    story.ack(slot, 0, seq);
    story.node(NodeId::site(0)).record(history::Report(NodeId::site(0), 7, slot + 3));
    story.upper().record(history::Report(NodeId::site(0), 7, report_heard));
    story.deliver(0, seq, Story::at(slot, -9000));
  };
  deliver_by_a_slow_clock(100, 0, 103);
  deliver_by_a_slow_clock(200, 1, 201);
  const Report report = gather_and_check();
  EXPECT_THAT(violations(report), ElementsAre("one_outcome: delivered before it was acknowledged"));
  EXPECT_THAT(report.json["violations"]["one_outcome"]["first"][0].dump(), testing::HasSubstr(R"("seq":1)"));
}

TEST_F(GatherTest, ADeliveryIsNotOrderedByWhatAnotherUpperNodeHeard) {
  ReportOrder order(story.scenario.settings);
  const auto amended = [&](NodeId node, auto event) {
    order.amend(node, event);
    return event;
  };
  history::Attempt attempt{};
  attempt.t = millis(50);
  amended(NodeId::site(0), attempt);
  for (const NodeId node : {NodeId::site(0), NodeId::upper(0)})
    amended(node, history::Report(NodeId::site(0), 7, 101));
  history::Deliver deliver{};
  deliver.t = millis(10);
  EXPECT_EQ(amended(NodeId::upper(0), deliver).t, millis(50));
  EXPECT_EQ(amended(NodeId::upper(1), deliver).t, millis(10));
}

TEST_F(GatherTest, ASlowDiskMayHaveLostAllUntilTheRestartIfNobodyOutlivedItsHost) {
  const NodeId upper = NodeId::upper(0);
  story.node(upper).set_last_act(slot_start(100) + ahead[upper]);
  last_heard[upper] = slot_start(110);
  for (const auto& entry : ahead) written[entry.first] = slot_start(111);
  for (const Slot slot : {600, 1100}) story.air(0, slot, 1);
  story.node(upper).begin_life(2);
  story.node(upper).set_last_act(kEnd);
  ProcessFacts rebooted;
  rebooted.nodes = {upper};
  rebooted.life = 2;
  rebooted.without_state = true;
  rebooted.started = slot_start(1000) + ahead[upper];
  write_process_facts(machines.path(), rebooted);
  const Report report = gather_and_check();
  EXPECT_EQ(report.json["history"]["slots_unverified"], 1);
  EXPECT_EQ(report.json["violations"]["downlink"]["count"], 1) << "the slot after the restart";
}

TEST_F(GatherTest, ASpareNeedsNoHistoryUnlessItHasRun) {
  story.scenario.settings.servers = 4;
  block(10, 0, 700);
  EXPECT_THAT(violations(gather_and_check()), testing::IsEmpty());

  fs::remove_all(out.path() / "history");
  ahead[NodeId::server(3)] = 0;
  EXPECT_THROW(gather_and_check(), InputError);
}

TEST_F(GatherTest, ASwitchThatHasRunNeedsItsHistory) {
  write_facts();
  fs::remove(machines.path() / "history/switch");
  gather(std::array{machines.path()}, {}, out.path());
  ProcessFacts of_switch;
  of_switch.nodes = {NodeId::the_switch()};
  of_switch.fronthaul = FronthaulFacts{};
  write_process_facts(machines.path(), of_switch);
  EXPECT_THAT([&] { gather(std::array{machines.path()}, {}, out.path()); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("the switch has run")));
}

TEST_F(GatherTest, ASiteThatDiedForGoodHasNotDrainedWhateverItsLastFactsSay) {
  story.hold(0, 0, 0, kEnd - micros(100));
  EXPECT_THAT(violations(gather_and_check()),
              ElementsAre("two_copies: a server held a block that no device sent"));

  for (ProcessFacts process : read_process_facts(machines.path())) {
    process.running = process.nodes.front() == NodeId::site(0);
    write_process_facts(machines.path(), process);
  }
  for (const bool has_facts : {true, false}) {
    if (!has_facts) fs::remove(machines.path() / "facts/site-0.1.json");
    facts = gather(std::array{machines.path()}, {}, out.path());
    facts.phy_modelled = true;
    EXPECT_FALSE(facts.drained) << has_facts;
    EXPECT_THAT(violations(check_run(story.scenario, facts, history::open_streams(out.path()), 1)),
                testing::IsEmpty());
  }
}

class OlderCopy : public GatherTest {
 protected:
  void expect_a_refusal(NodeId node) {
    story.node(node).set_last_act(millis(500) + ahead[node]);
    EXPECT_THAT([&] { gather_and_check(); },
                testing::ThrowsMessage<InputError>(
                    testing::StartsWith(node.name() + " was heard until 1.100 s, but its history in these "
                                                      "folders ends at 0.500 s")));
  }
  void lose_last_moments(NodeId node) {
    story.node(node).set_last_act(slot_start(100) + ahead[node]);
    last_heard[node] = slot_start(140);
  }
  void expect_no_verdict(NodeId node) {
    EXPECT_THAT([&] { gather_and_check(); }, testing::ThrowsMessage<InputError>(testing::StartsWith(
                                                 "the history of " + node.name() + " ends at 0.050 s")));
  }
};

TEST_F(OlderCopy, OfAnUpperNodesFolderIsRefused) { expect_a_refusal(NodeId::upper(0)); }

TEST_F(OlderCopy, OfASitesFolderIsRefused) { expect_a_refusal(NodeId::site(0)); }

TEST_F(OlderCopy, OfAStoppedNodesHistoryIsRefusedHoweverLittleItLacks) {
  write_facts();
  for (ProcessFacts process : read_process_facts(machines.path())) {
    const NodeId node = process.nodes.front();
    process.stop_asked = kEnd + ahead[node] - millis(1);
    process.last_acts = {kEnd + ahead[node] + 1};
    write_process_facts(machines.path(), process);
    EXPECT_THAT([&] { gather(std::array{machines.path()}, {}, out.path()); },
                testing::ThrowsMessage<InputError>(testing::StartsWith(node.name() + " ran until its stop")));
    --process.last_acts.front();
    write_process_facts(machines.path(), process);
    gather(std::array{machines.path()}, {}, out.path());
  }
}

TEST_F(OlderCopy, OfANodeThatWasStillStoppingIsRefused) {
  story.node(NodeId::site(0)).set_last_act(millis(500));
  write_facts();
  for (ProcessFacts process : read_process_facts(machines.path())) {
    process.stop_asked = millis(400);
    process.running = true;
    write_process_facts(machines.path(), process);
  }
  EXPECT_THAT([&] { gather(std::array{machines.path()}, {}, out.path()); },
              testing::ThrowsMessage<InputError>(testing::StartsWith("site-0 was heard until")));
}

TEST_F(OlderCopy, FromAnUpperNodesLastMomentsGetsNoVerdict) {
  // The block was delivered after the copy was made, so these folders are also those of a crash.
  const NodeId upper = NodeId::upper(0);
  for (const int server : {0, 2}) story.hold(server, 0, 0, Story::at(110, 600));
  story.ack(110, 0, 0);
  story.node(upper).set_last_act(slot_start(100) + ahead[upper]);
  last_heard[upper] = slot_start(140);
  expect_no_verdict(upper);
}

TEST_F(OlderCopy, FromASitesLastMomentsGetsNoVerdict) {
  const NodeId site = NodeId::site(0);
  story.deliver(0, 0, slot_start(110) + ahead[NodeId::upper(0)]);
  story.node(NodeId::upper(0))
      .record(
          history::Ending{0, 1, history::Ending::Step::kEnded, slot_start(120) + ahead[NodeId::upper(0)]});
  lose_last_moments(site);
  expect_no_verdict(site);
}

TEST_F(OlderCopy, GetsAVerdictIfNothingDependsOnWhatItLacks) {
  block(10, 0, 700);
  for (const NodeId node : {NodeId::site(0), NodeId::upper(0)}) lose_last_moments(node);
  EXPECT_EQ(gather_and_check().exit_status, 0);
}

TEST_F(OlderCopy, HidesNoBreachThatItsRecordsProve) {
  // Block 0 of user 0 was passed over, user 1's is unknown, and user 2's came before the site's history ends.
  for (const auto& [user, seq] : {std::pair<UserId, Seq>{0, 0}, {0, 1}, {1, 0}}) {
    for (const int server : {0, 2}) story.hold(server, user, seq, Story::at(50 + seq, 600));
    story.ack(50 + seq, user, seq);
  }
  story.deliver(0, 1, slot_start(60) + ahead[NodeId::upper(0)]);
  story.deliver(2, 0, slot_start(70) + ahead[NodeId::upper(0)]);
  for (const NodeId node : {NodeId::site(0), NodeId::upper(0)}) lose_last_moments(node);
  const Report report = gather_and_check();
  EXPECT_EQ(report.exit_status, 1);
  EXPECT_EQ(report.lost_blocks, 1);
  EXPECT_EQ(report.json["history"]["deliveries_unverified"], 1);
  EXPECT_THAT(violations(report), testing::Contains("one_outcome: delivered, but no device sent it"));
}

TEST_F(OlderCopy, IsNotWhatACrashLeavesSoALossIsStillFound) {
  const NodeId upper = NodeId::upper(0);
  for (const int server : {0, 2}) story.hold(server, 0, 0, Story::at(150, 600));
  story.ack(150, 0, 0);
  story.node(upper).set_last_act(slot_start(100) + ahead[upper]);
  last_heard[upper] = slot_start(140);
  const Report report = gather_and_check();
  EXPECT_EQ(report.exit_status, 1);
  EXPECT_EQ(report.lost_blocks, 1);
}

TEST_F(GatherTest, OnlyTheMomentsThatALostMachineTookAreExcusedAndTheyAreCounted) {
  story.server(1).set_last_act(slot_start(100) + ahead[NodeId::server(1)]);
  last_heard[NodeId::server(1)] = slot_start(110);
  block(90, 0, std::nullopt);
  block(105, 1, std::nullopt);
  block(120, 2, std::nullopt);
  const Report report = gather_and_check();
  EXPECT_EQ(report.json["violations"]["two_copies"]["count"], 2);
  EXPECT_EQ(report.json["history"]["copies_unverified"], 1);
  EXPECT_THAT(facts.faults, ElementsAre(testing::FieldsAre(Event::Action::kKill, NodeId::server(1), 1,
                                                           slot_start(110), kNever)));
}

TEST_F(GatherTest, WhatAnUpperNodesHostTookIsUnverifiedAndNothingElse) {
  const NodeId upper = NodeId::upper(0);
  const auto held_and_acked = [&](Slot slot, UserId user) {
    for (const int server : {0, 2}) story.hold(server, user, 0, Story::at(slot, 600));
    story.ack(slot, user, 0);
  };
  held_and_acked(105, 0);
  held_and_acked(150, 1);
  story.air(0, 108, 1);
  story.air(0, 140, 1);
  story.node(upper).set_last_act(slot_start(100) + ahead[upper]);
  last_heard[upper] = slot_start(110);
  story.node(upper).begin_life(2);
  for (const UserId user : {0, 1}) story.node(upper).record(history::Rewind{user, 1, slot_start(200)});
  story.node(upper).set_last_act(kEnd);
  const Report report = gather_and_check();
  EXPECT_EQ(report.json["history"]["deliveries_unverified"], 1);
  EXPECT_EQ(report.json["history"]["slots_unverified"], 1);
  EXPECT_EQ(report.json["violations"]["two_copies"]["count"], 1)
      << "the block that came after the host had gone";
  EXPECT_EQ(report.json["violations"]["downlink"]["count"], 1);
}

TEST_F(GatherTest, ADeliveryNeedsARecordedAckUnlessItsSitesHostTookThat) {
  const NodeId site = NodeId::site(0);
  story.deliver(0, 0, slot_start(90) + ahead[NodeId::upper(0)]);
  story.deliver(1, 0, slot_start(105) + ahead[NodeId::upper(0)]);
  story.node(NodeId::upper(0))
      .record(
          history::Ending{2, 0, history::Ending::Step::kEnded, slot_start(108) + ahead[NodeId::upper(0)]});
  story.node(site).set_last_act(slot_start(100));
  last_heard[site] = slot_start(110);
  story.node(site).begin_life(2);
  story.node(site).record(history::Forgot{slot_start(200)});
  story.node(site).set_last_act(kEnd);
  const Report report = gather_and_check();
  EXPECT_EQ(report.json["history"]["deliveries_unverified"], 1);
  EXPECT_THAT(violations(report), ElementsAre("one_outcome: delivered, but no device sent it"));
}

/// Site 0's host takes slots 100 to 110 of its history with it, and block 1 of user 0 is then named as lost.
class Blackout : public GatherTest {
 protected:
  Blackout() { block(10, 0, 700); }
  void lose_history(NodeId node) {
    story.node(node).set_last_act(slot_start(100) + ahead[node]);
    last_heard[node] = slot_start(110);
  }
  Report name_a_gap() {
    const NodeId site = NodeId::site(0);
    lose_history(site);
    story.node(site).begin_life(2);
    story.node(site).record(history::Forgot{slot_start(200)});
    story.node(site).set_last_act(kEnd);
    const Seq last = first_seq(1) - 1;
    story.upper().record(history::Gap{0, 1, last, slot_start(300)});
    story.upper().record(history::Ending{0, last, history::Ending::Step::kEnded, slot_start(300)});
    return gather_and_check();
  }
  void expect_a_loss() {
    const Report report = name_a_gap();
    EXPECT_THAT(violations(report),
                ElementsAre(testing::StartsWith("two_copies: named as lost, and its ACK")));
    EXPECT_EQ(report.json["loss"]["users_cut_short"], 1);
    EXPECT_THAT(report.summary(), testing::StartsWith("A LOSS CANNOT BE RULED OUT"));
  }
};

TEST_F(Blackout, AGapBreaksPromise2IfTwoServersHistoriesWentToo) {
  for (const int index : {0, 1}) lose_history(NodeId::server(index));
  expect_a_loss();
}

TEST_F(Blackout, OrIfTwoServersHeldTheBlock) {
  for (const int index : {0, 2}) story.hold(index, 0, 1, Story::at(104, 600));
  expect_a_loss();
}

TEST_F(Blackout, OrIfOneDidAndAnotherMayHave) {
  story.hold(0, 0, 1, Story::at(104, 600));
  lose_history(NodeId::server(1));
  expect_a_loss();
}

TEST_F(Blackout, ButNotIfTheBlockCannotHaveHadTwoHolders) {
  story.hold(1, 0, 1, Story::at(98, 600));
  lose_history(NodeId::server(1));
  EXPECT_THAT(violations(name_a_gap()), testing::IsEmpty());
}

TEST_F(GatherTest, AServerThatOnlyTheDeadHeardMayHaveLivedAsLongAsThey) {
  for (const auto& [index, slot] : {std::pair{2, 10}, {1, 100}, {0, 110}}) {
    story.server(index).set_last_act(slot_start(slot) + ahead[NodeId::server(index)]);
    last_heard[NodeId::server(index)] = slot_start(slot);
  }
  gather_and_check();
  EXPECT_THAT(facts.history_gaps,
              ElementsAre(testing::FieldsAre(NodeId::server(1), 1, slot_start(100), slot_start(110))));
}

TEST_F(GatherTest, APoolThatIsYearsOldIsCheckedAsQuickly) {
  story.scenario.duration = millis(400LL * 86'400'000);
  story.scenario.traffic.uplink_load = 0.03;
  block(10, 0, 700);
  const Report report = gather_and_check();
  EXPECT_THAT(violations(report), testing::IsEmpty());
  EXPECT_FALSE(report.held);
}

TEST_F(GatherTest, ServiceEndsWhenTheSitesAreToldToStop) {
  story.scenario.duration = kNever;
  block(10, 0, 700);
  story.air(0, 20, story.submit(0, 20));
  story.submit(0, 2100);
  last_heard[NodeId::site(0)] = kEnd + micros(50);
  write_facts();
  for (ProcessFacts process : read_process_facts(machines.path())) {
    process.stop_asked = millis(process.nodes.front().kind() == NodeKind::kSite ? 1000 : 9000);
    process.written = process.stop_asked + millis(100);
    write_process_facts(machines.path(), process);
  }
  facts = gather(std::array{machines.path()}, {}, out.path());
  facts.phy_modelled = true;
  EXPECT_THAT(facts.faults, testing::IsEmpty());
  EXPECT_THAT(facts.history_gaps, testing::IsEmpty());
  const Report report = check_run(read_scenario(out.path()), facts, history::open_streams(out.path()), 1);
  EXPECT_EQ(report.json["duration_s"], 1);
  EXPECT_TRUE(report.held) << report.summary();
}

TEST_F(GatherTest, RefusesFoldersOfDifferentRuns) {
  write_facts();
  const TempDir other;
  ProcessFacts stranger;
  stranger.epoch = 5;
  stranger.nodes = {NodeId::server(2)};
  write_process_facts(other.path(), stranger);
  EXPECT_THROW(gather(std::array{machines.path(), other.path()}, {}, out.path()), InputError);
}

TEST_F(GatherTest, RefusesFoldersWithOtherSettingsButForEachMachinesOwn) {
  write_facts();
  const TempDir other;
  Scenario changed = story.scenario;
  changed.history_bytes = 1 << 20;
  changed.settings.spool.bytes = 0;
  write_scenario(other.path(), changed);
  gather(std::array{machines.path(), other.path()}, {}, out.path());
  changed.settings.deadline = micros(3000);
  write_scenario(other.path(), changed);
  EXPECT_THAT(
      [&] {
        gather(std::array{machines.path(), other.path()}, {}, out.path());
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("deadline_us: 3000")));
}

// Nine machines, each 1 ms ahead of the last. Two had a trial start, and later all lost power together.
TEST(ClockOffsets, LivesThatNeverHeardEachOtherAreAllCorrected) {
  std::vector<ProcessFacts> processes;
  for (const auto& [life, machines] : {std::pair<Life, int>{1, 2}, {2, 9}, {3, 9}}) {
    for (int own = 0; own < machines; ++own) {
      ProcessFacts& facts = processes.emplace_back();
      facts.nodes = {NodeId::server(own)};
      facts.life = life;
      for (int other = 0; other < machines; ++other) {
        if (other != own)
          facts.heard.push_back({NodeId::server(other), life, 0, micros(20) + millis(own - other)});
      }
    }
  }
  const std::vector<ClockOffset> clocks = ClockOffsets(processes, 0).all();
  EXPECT_EQ(clocks.size(), processes.size());
  for (const ClockOffset& clock : clocks) EXPECT_EQ(clock.offset, millis(clock.node.index()));
}

// The server is 200 us ahead of the site and the upper node 300, and both have stepped back to its time.
TEST(ClockOffsets, APairThatFirstSpokeAfterAStepIsMeasuredThroughASite) {
  const NodeId server = NodeId::server(0);
  const NodeId site = NodeId::site(0);
  const NodeId upper = NodeId::upper(0);
  const auto process = [](NodeId node, std::initializer_list<std::pair<NodeId, int>> least_us) {
    ProcessFacts facts;
    facts.nodes = {node};
    facts.life = 1;
    for (const auto& [sender, us] : least_us) facts.heard.push_back({sender, 1, 0, micros(us)});
    return facts;
  };
  // Trips take 10 us, and the fibre 75 more. The server sent the upper node nothing before its step.
  std::vector processes = {process(server, {{site, 85 + 200}, {upper, 10 - 100}}),
                           process(site, {{server, 85 - 200}, {upper, 85 - 300}}),
                           process(upper, {{site, 85 + 300}, {server, 10 + 100 + 200}}),
                           process(NodeId::the_switch(), {})};
  EXPECT_THAT(ClockOffsets(processes, micros(75)).of(upper, 1),
              testing::Optional(testing::FieldsAre(upper, 1, micros(100), micros(20))));

  processes.pop_back();
  EXPECT_THAT(ClockOffsets(processes, micros(75)).of(site, 1),
              testing::Optional(testing::FieldsAre(site, 1, micros(-200), micros(85))))
      << "with no emulator, no part of a trip is known";
}

ProcessFacts life_of(NodeId node, Life life, std::vector<live::Senders::Heard> heard) {
  ProcessFacts facts;
  facts.nodes = {node};
  facts.life = life;
  facts.started = millis(1000) * (life - 1);
  facts.heard = std::move(heard);
  return facts;
}

// The server's host is 600 us ahead, and it had stepped back by that when the site rebooted. Trips take 20
// us.
TEST(ClockOffsets, ASiteThatRebootedAfterAServersStepIsNotMovedByHalfOfIt) {
  const NodeId server = NodeId::server(0);
  const NodeId site = NodeId::site(0);
  std::vector processes = {life_of(server, 1, {{site, 1, 0, micros(620)}, {site, 2, 0, micros(620)}}),
                           life_of(site, 1, {{server, 1, 0, micros(-580)}}),
                           life_of(site, 2, {{server, 1, 0, micros(20)}})};
  processes[0].correction.last = micros(-600);
  const ClockOffsets clocks(processes, 0);
  EXPECT_EQ(clocks.of(site, 1).value().offset, micros(-600));
  EXPECT_EQ(clocks.of(site, 2).value().offset, micros(-580));
}

// Trips take 2 us, and the site's clock went from 10 us behind to 10 us ahead.
TEST(ClockOffsets, DriftDatesNoAckBeforeItWasSentAndNoDeliveryBeforeItsMark) {
  const NodeId server = NodeId::server(0);
  const NodeId site = NodeId::site(0);
  const NodeId upper = NodeId::upper(0);
  const std::vector processes = {life_of(server, 1, {{site, 1, 0, micros(-8)}, {upper, 1, 0, micros(2)}}),
                                 life_of(site, 1, {{server, 1, 0, micros(-8)}}),
                                 life_of(upper, 1, {{server, 1, 0, micros(2)}, {site, 1, 0, micros(-8)}})};
  const ClockOffsets clocks(processes, 0);
  EXPECT_EQ(clocks.of(site, 1).value().offset, micros(-8));
  EXPECT_EQ(clocks.of(upper, 1).value().offset, micros(-16));
}

TEST(HistoryPieces, TakesTheLongestCopyOfEachPieceAndJoinsThemInOrder) {
  const TempDir early;
  const TempDir late;
  const TempDir out;
  const NodeId node = NodeId::server(0);
  const auto live = [&](const TempDir& folder, Life life, Seq holds) {
    history::BufferRecorder recorder(node, folder.path());
    recorder.begin_life(life);
    for (Seq seq = 0; seq < holds; ++seq) recorder.record(history::Hold{life, seq, 0, 0});
    recorder.set_last_act(millis(life));
    recorder.finish();
  };
  live(early, 1, 2);
  live(late, 1, 5);
  fs::rename(late.path() / "history/server-0", late.path() / "history/server-0.1");
  live(late, 40, 1);

  const auto pieces = history::find_streams(std::array{early.path(), late.path()});
  EXPECT_THAT(join_pieces(
                  pieces.at(0), [](Life life) { return Nanos{life}; }, out.path()),
              ElementsAre(testing::FieldsAre(1, millis(1) - 1, false, -1),
                          testing::FieldsAre(40, millis(40) - 40, true, -40)));
  std::vector<Nanos> times;
  history::open_streams(out.path()).front().for_each([&]<typename Kind>(const Kind& event, Bytes) {
    if constexpr (std::is_same_v<Kind, history::Hold>) times.push_back(event.t);
  });
  EXPECT_THAT(times, ElementsAre(-1, -1, -1, -1, -1, -40));
}

}  // namespace
}  // namespace ranpool::rig
