#include "history/format.h"
#include "rig/check/histogram.h"
#include "rig/check/sorted_history.h"
#include "rig/check/story.h"

namespace ranpool::rig {
namespace {

using history::End;

/// User 0 sends a block in each of `slots` slots. User 1's one block is missed in the first few, then passes.
Story story_with_misses(int slots, int misses, const std::string& events = "[]") {
  Story story(events);
  for (int slot = 0; slot < slots; ++slot) story.good_block(slot, 0, slot);
  for (int miss = 0; miss < misses; ++miss) story.end(100 + 10 * miss, 1, 0, End::kMissed);
  story.good_block(slots - 1, 1, 0);
  return story;
}

TEST(OnTime, NeedsThreeNines) {
  const Report one = story_with_misses(1000, 1).check();
  EXPECT_EQ(one.json["uplink"]["slots_admitted"], 1000);
  EXPECT_EQ(one.json["uplink"]["slots_on_time"], 999);
  EXPECT_TRUE(one.held);
  EXPECT_EQ(one.exit_status, 0);
  const Report two = story_with_misses(1000, 2).check();
  EXPECT_FALSE(two.on_time || two.held);
  EXPECT_EQ(two.exit_status, 1);
  EXPECT_EQ(two.json["uplink"]["missed_slots_by_cause"]["pool"], 2);
}

// The misses are of site 0, at 0.050 and 0.055 s.
TEST(OnTime, IsExcusedOnlyByWhatCanHaveCausedTheMiss) {
  for (const auto& [event, status] :
       {std::pair{"at_s: 0, do: impair, loss: 0.01", 0},
        {"at_s: 0.06, do: impair, loss: 0.01", 1},
        {"at_s: 0, do: impair, loss: 0.01, for_s: 0.02", 1},
        {"at_s: 0, do: impair, jitter_us: 200", 1},
        {"at_s: 0.04, do: partition, nodes: [server-1]", 0},
        {"at_s: 0, do: partition, nodes: [server-1]", 1},
        {"at_s: 0, do: partition, nodes: [server-1, server-2], from: [server-0]", 1},
        {"at_s: 0, do: partition, nodes: [server-1, server-2]", 0},
        {"at_s: 0, do: partition, nodes: [server-1, server-2], one_way: true", 0},
        {"at_s: 0, do: partition, nodes: [site-0]", 0},
        {"at_s: 0.04, do: partition, nodes: [server-1], from: [site-0]", 0},
        {"at_s: 0, do: partition, nodes: [server-1], from: [site-0]", 1},
        {"at_s: 0, do: partition, nodes: [server-0, server-1], from: [site-0]", 0},
        {"at_s: 0.04, do: partition, nodes: [server-1], from: [site-1]", 1},
        {"at_s: 0, do: partition, nodes: [site-1]", 1},
        {"at_s: 0, do: partition, nodes: [upper-0]", 1},
        {"at_s: 0.06, do: partition, nodes: [site-0]", 1},
        {"at_s: 0, do: pause, node: switch", 0},
        {"at_s: 0, do: kill, node: site-0", 0},
        {"at_s: 0, do: reboot, node: site-0", 0},
        {"at_s: 0.06, do: kill, node: site-0", 1},
        {"at_s: 0, do: kill, node: site-1", 1},
        {"at_s: 0, do: kill, node: upper-0", 1},
        {"at_s: 0, do: kill, node: server-2", 1}}) {
    Story story = story_with_misses(1000, 2, std::string("[{") + event + "}]");
    if (const Event& only = story.scenario.events[0]; only.node)
      story.facts.faults.push_back({only.action, only.node, 1, only.start, only.end});
    const Report report = story.check();
    EXPECT_FALSE(report.on_time);
    EXPECT_EQ(report.exit_status, status) << event;
    EXPECT_EQ(report.json["lateness_excused"], status == 0) << event;
  }
}

TEST(OnTime, AServerThatIsCutOffAgainExcusesNothingUnlessItCannotBeLeft) {
  const std::string again = "{at_s: 0.045, do: partition, nodes: [server-1], for_s: 0.001}";
  const auto after_a_cut_of = [&](const std::string& node) {
    return story_with_misses(1000, 2,
                             "[" + again + ", {at_s: 0, do: partition, for_s: 0.001, nodes: " + node + "}]");
  };
  EXPECT_EQ(after_a_cut_of("server-1").check().exit_status, 1);
  EXPECT_EQ(after_a_cut_of("server-2").check().exit_status, 0);
  Story no_other = after_a_cut_of("server-1");
  no_other.facts.faults.push_back({Event::Action::kPause, NodeId::server(2), 1, 0, kNever});
  EXPECT_EQ(no_other.check().exit_status, 0);
}

TEST(OnTime, HoldsWithinEachSurgeToo) {
  const std::string calm = "{at_s: 0.5, do: surge, uplink_load: 1, for_s: 0.1}";
  const std::string late = "{at_s: 0.04, do: surge, uplink_load: 1, for_s: 0.1}";
  EXPECT_TRUE(story_with_misses(2500, 2, "[" + calm + "]").check().on_time);
  const Report report = story_with_misses(2500, 2, "[" + calm + "," + late + "]").check();
  EXPECT_GE(report.json["uplink"]["on_time_share"], kOnTimeShare);
  EXPECT_EQ(report.json["promises"]["on_time"], false);
  EXPECT_EQ(report.exit_status, 1);
  EXPECT_THAT(report.summary(), testing::HasSubstr("only 99% within a surge"));
  const std::string cut = "{at_s: 0.04, do: partition, nodes: [site-0], for_s: 0.02}";
  EXPECT_EQ(story_with_misses(2500, 2, "[" + late + "," + cut + "]").check().json["lateness_excused"], true);
}

TEST(OnTime, RareLossExcusesFewSlotsHoweverLongItLasts) {
  EXPECT_EQ(story_with_misses(1000, 80, "[{at_s: 0, do: impair, loss: 0.000001}]").check().exit_status, 1);
  EXPECT_EQ(story_with_misses(1000, 80, "[{at_s: 0, do: impair, loss: 0.01}]").check().exit_status, 0);
}

TEST(OnTime, LossThatTheSwitchPlayedExcusesOnlyTheSlotsThatLostAPacket) {
  for (const auto& [site, status] : {std::pair<std::uint16_t, int>{0, 0}, {1, 1}}) {
    Story story = story_with_misses(1000, 2, "[{at_s: 0, do: impair, loss: 0.01}]");
    history::BufferRecorder& the_switch = story.node(NodeId::the_switch());
    the_switch.record(history::PlaysLoss{0});
    for (const Slot slot : {101, 109}) the_switch.record(history::LostPacket{0, slot});
    for (const Slot slot : {100, 110}) the_switch.record(history::LostPacket{site, slot});
    EXPECT_EQ(story.check().exit_status, status) << site;
  }
}

TEST(OnTime, AStallCannotSpendTheAllowanceOfLossThatNobodyRecorded) {
  for (const char* event : {"loss: 0.01", "loss: 0.01, for_s: 9", "loss: 0.01, links: pool"}) {
    Story story(std::string("[{at_s: 0, do: impair, ") + event + "}]");
    for (int slot = 0; slot < 1000; ++slot) story.good_block(slot, 0, slot);
    for (int slot = 100; slot < 140; ++slot) story.end(slot, 1, 0, End::kMissed);
    story.good_block(999, 1, 0);
    EXPECT_EQ(story.check().exit_status, 1) << event;
  }
}

TEST(OnTime, LeavesOutOnlySlotsThatTheirOwnSiteOrTheSwitchMadeLate) {
  Story story = story_with_misses(1000, 5);
  const auto late = [&](NodeId node, Nanos end) {
    story.node(node).record(history::Late{end - micros(900), end});
  };
  late(NodeId::site(0), Story::at(100, 1000));
  late(NodeId::the_switch(), Story::at(110, 2000));
  late(NodeId::site(0), slot_start(118) - 1);
  late(NodeId::site(1), slot_start(130));
  late(NodeId::server(0), slot_start(140));
  const Report::Json uplink = story.check().json["uplink"];
  EXPECT_EQ(uplink["slots_rig_late"], 2);
  EXPECT_EQ(uplink["on_time_share"], 995.0 / 1000);
  EXPECT_EQ(uplink["on_time_share_pool"], 995.0 / 998);
  EXPECT_EQ(uplink["missed_slots_by_cause"]["server_stall"], 1);
}

TEST(Downlink, EachBlankSlotHasOneCause) {
  Story story;
  const auto late = [&](NodeId node, Nanos end) {
    story.node(node).record(history::Late{end - micros(900), end});
  };
  for (Slot slot = 100; slot < 180; slot += 10) story.submit(0, slot);
  late(NodeId::upper(0), slot_start(97) + micros(900));
  late(NodeId::the_switch(), slot_start(110));
  late(NodeId::site(0), slot_end(120) + 1);
  late(NodeId::site(0), slot_start(130));  // soon enough to air it
  late(NodeId::server(0), slot_start(140));
  story.facts.counters["downlink_shed"] = 3;
  const Report::Json downlink = story.check().json["downlink"];
  EXPECT_EQ(downlink["blank"], 8);
  EXPECT_EQ(downlink["blank_for"], Report::Json::parse(R"({"refused": 3, "outage": 0, "rig": 3, "link": 0,
                                                          "server_stall": 1, "server_late": 1})"));
  EXPECT_EQ(story.check().json["rig_limited"], true);
  // A server that covers for another may refuse a slot that airs all the same.
  story.facts.counters["downlink_shed"] = 20;
  EXPECT_EQ(story.check().json["downlink"]["blank_for"]["refused"], 8);
}

TEST(Downlink, ThatAnOutsideApplicationWasNeverAskedForIsBlankAsOftenAsItHadData) {
  Story story;
  for (Slot slot = 0; slot < 1000; ++slot) {
    story.upper().record(history::Asked{slot});
    if (slot % 4 == 0) story.air(0, slot, story.submit(0, slot));
  }
  story.node(NodeId::site(0)).set_last_act(slot_start(2000));
  story.node(NodeId::site(1)).set_last_act(slot_start(2000));
  const Report report = story.check();
  EXPECT_EQ(report.json["downlink"]["unsubmitted"], 250);
  EXPECT_EQ(report.json["downlink"]["blank_share"], 0.5);
  EXPECT_FALSE(report.held);
}

TEST(Downlink, OfAnOutsideApplicationThatDiedBeforeItsFirstBlockIsNotHeld) {
  Story story;
  story.upper().record(history::Asked{0});
  story.node(NodeId::site(0)).set_last_act(slot_start(2000));
  story.node(NodeId::site(1)).set_last_act(slot_start(2000));
  EXPECT_FALSE(story.check().held);
  for (Slot slot = 1; slot < 2000; ++slot) story.upper().record(history::Asked{slot});
  EXPECT_TRUE(story.check().held) << "one that stays may have no downlink";
}

TEST(OnTime, ALateRigCannotHideMuch) {
  for (const auto& [misses, on_time, held] :
       {std::tuple{2, true, true}, {3, true, false}, {11, false, false}}) {
    Story story = story_with_misses(1000, misses);
    story.node(NodeId::the_switch()).record(history::Late{0, millis(1000)});
    const Report report = story.check();
    EXPECT_EQ(report.on_time, on_time) << misses;
    EXPECT_EQ(report.held, held) << misses;
  }
}

TEST(Held, NeedsTheUplinkLoadPlayed) {
  Story story = story_with_misses(1000, 0);  // 1.25% of the PRBs
  story.scenario.traffic.uplink_load = 0.005;
  EXPECT_TRUE(story.check().held);
  story.scenario.traffic.uplink_load = 0.03;
  EXPECT_THAT(story.check().json["not_held_because"].dump(),
              testing::HasSubstr("of the uplink load was played"));
}

TEST(Held, NeedsTheDownlinkLoadPlayed) {
  Story story;
  for (Slot slot = 0; slot < 2000; ++slot) story.air(0, slot, story.submit(0, slot));  // 3.25% of the PRBs
  story.scenario.traffic.downlink_load = 0.02;
  EXPECT_TRUE(story.check().held);
  story.scenario.traffic.downlink_load = 0.06;
  const Report report = story.check();
  EXPECT_FALSE(report.held);
  EXPECT_THAT(report.summary(), testing::ContainsRegex("3.25% \\(ONLY [456].% of the scenario's\\) down"));
}

TEST(Outage, CountsRefusalsAtTheOtherUpperNodesSitesMeanwhile) {
  Story story;
  story.scenario.settings.uppers = 2;
  story.add_node(NodeId::upper(1));
  story.facts.faults.push_back({Event::Action::kKill, NodeId::upper(0), 1, slot_start(100), slot_start(200)});
  for (Slot slot = 0; slot < 300; ++slot) {
    story.end(slot, 0, 0, End::kRefused);
    story.end(slot, 8, 0, slot < 110 || slot >= 200 ? End::kRefused : End::kFailed);
  }
  EXPECT_DOUBLE_EQ(story.check().json["outages"].at(0)["bystander_refused_share"], 0.1);
}

TEST(Figures, WhatNoServerAnsweredIsNotChartedAsAdmitted) {
  Story story("[{at_s: 0, do: surge, uplink_load: 1}]");
  history::Attempt unanswered = Story::attempt(1, 0, 0, End::kMissed);
  unanswered.server = {};
  story.record(unanswered);
  const Report report = story.check();
  EXPECT_EQ(report.charts["timeline"]["admitted"][0], 0);
  EXPECT_GT(report.charts["timeline"]["unanswered"][0], 0);
  EXPECT_EQ(report.json["surges"][0]["admitted_gbps"], 0);
  EXPECT_EQ(report.json["uplink"]["on_time_share"], 0);
}

TEST(Surge, OneForEachSiteIsOneMarkAndAFewLines) {
  std::string events = "[";
  for (int i = 0; i < 200; ++i) events += "{at_s: 0.1, do: surge, sites: 1, uplink_load: 1},";
  const Report report = Story(events + "]").check();
  EXPECT_EQ(report.json["surges"].size(), 200);
  ASSERT_EQ(report.charts["marks"].size(), 1);
  EXPECT_EQ(report.charts["marks"][0]["label"], "surge ×200");
  EXPECT_LT(std::ranges::count(report.summary(), '\n'), 40);
}

TEST(Figures, ARefusalAfterSamplesLeftIsAMiss) {
  Story story;
  story.end(10, 0, 0, End::kRefused);
  history::Attempt late_refusal = Story::attempt(20, 0, 0, End::kRefused);
  late_refusal.samples_sent = Story::at(20, 100);
  story.record(late_refusal);
  const Report::Json uplink = story.check().json["uplink"];
  EXPECT_EQ(uplink["refused"], 1);
  EXPECT_EQ(uplink["missed"], 1);
  EXPECT_EQ(uplink["slots_admitted"], 1);
  EXPECT_EQ(uplink["refused_prb_share"], 0.5);
}

TEST(Figures, ABusyRigIsNamedAndExcusesNothing) {
  Story story = story_with_misses(1000, 2);
  story.facts.busiest_rig_thread = "switch";
  story.facts.busiest_rig_share = 0.8;
  EXPECT_EQ(story.check().json["rig_limited"], false);
  story.facts.busiest_rig_share = 0.97;
  const Report report = story.check();
  EXPECT_EQ(report.json["rig_limited"], true);
  EXPECT_THAT(report.summary(), testing::HasSubstr("the thread of switch was 97% busy"));
  EXPECT_EQ(report.exit_status, 1);
}

TEST(Figures, ASlotThatWasSubmittedWithoutADigestIsSaidToBeUnverified) {
  Story story;
  story.upper().record(history::Submit{5, 0, 0, Story::kPrbs, Story::kMcs, 0, true});
  story.upper().record(history::Submit{6, 0, 0, Story::kPrbs, Story::kMcs, 7, true});
  for (const Slot slot : {5, 6}) story.air(0, slot, 1);
  const Report report = story.check();
  EXPECT_EQ(report.json["violations"]["downlink"]["count"], 1);
  EXPECT_THAT(report.summary(), testing::HasSubstr("The bits of 1 downlink slots were not recorded"));
}

TEST(Figures, RatesLeaveOutTheDrain) {
  const Report::Json uplink = story_with_misses(2500, 0).check().json["uplink"];
  EXPECT_EQ(uplink["acked"], 2501);
  EXPECT_DOUBLE_EQ(uplink["offered_load"], Story::kPrbs / 400.0);
  EXPECT_DOUBLE_EQ(uplink["delivered_mbps"], 2000 * 8e-6 * phy::short_block_bytes(Story::kPrbs, Story::kMcs));
  EXPECT_EQ(uplink["latency_us"]["p999"], 900);
  EXPECT_EQ(uplink["release_us"]["p50"], 400);
  EXPECT_EQ(uplink["delivery_us"]["p50"], 2800);
  EXPECT_EQ(uplink["stages_us"]["link_and_decode"]["p50"], 400);
  EXPECT_EQ(uplink["stages_us"]["ack"]["p50"], 200);
}

history::Attempt retry(Slot slot, UserId user, End end) {
  history::Attempt attempt = Story::attempt(slot, user, 0, end);
  attempt.transmission = 1;
  attempt.first_offer = attempt.first_try = false;
  return attempt;
}

TEST(Figures, ReleaseLeavesOutBlocksThatWaitedForAnEarlierOne) {
  Story story;
  story.end(10, 0, 0, End::kFailed);
  story.save(11, 0, 1);
  story.ack(11, 0, 1);
  story.save(20, 0, 0);
  story.record(retry(20, 0, End::kAcked));
  for (const Seq seq : {0, 1}) story.deliver(0, seq, Story::at(20, 1000));
  const Report::Json uplink = story.check().json["uplink"];
  EXPECT_EQ(uplink["release_us"]["max"], 100);
  EXPECT_EQ(uplink["first_try_bler"], 0.5);
  EXPECT_EQ(uplink["second_try_success"], 1);
}

TEST(Failover, CountsBlocksInFlightAtTheLastAct) {
  Story story;
  story.kill(0, Story::at(100, 400));
  story.server(0).begin_life(2);
  story.server(0).set_last_act(millis(900));
  story.ack(98, 0, 0);                 // its verdict had come
  story.end(101, 0, 1, End::kMissed);  // its samples had not left
  story.ack(100, 1, 0);
  story.server(1).record(history::Takeover{100, 1, Story::at(100, 650)});
  story.server(2).record(history::Takeover{100, 1, Story::at(100, 850)});
  story.end(100, 2, 0, End::kFailed);
  story.server(1).record(history::Takeover{100, 2, Story::at(100, 300)});
  story.end(100, 3, 0, End::kMissed);
  history::Attempt of_another = Story::attempt(100, 8, 0, End::kMissed);
  of_another.server = NodeId::server(2);
  story.record(of_another);
  for (const CarrierId carrier : {0, 2}) story.submit(carrier, 104);
  story.submit(0, 300);

  const Report::Json failover = story.check().json["failovers"].at(0);
  EXPECT_EQ(failover["node"], "server-0");
  EXPECT_EQ(failover["in_flight_blocks"], 3);
  EXPECT_EQ(failover["on_time_blocks"], 2);
  EXPECT_EQ(failover["never_queued_blocks"], 1);
  EXPECT_EQ(failover["reassign_us"], 250);
  EXPECT_EQ(failover["affected_carriers"], 1);
  EXPECT_EQ(failover["blank_slots_per_carrier"], 1);
}

TEST(Failover, CountsSoftBuffersThatWereOpen) {
  Story story;
  story.kill(0, Story::at(100, 850));
  const auto combined = [&](UserId user, Slot slot, int server, std::uint8_t held, End end) {
    story.end(80, user, 0, End::kFailed);
    story.server(server).record(history::Combine{slot, user, 0, 1, held});
    story.record(retry(slot, user, end));
  };
  combined(0, 90, 0, 1, End::kAcked);   // closed before the kill
  combined(1, 100, 0, 1, End::kAcked);  // the victim's ACK was on the fibre
  combined(2, 105, 1, 1, End::kAcked);
  combined(3, 105, 1, 0, End::kFailed);
  story.end(110, 4, 0, End::kFailed);  // opened after the kill

  const Report::Json failover = story.check().json["failovers"].at(0);
  EXPECT_EQ(failover["soft_buffers"], 2);
  EXPECT_EQ(failover["soft_buffers_kept"], 1);
  EXPECT_EQ(failover["soft_buffers_passed"], 1);
}

TEST(Surge, IsMeasuredOverItsOwnWindow) {
  Story story("[{at_s: 0.1, do: surge, sites: 1, uplink_load: 1, for_s: 0.1}]");
  for (Slot slot = 0; slot < 500; ++slot) {
    const bool surging = slot >= 200 && slot < 400;
    story.end(slot, 0, slot, slot % 10 == 0 ? End::kRefused : End::kFailed);
    for (UserId user = 8; surging && user < 12; ++user) {
      story.end(slot, user, slot - 200, slot == 300 && user == 8 ? End::kMissed : End::kFailed);
    }
  }
  story.facts.fronthaul.uplink_bytes_by_interval.assign(100, 62'500'000);
  story.scenario.traffic.uplink_load = 0.125;
  story.scenario.traffic.site_skew = 0;
  const Report::Json surge = story.check().json["surges"].at(0);
  EXPECT_DOUBLE_EQ(surge["demand_ratio"], 4.5)
      << "what the devices want, and not the five times that were tried";
  EXPECT_DOUBLE_EQ(surge["on_time_share"], 379.0 / 380);
  EXPECT_DOUBLE_EQ(surge["bystander_refused_share"], 0.1);
  EXPECT_DOUBLE_EQ(surge["admitted_gbps"], 980 * 8e-8 * phy::short_block_bytes(Story::kPrbs, Story::kMcs));
  EXPECT_DOUBLE_EQ(surge["link_fill"], 0.5);
  story.scenario.settings.tdd_pattern = "DU";
  EXPECT_DOUBLE_EQ(story.check().json["surges"].at(0)["link_fill"], 1);
}

TEST(Histogram, IsExactWhereDeadlinesAreAndCloseAbove) {
  Histogram times;
  for (int us = 1; us <= 100'000; ++us) times.add(micros(us));
  EXPECT_EQ(times.quantile_us(0.02), 2000);
  EXPECT_EQ(times.count_above_us(2000), 98'000);
  EXPECT_GE(times.quantile_us(0.99), 99'000);
  EXPECT_LE(times.quantile_us(0.99), 99'050);
  EXPECT_EQ(times.quantile_us(1), 100'000);
}

TEST(SortedHistory, GivesTheSameEventsFromItsFileAsFromMemory) {
  Story story = story_with_misses(5000, 3);
  const std::vector<history::Stream> streams = story.streams();
  const auto digests = [&](std::size_t memory_bytes) {
    std::vector<std::uint64_t> all;
    SortedHistory(story.scenario.settings, streams, 2, memory_bytes)
        .for_each(0, [&](const auto& event, NodeId) {
          if constexpr (requires { event.digest; }) all.push_back(event.digest);
        });
    return all;
  };
  EXPECT_EQ(digests(70'000).size(), 4 * 5001 + 3);
  EXPECT_EQ(digests(70'000), digests(1 << 30));
}

}  // namespace
}  // namespace ranpool::rig
