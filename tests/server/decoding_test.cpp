#include "phy/pdsch_digest.h"
#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using history::End;

protocol::Settings with_ldpc() {
  protocol::Settings settings = a_site_each();
  settings.phy = {};
  return settings;
}

/// With the real receiver and LDPC decoder.
class RealDecoding : public SmallPool {
 protected:
  explicit RealDecoding(const protocol::Settings& settings = with_ldpc()) : SmallPool(settings) {}

  /// Four transmissions each of a block of one code block, and of one of several.
  void expect_never_acknowledged() {
    for (std::uint8_t transmission = 0; transmission < phy::kMaxTransmissions; ++transmission) {
      const Slot slot = kSlot + 8 * transmission;
      fake::set_transmission(cell.add(slot, 0, 0, 2), transmission);
      fake::set_transmission(cell.add(slot, kUser, 0, 60), transmission);
      EXPECT_EQ(end_of(slot, 0), End::kFailed);
      EXPECT_EQ(end_of(slot, kUser), End::kFailed);
    }
    EXPECT_EQ(holders(), 0);
    EXPECT_EQ(acks_sent(), 0);
  }
  /// One transmission is too weak, and two together are enough.
  void fail_once() {
    cell.on_air = [](const auto& /*block*/, auto& /*bytes*/, double& snr_db) { snr_db = 7; };
    cell.add(kSlot, kUser, 0, 40);
    ASSERT_EQ(end_of(kSlot), End::kFailed);
  }
  void fail_at(Slot slot, std::uint8_t transmission) {
    fake::set_transmission(cell.add(slot, kUser, 0, 40), transmission);
    ASSERT_EQ(end_of(slot), End::kFailed);
  }
  End retransmit(Slot slot) {
    fake::set_transmission(cell.add(slot, kUser, 0, 40), 1);
    return end_of(slot);
  }
};

TEST_F(RealDecoding, AFullCarrierArrivesByteForByte) {
  stage.start(kUpper);
  cell.add(kSlot, kUser, 0, 273, 20);
  EXPECT_EQ(end_of(kSlot), End::kAcked);
  stage.run_for(millis(2));
  EXPECT_EQ(stage.application.delivered.at(0).bytes,
            fake::block_of(kUser, 0, phy::short_block_bytes(273, 20)));
}

// The device computes the CRCs over what it is given, so in these three they are all valid.
TEST_F(RealDecoding, WrongBytesWithAValidCrcAreNeverAcknowledged) {
  cell.on_air = [](const auto& /*block*/, fake::Block& bytes, double& /*snr_db*/) { bytes[0] ^= 1; };
  expect_never_acknowledged();
}

TEST_F(RealDecoding, TheStandbyTriesOnlyTheLastTransmissionThatTheOwnerFails) {
  cell.on_air = [](const auto& /*block*/, fake::Block& bytes, double& /*snr_db*/) { bytes[0] ^= 1; };
  expect_never_acknowledged();
  EXPECT_EQ(stage.counter(kStandby, node::Counter::hedged_blocks), 2);
}

TEST_F(RealDecoding, AnAllZeroBlockIsNeverAcknowledged) {
  cell.on_air = [](const auto& /*block*/, fake::Block& bytes, double& /*snr_db*/) {
    std::ranges::fill(bytes, 0);
  };
  expect_never_acknowledged();
}

TEST_F(RealDecoding, TheUsersNextBlockDoesNotPassForThisOne) {
  cell.on_air = [](const ru::PlannedBlock& block, fake::Block& bytes, double& /*snr_db*/) {
    bytes = fake::block_of(block.pusch.user, block.seq + 1, bytes.size());
  };
  expect_never_acknowledged();
}

TEST_F(RealDecoding, SilenceIsNeverAcknowledged) {
  cell.on_air = [](const auto& /*block*/, fake::Block& bytes, double& /*snr_db*/) { bytes.clear(); };
  expect_never_acknowledged();
}

TEST_F(RealDecoding, ARetransmissionAloneIsNotEnough) {
  fail_once();
  for (const NodeId server : {kOwner, kStandby}) stage.start(server);
  EXPECT_EQ(retransmit(kSlot + 16), End::kFailed);
}

TEST_F(RealDecoding, ARetransmissionIsCombined) {
  fail_once();
  EXPECT_EQ(retransmit(kSlot + 8), End::kAcked);
}

TEST_F(RealDecoding, TheStandbyCombinesAfterTheOwnersCrash) {
  fail_once();
  cell.before_plan = [&](Slot slot) {
    if (slot == kSlot + 10) stage.kill(kOwner);
  };
  EXPECT_EQ(retransmit(kSlot + 8), End::kAcked);
  EXPECT_EQ(stage.host(kStandby).combines.at(0).held, 1);
}

TEST_F(RealDecoding, AStandbyThatStalledThroughASlotStillHasItsSoftState) {
  stage.run_until(slot_start(kSlot - 3));
  stage.stall(kStandby, slot_start(kSlot + 3));
  fail_once();
  stage.kill(kOwner);
  EXPECT_EQ(retransmit(kSlot + 24), End::kAcked);
}

TEST_F(RealDecoding, SoftStateOutlivesAPassThatLeftNoCopyHere) {
  fail_once();
  // The owner passes it, copies it to another server, and dies. No ACK reaches the site.
  lose<protocol::Copy, protocol::Verdict>();
  constexpr Slot kSecond = kSlot + 8;
  fake::set_transmission(cell.add(kSecond, kUser, 0, 40), 1);
  stage.run_until(slot_start(kSecond + 3));
  stage.say({kOwner}, kStandby, protocol::Done{{kSecond, 0, 0}, protocol::Done::Step::kPassed});
  stage.kill(kOwner);
  ASSERT_EQ(end_of(kSecond), End::kMissed);
  stage.passes = {};
  EXPECT_EQ(retransmit(kSlot + 32), End::kAcked);
}

TEST_F(RealDecoding, ARestartedOwnerGetsSoftStateThatItAsksForJustAfterTheDeadline) {
  cell.on_air = [](const auto& /*block*/, auto& /*bytes*/, double& snr_db) { snr_db = 7; };
  cell.add(kSlot, kUser, 0, 40);
  const Nanos deadline = stage.settings.deadline_of(kSlot);
  const Slot soonest = slot_at(deadline) + stage.settings.plan_lead_slots;
  fake::set_transmission(cell.add(soonest, kUser, 0, 40), 1);
  stage.run_until(deadline - 2 * kSlotTime);
  stage.start(kOwner);
  stage.run_until(deadline - 1);
  // It reads the plan and the Fetch before its next turn.
  stage.stall(kStandby, deadline + stage.settings.fibre_delay + micros(110));
  EXPECT_EQ(end_of(soonest), End::kAcked);
  EXPECT_EQ(stage.host(kOwner).combines.at(0).held, 1);
}

protocol::Settings four_with_ldpc() {
  protocol::Settings settings = with_ldpc();
  settings.sites = settings.servers = 4;
  return settings;
}

struct FourServers : RealDecoding {
  FourServers() : RealDecoding(four_with_ldpc()) {}
};

TEST_F(FourServers, SoftStateThatNoPlanNamesOutlivesADrainOfBothServers) {
  stage.start(kUpper);
  fail_once();
  const protocol::Pair pair = stage.sent<protocol::PlanHeader>(kSite).back().pair;
  for (const NodeId server : {pair.owner, pair.standby}) stage.host(server).duty(server).set_leaving(true);
  stage.run_for(millis(50));
  for (const NodeId server : {pair.owner, pair.standby})
    ASSERT_TRUE(stage.host(server).duty(server).has_left());
  EXPECT_EQ(retransmit(slot_at(stage.now()) + 8), End::kAcked);
}

TEST_F(RealDecoding, ARestartedOwnerFetchesTheSoftStateThatItLost) {
  fail_once();
  stage.start(kOwner);
  EXPECT_EQ(retransmit(kSlot + 12), End::kAcked);
  EXPECT_GT(stage.counter(kStandby, node::Counter::repair_bytes), 0);
}

// The site's record would not decode again: a RedecodeJob combines attempts only in the order of their slots.
TEST_F(RealDecoding, ATransmissionThatThePartnerHasFromAnEarlierRoundIsNotCombined) {
  cell.on_air = [](const auto& /*block*/, auto& /*bytes*/, double& snr_db) { snr_db = -10; };
  fail_at(kSlot, 0);
  fail_at(kSlot + 8, 1);
  const auto passed = stage.passes;
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kStandby || packet.entries<protocol::PlanEntry>().empty();
  };
  fail_at(kSlot + 16, 0);
  stage.passes = passed;
  fail_at(kSlot + 24, 2);
  ASSERT_GT(stage.counter(kStandby, node::Counter::repair_bytes), 0);
  EXPECT_EQ(stage.host(kOwner).combines.back().held, 1);
}

TEST_F(RealDecoding, TheDownlinkIsTheEncodersOutputWhicheverServerSendsIt) {
  stage.start(kUpper);
  // A site airs nothing until its run is in the ledger.
  constexpr Slot kFirst = 10;
  std::vector<fake::Cell::Aired> expected;
  phy::SecondEncoder encoder({});
  for (int index = 0; index < 30; ++index) {
    const Slot slot = kFirst + index;
    const upper::DownlinkBlock block = stage.application.add(1, slot, 5, 3, 9 * (index + 1), index % 28);
    phy::Pdsch pdsch;
    phy::expand({block.user, block.first_prb, block.prbs, block.mcs}, 1, 1, slot, pdsch);
    const Bytes bits = encoder.encode(pdsch.pdu, block.bytes);
    expected.push_back({1, slot, {bits.begin(), bits.end()}});
  }
  stage.run_until(slot_start(kFirst + 8) + micros(130));
  EXPECT_EQ(stage.counter(kStandby, node::Counter::hedged_downlink), 0);
  stage.kill(kOwner);
  stage.run_until(slot_start(kFirst + 31));
  EXPECT_GT(stage.counter(kStandby, node::Counter::hedged_downlink), 0);
  for (const fake::Cell::Aired& aired : cell.aired)
    EXPECT_TRUE(aired == expected.at(aired.slot - kFirst)) << aired.slot;
  // The owner was the dealer too, and took one slot's spare link bytes with it.
  EXPECT_GE(cell.aired.size(), expected.size() - 1);
}

}  // namespace
}  // namespace ranpool::server
