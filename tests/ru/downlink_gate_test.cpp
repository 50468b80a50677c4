#include "protocol/aired_messages.h"
#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

using fake::Packet;
using Aired = std::vector<fake::Cell::Aired>;

constexpr Slot kSlot = 6000;

/// One carrier's slot of two sections, as a server would send it.
struct Encoded {
  protocol::SlotContext context{kSlot, 1};
  RunId run = kRun;
  std::uint8_t eaxc = 1;
  std::uint16_t second_prb = 173;
  bool apart = false;  ///< the manifest and each C-plane message have a datagram of their own

  std::array<fronthaul::Section, 2> sections() const {
    return {{{0, 0, 170, eaxc, 4, fronthaul::Direction::kDownlink},
             {1, second_prb, 100, eaxc, 2, fronthaul::Direction::kDownlink}}};
  }
  fake::Block symbols() const {
    return fake::random_bytes(mix(context.slot, context.submitter),
                              sections()[0].bytes() + sections()[1].bytes());
  }
  void write(protocol::Outbox& outbox) const {
    const fake::Block bytes = symbols();
    const auto [first, second] = sections();
    const std::array<fronthaul::SectionData, 2> data{
        {{first, bytes.data()}, {second, &bytes[first.bytes()]}}};
    outbox.add_in(context, protocol::Manifest{eaxc, 2, run});
    for (const fronthaul::Section& section : sections()) {
      if (apart) outbox.flush();
      outbox.add_control(context, section);
    }
    if (apart) outbox.flush();
    for (fronthaul::UplaneWriter stream(context.slot, data); !stream.done(); outbox.flush())
      outbox.add_samples(context, stream);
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

  const Aired right = {{1, kSlot, Encoded().symbols()}};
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

TEST_F(Gate, SamplesMayOvertakeEachOther) {
  std::vector<Packet> all = packets();
  std::reverse(all.begin() + 1, all.end());
  send(all);
  EXPECT_EQ(aired(), right);
}

TEST_F(Gate, SamplesMayOvertakeTheirControlMessageAndThatItsManifest) {
  constexpr int kSlots = 20;
  Random random(1);
  Aired expected;
  for (Slot slot = kSlot; slot < kSlot + kSlots; ++slot) {
    const Encoded encoded{.context = {slot, 1}, .apart = true};
    std::vector<Packet> all = packets(encoded);
    std::ranges::reverse(all);
    if (slot > kSlot) std::ranges::shuffle(all, random);
    send(all);
    expected.push_back({1, slot, encoded.symbols()});
    stage.run_for(kSlotTime);
  }
  EXPECT_EQ(aired(), expected);
}

TEST_F(Gate, AFloodOfEarlySamplesSpoilsNothingThatComesInOrder) {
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
  cell.on_transmit = [&] { stage.host(kSite).held_up = millis(4); };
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
