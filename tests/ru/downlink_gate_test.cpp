#include "protocol/aired_messages.h"
#include "protocol/bit_sequence.h"
#include "protocol/pdsch_wire.h"
#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

using fake::Packet;
using Aired = std::vector<fake::Cell::Aired>;

constexpr Slot kSlot = 6000;

/// One carrier's slot of two blocks, as a server would send it.
struct Encoded {
  protocol::SlotContext context{kSlot, 1};
  RunId run = kRun;
  std::uint8_t eaxc = 1;
  std::uint16_t second_prb = 173;

  std::array<phy::ShortPdsch, 2> forms() const { return {{{4, 0, 170, 27}, {5, second_prb, 100, 7}}}; }
  /// In 256QAM and in 16QAM.
  static constexpr std::array<std::size_t, 2> kBytes = {170 * 144, 100 * 72};
  fake::Block bits() const {
    return fake::random_bytes(mix(context.slot, context.submitter), kBytes[0] + kBytes[1]);
  }
  void write(protocol::Outbox& outbox) const {
    const fake::Block both = bits();
    fake::Block all(both.size() + 2 * protocol::kMaxPdschWireBytes);
    WireWriter writer(all.data());
    for (const std::size_t index : {0, 1}) {
      protocol::write_pdsch(writer, forms()[index]);
      writer.put_bytes(Bytes(both).subspan(index * kBytes[0], kBytes[index]));
    }
    const auto total = static_cast<std::uint32_t>(writer.at() - all.data());
    protocol::BitSequenceWriter(outbox, context, {.eaxc = eaxc, .total = total, .run = run})
        .append(Bytes(all).first(total));
  }
};

class Gate : public PlayedPool {
 protected:
  Gate() {
    stage.run_until(0);
    stage.stall(kSite, slot_start(kSlot - 4));
    stage.run_until(slot_start(kSlot - 2));
  }
  std::vector<Packet> packets(const Encoded& encoded = {}, NodeId server = kOwner) {
    return fake::compose(stage.settings, {server}, kSite, stage.now(),
                         [&](auto& out) { encoded.write(out); });
  }
  void send(std::span<const Packet> all) {
    for (const Packet& packet : all) stage.deliver(packet, kSite);
  }
  Aired aired() {
    stage.run_until(slot_start(kSlot + 40));
    return cell.aired;
  }

  const Aired right = {{1, kSlot, Encoded().bits()}};
  const Nanos gate = slot_start(kSlot) + protocol::Timing(stage.settings).gate;
};

TEST_F(Gate, AWholeSlotGoesOnTheAirOnceAndAtItsTime) {
  send(packets());
  send(packets({}, kStandby));
  stage.run_until(gate - 1);
  EXPECT_TRUE(cell.aired.empty());
  stage.run_until(slot_start(kSlot));
  EXPECT_EQ(cell.aired, right);
  send(packets());
  EXPECT_EQ(aired(), right);
}

TEST_F(Gate, AnyMissingDatagramBlanksTheSlot) {
  ASSERT_GE(packets().size(), 4);
  for (std::size_t lost = 0; lost < packets().size(); ++lost) {
    std::vector<Packet> all = packets({.context = {kSlot + static_cast<Slot>(lost), 1}});
    all.erase(all.begin() + lost);
    send(all);
    send(all);
    stage.run_for(kSlotTime);
  }
  EXPECT_EQ(aired(), Aired());
}

TEST_F(Gate, LaterDatagramsMayOvertakeEachOther) {
  std::vector<Packet> all = packets();
  std::reverse(all.begin() + 1, all.end());
  send(all);
  EXPECT_EQ(aired(), right);
}

TEST_F(Gate, DatagramsMayComeInAnyOrder) {
  constexpr int kSlots = 20;
  Random random(1);
  Aired expected;
  for (Slot slot = kSlot; slot < kSlot + kSlots; ++slot) {
    const Encoded encoded{.context = {slot, 1}};
    std::vector<Packet> all = packets(encoded);
    std::ranges::reverse(all);
    if (slot > kSlot) std::ranges::shuffle(all, random);
    send(all);
    expected.push_back({1, slot, encoded.bits()});
    stage.run_for(kSlotTime);
  }
  EXPECT_EQ(aired(), expected);
}

TEST_F(Gate, AFloodOfEarlyDatagramsSpoilsNothingThatComesInOrder) {
  const std::vector<Packet> all = packets();
  for (int round = 0; round < 100; ++round) send(std::span(all).subspan(1));
  send(all);
  EXPECT_EQ(aired(), right);
}

TEST_F(Gate, TheStandbyCompletesWhatTheOwnerBegan) {
  send(std::span<const Packet>(packets()).first(2));
  send(std::span<const Packet>(packets({}, kStandby)).subspan(2));
  EXPECT_EQ(aired(), right);
}

TEST_F(Gate, TwoSubmissionsAreNeverMixed) {
  send(std::span<const Packet>(packets()).first(2));
  send(std::span<const Packet>(packets({.context = {kSlot, 2}}, kStandby)).subspan(2));
  EXPECT_EQ(aired(), Aired());
}

TEST_F(Gate, ASecondSubmissionDoesNotSpoilTheFirst) {
  send(std::span<const Packet>(packets()).first(2));
  send(packets({.context = {kSlot, 2}}, kStandby));
  send(std::span<const Packet>(packets()).subspan(2));
  EXPECT_EQ(aired(), right);
}

TEST_F(Gate, OtherSlotsWithTheSameFrameNumberOrPlaceAreNeitherAiredNorInTheWay) {
  send(std::span<const Packet>(packets()).first(2));
  for (const Slot apart : {-5120, -32, -16, 16, 32, 5120}) send(packets({.context = {kSlot + apart, 1}}));
  send(std::span<const Packet>(packets()).subspan(2));
  EXPECT_EQ(aired(), right);
  EXPECT_GT(stage.counter(kSite, node::Counter::rx_late), 0);
  EXPECT_GT(stage.counter(kSite, node::Counter::rx_early), 0);
}

TEST_F(Gate, ALateLastDatagramBlanksTheSlotEvenIfTheUnitIsBehind) {
  const std::vector<Packet> all = packets();
  send(std::span(all).first(all.size() - 1));
  stage.stall(kSite, gate + micros(20));
  stage.run_until(gate + 1);
  send(std::span(all).last(1));
  EXPECT_EQ(aired(), Aired());
}

TEST_F(Gate, ASlotThatPassedDuringAStallIsNotAired) {
  send(packets());
  stage.run_for(1);
  stage.stall(kSite, slot_end(kSlot));
  EXPECT_EQ(aired(), Aired());
}

TEST_F(Gate, AStallBetweenTwoCarriersAirsNoMoreAndIsNotVouchedFor) {
  send(packets({.eaxc = 0}));
  send(packets());
  cell.on_transmit = [&](auto /*sections*/) { stage.host(kSite).held_up = millis(4); };
  EXPECT_EQ(aired().size(), 1);
  stage.say({kUpper}, kSite, protocol::AskAired{kSlot});
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).slot, kSlot + 1);
}

TEST_F(Gate, ASlotIsNotAiredOnceTheHostsClockHasSteppedPastIt) {
  send(packets());
  stage.run_until(gate - 1);
  stage.host(kSite).host_lead = millis(5);
  EXPECT_EQ(aired(), Aired());
}

TEST_F(Gate, NorInTheTurnThatFollowsThatStep) {
  send(packets());
  stage.run_for(1);
  stage.stall(kSite, gate);
  stage.host(kSite).host_lead = millis(5);
  EXPECT_EQ(aired(), Aired());
}

TEST_F(Gate, AfterALargeStepNothingIsAiredWhileNoPeerTellsTheTime) {
  stage.host(kSite).host_lead = millis(100);
  stage.run_until(slot_start(kSlot + 100));
  send(packets({.context = {kSlot + 102, 1}}));
  stage.run_for(millis(5));
  EXPECT_EQ(cell.aired, Aired());
}

TEST_F(Gate, AnAnswerRulesOutOnlyTheStepsBeforeItsPing) {
  const auto airs_after_an_answer = [&](Nanos later_step) {
    std::optional<std::pair<NodeId, protocol::Ping>> asked;
    stage.passes = [&](const Packet& packet, NodeId to) {
      for (const protocol::Ping& ping : packet.entries<protocol::Ping>()) asked = {to, ping};
      return false;
    };
    stage.host(kSite).host_lead += millis(100);
    for (int slots = 0; slots < 10 && !asked; ++slots) stage.run_for(kSlotTime);
    stage.passes = {};
    const auto [server, ping] = asked.value();  // NOLINT(bugprone-unchecked-optional-access)
    stage.host(kSite).host_lead += later_step;
    stage.say({server}, kSite, protocol::Pong{ping.asked, ping.asked, stage.host(kSite).boot()});
    stage.run_for(millis(5));
    cell.aired.clear();
    send(packets({.context = {slot_at(stage.now()) + 2, 1}}));
    stage.run_for(millis(5));
    return !cell.aired.empty();
  };
  EXPECT_TRUE(airs_after_an_answer(0));
  EXPECT_FALSE(airs_after_an_answer(millis(100)));
}

TEST_F(Gate, AForeignCarrierAndOverlappingSectionsAreNotAired) {
  send(packets({.eaxc = 2}));
  send(packets({.eaxc = 0, .second_prb = 169}));
  send(packets());
  EXPECT_EQ(aired(), right);
}

// The site's machine was paused with all its clocks, and nothing has told it.
TEST_F(Gate, ASlotThatTheRadioRefusesByItsOwnClockIsCountedAndToldAsBlank) {
  cell.radio_slot = kSlot + 1;
  const Encoded next{.context = {kSlot + 1, 1}};
  send(packets());
  send(packets(next));
  EXPECT_EQ(aired(), Aired({{1, kSlot + 1, next.bits()}}));
  EXPECT_EQ(stage.counter(kSite, node::Counter::slots_refused_by_radio), 1);
  EXPECT_EQ(stage.counter(kSite, node::Counter::slots_aired), 1);
  stage.say({kUpper}, kSite, protocol::AskAired{kSlot});
  const auto told = stage.sent<protocol::Aired>();
  EXPECT_EQ(told.at(0).slot, kSlot);
  EXPECT_EQ(told.at(0).carriers, 0);
  EXPECT_EQ(told.at(1).carriers, 0b10);
}

TEST_F(Gate, WhatTheRadioCannotSendIsBlankAndIsToldAsSuch) {
  cell.can_send = false;
  send(packets());
  EXPECT_EQ(aired(), Aired());
  EXPECT_EQ(stage.counter(kSite, node::Counter::slots_unsupported), 1);
  stage.say({kUpper}, kSite, protocol::AskAired{kSlot});
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).slot, kSlot);
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).carriers, 0);
}

using PoolsFirstSlot = PlayedPool;

TEST_F(PoolsFirstSlot, IsToldAsAired) {
  stage.run_until(slot_start(-1));
  stage.play({kOwner}, kSite, [](auto& out) { Encoded{.context = {0, 1}}.write(out); });
  stage.run_until(slot_start(2));
  EXPECT_EQ(cell.aired.size(), 1);
  stage.say({kUpper}, kSite, protocol::AskAired{0});
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).carriers, 2);
}

TEST_F(Gate, AnUpperNodeIsNotToldThatAnothersSlotWasItsOwn) {
  send(packets());
  EXPECT_EQ(aired(), right);
  stage.say({kUpper}, kSite, protocol::AskAired{kSlot});
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).carriers, 2);
  stage.log.clear();
  stage.say({kUpper, 2}, kSite, protocol::AskAired{kSlot});
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).slot, kSlot);
  EXPECT_EQ(stage.sent<protocol::Aired>().at(0).carriers, 0);
}

TEST_F(Gate, WhatWasMeantForAnotherRunIsNotAired) {
  for (const RunId run : {RunId{0}, RunId{2}, kRun + (RunId{1} << 63)})
    send(packets({.context = {kSlot + 1, 1}, .run = run}));
  send(packets());
  EXPECT_EQ(aired(), right);
}

// Its application may have been restored, and take another user for a place's present one.
TEST_F(Gate, ANewBootOfTheUpperNodeIsNotAiredUntilItHasAnsweredForEveryPlace) {
  stage.admits = false;
  const auto airs = [&] {
    cell.aired.clear();
    stage.run_for(millis(3));
    send(packets({.context = {slot_at(stage.now()) + 2, 2}}));
    stage.run_for(millis(3));
    return !cell.aired.empty();
  };
  for (UserId user = 1; std::cmp_less(user, stage.settings.users_per_site()); ++user)
    stage.say({kUpper, 2}, kSite, kRun, protocol::Mark{{user, 0}});
  stage.say({kUpper, 2}, kSite, kRun, protocol::Mark{{0, first_seq(1)}});
  stage.say({kUpper, 2}, kSite, kRun + 1, protocol::Mark{{0, 0}});
  EXPECT_FALSE(airs());
  stage.say({kUpper, 2}, kSite, kRun, protocol::Mark{{0, 0}});
  EXPECT_TRUE(airs());
}

TEST_F(Gate, OnlyServersAreListenedTo) {
  send(packets({}, kUpper));
  EXPECT_EQ(aired(), Aired());
}

}  // namespace
}  // namespace ranpool::ru
