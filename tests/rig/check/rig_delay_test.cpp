// Which lateness of the rig excuses a slot. Times are in microseconds from the slot's end: its downlink is
// submitted at -2000, its plan leaves at -1500, its samples by 500, and its deadline is at 2000.

#include "rig/check/story.h"

namespace ranpool::rig {
namespace {

constexpr Slot kSlot = 100;

using Spans = std::vector<std::pair<int, int>>;

void record(Story& story, NodeId node, const Spans& spans) {
  for (const auto& [from, to] : spans)
    story.node(node).record(history::Late{Story::at(kSlot, from), Story::at(kSlot, to)});
}

history::Attempt sent_at(std::optional<int> us) {
  history::Attempt attempt = Story::attempt(kSlot, 0, 0, history::End::kMissed);
  attempt.samples_sent = us ? Story::at(kSlot, *us) : kNever;
  return attempt;
}

bool is_rig_late(const history::Attempt& attempt, const Spans& site, const Spans& the_switch = {}) {
  Story story;
  story.record(attempt);
  record(story, NodeId::site(0), site);
  record(story, NodeId::the_switch(), the_switch);
  return story.check().json["uplink"]["slots_rig_late"] == 1;
}

bool is_blank_for_rig(const Spans& upper, const Spans& the_switch = {}) {
  Story story;
  story.submit(0, kSlot);
  record(story, NodeId::upper(0), upper);
  record(story, NodeId::the_switch(), the_switch);
  return story.check().json["downlink"]["blank_for"]["rig"] == 1;
}

TEST(RigDelay, ASiteThatIsLateInEveryPeriodDoesNotHideThePoolsMisses) {
  Story story;
  for (Slot slot = 0; slot < 1000; ++slot) {
    story.good_block(slot, 0, slot);
    if (slot % 5 == 0)
      story.node(NodeId::site(0)).record(history::Late{Story::at(slot, -1400), Story::at(slot, -700)});
    if (slot % 200 == 100) story.end(slot, 1, 0, history::End::kMissed);
  }
  story.good_block(999, 1, 0);
  const Report report = story.check();
  EXPECT_EQ(report.json["uplink"]["missed_slots_by_cause"]["pool"], 5);
  EXPECT_FALSE(report.on_time);
  EXPECT_EQ(report.exit_status, 1);
}

TEST(RigDelay, ALatePlanExcusesOnlyAnAttemptThatHadNoGrant) {
  history::Attempt ungranted = sent_at(std::nullopt);
  ungranted.server = {};
  EXPECT_TRUE(is_rig_late(ungranted, {{-1500, -500}}));
  EXPECT_TRUE(is_rig_late(ungranted, {}, {{-600, 0}}));
  EXPECT_FALSE(is_rig_late(ungranted, {{-1500, -1200}})) << "too short";
  EXPECT_FALSE(is_rig_late(ungranted, {{-1400, -500}})) << "the plan had left";
  EXPECT_FALSE(is_rig_late(ungranted, {{100, 1900}}, {{100, 1900}})) << "it was already lost";
  EXPECT_FALSE(is_rig_late(sent_at(200), {{-1500, -500}}, {{-1500, -500}}));
}

TEST(RigDelay, OfTheSwitchExcusesNoSiteWhosePacketsPassedMeanwhile) {
  for (const int held_up : {0, 1}) {
    Story story;
    story.record(sent_at(200));
    story.good_block(kSlot, 1, 0);
    story.node(NodeId::the_switch())
        .record(history::Late{Story::at(kSlot, 100), Story::at(kSlot, 1900), 1U << held_up});
    EXPECT_EQ(story.check().json["uplink"]["slots_rig_late"], held_up == 0 ? 1 : 0);
  }
}

TEST(RigDelay, OfPacketsFromASiteExcusesNoBlankSlot) {
  for (const bool is_uplink : {false, true}) {
    Story story;
    story.submit(0, kSlot);
    story.node(NodeId::the_switch())
        .record(history::Late{Story::at(kSlot, -1200), Story::at(kSlot, -600), 1, 0, is_uplink});
    EXPECT_EQ(story.check().json["downlink"]["blank_for"]["rig"], is_uplink ? 0 : 1);
  }
}

TEST(RigDelay, SamplesThatLeftWithinALongerWindowWereNotLate) {
  history::Attempt attempt = sent_at(1000);
  attempt.stretch = micros(500);
  EXPECT_FALSE(is_rig_late(attempt, {{100, 1010}}));
  attempt.samples_sent += micros(500);
  EXPECT_TRUE(is_rig_late(attempt, {{100, 1510}}));
}

TEST(RigDelay, SamplesMustBeLateByMoreThanThePoolCanSpare) {
  EXPECT_TRUE(is_rig_late(sent_at(1000), {{100, 1010}}));
  EXPECT_FALSE(is_rig_late(sent_at(900), {{100, 910}}));
  EXPECT_FALSE(is_rig_late(sent_at(1100), {})) << "the pool stretched their window";
  EXPECT_TRUE(is_rig_late(sent_at(std::nullopt), {{100, 1900}}));
  EXPECT_FALSE(is_rig_late(sent_at(std::nullopt), {{100, 900}})) << "there was still time to send them";
}

TEST(RigDelay, SamplesLeaveWithTheirOwnTurn) {
  EXPECT_TRUE(is_rig_late(sent_at(200), {{200, 500}, {500, 1500}})) << "it stalled as it sent them";
  EXPECT_FALSE(is_rig_late(sent_at(200), {{200, 500}, {500, 510}, {510, 1500}}));
  EXPECT_FALSE(is_rig_late(sent_at(200), {{300, 1900}}));
}

TEST(RigDelay, DelaysOfSiteAndSwitchAddUpUnlessTheyAreOneStall) {
  EXPECT_TRUE(is_rig_late(sent_at(800), {{500, 810}}, {{900, 1200}}));
  EXPECT_FALSE(is_rig_late(sent_at(800), {{500, 810}}, {{500, 810}}));
}

TEST(RigDelay, AVerdictIsHeldUpByTheSwitchOrByASiteThatSleepsThroughTheDeadline) {
  EXPECT_TRUE(is_rig_late(sent_at(200), {}, {{1400, 2100}}));
  EXPECT_FALSE(is_rig_late(sent_at(200), {}, {{1900, 5000}}));
  EXPECT_TRUE(is_rig_late(sent_at(200), {{1000, 2100}}));
  EXPECT_FALSE(is_rig_late(sent_at(200), {{1000, 1400}, {1400, 1800}, {1800, 2100}}));
}

TEST(RigDelay, ABlankSlotIsTheRigsOnlyIfItWasItselfHeldUpForLong) {
  EXPECT_TRUE(is_blank_for_rig({{-2000, -1400}}));
  EXPECT_TRUE(is_blank_for_rig({}, {{-1200, -600}}));
  EXPECT_FALSE(is_blank_for_rig({{-2000, -1700}})) << "too short";
  EXPECT_FALSE(is_blank_for_rig({}, {{-1200, -900}})) << "too short";
  EXPECT_FALSE(is_blank_for_rig({{-1500, -500}})) << "it had been submitted";
}

}  // namespace
}  // namespace ranpool::rig
