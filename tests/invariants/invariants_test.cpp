// The stage checks invariants whatever is planted. So each bug here is stopped at its first wrong step, with
// no crash to make a loss of it.

#include <gtest/gtest.h>

#include "protocol/invariant.h"
#include "support/stage.h"

namespace ranpool::protocol {
namespace {

constexpr Slot kSlot = 40;
constexpr UserId kUser = 1;

/// The rule that a node broke, if any did.
std::string play(PlantedBug bug, const std::function<void(fake::Stage&)>& story) {
  Settings settings = fake::small_pool();
  settings.planted_bug = bug;
  fake::Stage stage(settings);
  try {
    stage.start_all();
    stage.run_until(slot_start(kSlot / 2));
    story(stage);
    stage.run_for(millis(30));
  } catch (const BrokenInvariant& broken) {
    return broken.rule;
  }
  return "";
}

void expect_breach(PlantedBug bug, std::string_view rule, const std::function<void(fake::Stage&)>& story) {
  EXPECT_EQ(play(PlantedBug::kNone, story), "");
  EXPECT_EQ(play(bug, story), rule);
}

void send_a_block(fake::Stage& stage) { stage.cell().add(kSlot, kUser, 0); }

TEST(Invariants, StopAnAckBeforeTheSecondCopy) {
  expect_breach(PlantedBug::kAckBeforeCopy, "an ACK needs holders in two failure domains", send_a_block);
}

TEST(Invariants, StopADeliveryBeyondTheMark) {
  expect_breach(PlantedBug::kDeliverPastMark, "a block beyond the mark is delivered only in doubt",
                send_a_block);
}

TEST(Invariants, StopADeliveryOutOfOrder) {
  expect_breach(PlantedBug::kSkipGaps, "a block is delivered at its ledger's cursor", [](fake::Stage& stage) {
    stage.passes = [](const fake::Packet& packet, NodeId /*to*/) { return !packet.has(Relay::kType); };
    send_a_block(stage);
    stage.cell().add(kSlot + 1, kUser, 1);
    stage.run_until(slot_start(2 * kSlot));
    stage.play({NodeId::server(0)}, NodeId::upper(0), [&](Outbox& outbox) {
      outbox.add_with(Relay{{stage.run(), kUser, 1}, {stage.run()}}, fake::block_of(kUser, 1));
    });
  });
}

TEST(Invariants, StopAConfirmationBeforeTheSync) {
  expect_breach(PlantedBug::kConfirmUnsynced, "no call counts as synced before the application's word",
                [](fake::Stage& stage) {
                  stage.application.syncs = false;
                  send_a_block(stage);
                });
}

TEST(Invariants, StopAnOldSlotFromPassingForTheNext) {
  expect_breach(PlantedBug::kWrappedSlot, "bits are gathered only for the slot that they name",
                [](fake::Stage& stage) {
                  const Slot wrapped = slot_at(stage.now()) + 2 - Slot{256} * kSlotsPerFrame;
                  stage.say({NodeId::server(0)}, NodeId::site(0), SlotContext{wrapped, 1});
                });
}

}  // namespace
}  // namespace ranpool::protocol
