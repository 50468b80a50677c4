#include <gmock/gmock.h>

#include "protocol/aired_messages.h"
#include "protocol/bit_sequence.h"
#include "protocol/downlink_messages.h"
#include "support/stage.h"

namespace ranpool::upper {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::FloatNear;

TEST(UpperLayers, LearnEachBlocksSlotAndSnrAlsoIfItWaitedForAnEarlierOne) {
  fake::Stage stage;
  stage.start_all();
  stage.cell().add(20, 1, 1);
  stage.cell().add(23, 1, 0);
  stage.cell().on_air = [](const ru::PlannedBlock& block, fake::Block& /*bytes*/, double& snr_db) {
    snr_db = block.seq == 0 ? 17 : 24.5;
  };
  stage.run_until(slot_start(30));
  stage.say({NodeId::site(0)}, NodeId::upper(0), stage.run(), protocol::Mark{{1, 2}});
  EXPECT_THAT(stage.application.received,
              ElementsAre(FieldsAre(1, 0, _, 23, FloatNear(17, 1), stage.run(), stage.run()),
                          FieldsAre(1, 1, _, 20, FloatNear(24.5, 1), stage.run(), stage.run())));
}

class BlankSlots : public testing::Test {
 protected:
  BlankSlots() {
    stage.application.blanks.emplace();
    stage.start_all();
    for (const Slot slot : {20, 21, 22}) stage.application.add(0, slot, 1, 0, 4, 5);
  }
  static bool is_downlink_of(const fake::Packet& packet, Slot slot) {
    return std::ranges::any_of(packet.entries<protocol::SubmissionPart>(),
                               [&](const auto& part) { return part.of.slot == slot; });
  }

  fake::Stage stage;
};

TEST_F(BlankSlots, AreNamedOnceThoughAnAnswerIsLost) {
  bool lost_one = false;
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    return packet.has(protocol::Aired::kType) ? std::exchange(lost_one, true) : !is_downlink_of(packet, 21);
  };
  stage.run_until(slot_start(200));
  EXPECT_EQ(stage.cell().aired.size(), 2);
  EXPECT_THAT(stage.application.blanks, testing::Optional(ElementsAre(FieldsAre(0, 21, true))));
  EXPECT_EQ(stage.counter(NodeId::site(0), node::Counter::bad_messages), 0);
  EXPECT_EQ(stage.counter(NodeId::upper(0), node::Counter::bad_messages), 0);
}

TEST_F(BlankSlots, AreNotCertainIfTheSiteHasForgotten) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Aired::kType);
  };
  stage.run_until(slot_start(23));
  stage.passes = {};
  stage.start(NodeId::site(0));
  stage.run_until(slot_start(200));
  EXPECT_THAT(stage.application.blanks,
              testing::Optional(
                  ElementsAre(FieldsAre(0, 20, false), FieldsAre(0, 21, false), FieldsAre(0, 22, false))));
}

// W1252
TEST_F(BlankSlots, AreNotCertainOnTheWordOfAnotherHostOfTheSite) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Aired::kType);
  };
  stage.run_until(slot_start(23));
  ASSERT_EQ(stage.cell().aired.size(), 3);
  stage.passes = {};
  stage.say({NodeId::site(0), 2}, NodeId::upper(0), protocol::Aired{21});
  EXPECT_THAT(stage.application.blanks, testing::Optional(ElementsAre(FieldsAre(0, 21, false))));
}

class BlankCounts : public testing::Test {
 protected:
  static constexpr NodeId kSite = NodeId::site(0);
  static constexpr NodeId kUpper = NodeId::upper(0);

  BlankCounts() {
    stage.start_all();
    stage.run_until(slot_start(200));
  }
  std::int64_t blank() { return stage.counter(kUpper, node::Counter::downlink_blank); }
  /// Of each carrier.
  std::int64_t not_submitted() {
    return stage.counter(kSite, node::Counter::downlink_not_submitted) / stage.settings.carriers_per_site;
  }

  fake::Stage stage;
};

TEST_F(BlankCounts, HaveEverySlotThatWasLostOrRejectedThoughTheApplicationDoesNotAsk) {
  for (Slot slot = 210; slot < 310; ++slot) stage.application.add(0, slot, 1, 0, 4, 5);
  stage.application.add(0, 250, 1, 0, 4, 5);
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kSite || !packet.has(protocol::BitSequence::kType) ||
           packet.entries<protocol::SlotContext>().at(0).slot % 5 != 1;
  };
  stage.run_until(slot_start(500));
  EXPECT_EQ(stage.cell().aired.size(), 79);
  EXPECT_EQ(blank(), 21);
  EXPECT_EQ(not_submitted(), 0);
}

TEST_F(BlankCounts, HaveTheSlotsOfASiteThatIsCutOff) {
  for (Slot slot = 210; slot < 220; ++slot) stage.application.add(0, slot, 1, 0, 4, 5);
  stage.passes = [](const fake::Packet& /*packet*/, NodeId to) { return to != kSite; };
  stage.run_until(slot_start(400));
  EXPECT_EQ(blank(), 10);
}

TEST_F(BlankCounts, StayAtZeroInAnIdlePoolThatLosesQuestions) {
  stage.passes = [count = 0](const fake::Packet& packet, NodeId /*to*/) mutable {
    return !packet.has(protocol::AskAired::kType) || ++count % 3 == 0;
  };
  stage.run_until(slot_start(1000));
  EXPECT_EQ(blank() + not_submitted(), 0);
}

TEST_F(BlankCounts, HaveTheSlotsThatAStalledUpperNodeSkipped) {
  stage.stall(kUpper, slot_start(212));
  stage.run_until(slot_start(400));
  // It catches up with the last two.
  EXPECT_EQ(not_submitted(), 10);
}

TEST_F(BlankCounts, GoOnWhileTheUpperNodeIsAway) {
  stage.stall(kUpper, slot_start(2000));
  stage.run_until(slot_start(400));
  const std::int64_t before = not_submitted();
  stage.run_until(slot_start(1400));
  EXPECT_EQ(not_submitted() - before, 1000);
}

struct FromALaterRelease {
  static constexpr std::uint8_t kType = fronthaul::kFirstOptionalType;
  std::uint32_t news = 0;
  constexpr auto fields() { return std::tie(news); }
};

TEST(NeighbouringReleases, AnOptionalMessageIsSkippedAndTheRestOfItsDatagramIsRead) {
  fake::Stage stage;
  stage.start_all();
  stage.run_until(millis(10));
  stage.play({NodeId::server(0)}, NodeId::upper(0), [&](auto& outbox) {
    outbox.add(FromALaterRelease{7});
    outbox.add_with(protocol::Relay{{stage.run(), 1, 0}, {stage.run()}, NodeId::server(1)},
                    fake::block_of(1, 0));
  });
  stage.say({NodeId::site(0)}, NodeId::upper(0), stage.run(), protocol::Mark{{1, 1}});
  EXPECT_EQ(stage.application.delivered.size(), 1);
  EXPECT_EQ(stage.counter(NodeId::upper(0), node::Counter::bad_messages), 0);
}

}  // namespace
}  // namespace ranpool::upper
