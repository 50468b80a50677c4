// A whole small pool whose devices send blocks with no check but 3GPP's CRC.
#include "custody/whole_pool.h"
#include "server/jobs.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;

constexpr NodeId kOwner = NodeId::server(0);
constexpr NodeId kStandby = NodeId::server(1);

protocol::Settings with_crc_only() {
  protocol::Settings settings = fake::small_pool();
  settings.block_check = protocol::BlockCheck::kCrc;
  settings.phy.modelled = false;
  return settings;
}

class StandardBlocks : public WholePool {
 protected:
  StandardBlocks() : WholePool(with_crc_only()) {
    cell.on_air = [this](const ru::PlannedBlock& /*block*/, fake::Block& bytes, double& /*snr_db*/) {
      bytes.back() ^= flipped;
      aired.push_back(bytes);
    };
  }

  history::End attempt(Seq seq, int prbs = 4, int mcs = 10) {
    const Slot slot = slot_at(stage.now()) + 4;
    cell.add(slot, kUser, seq, prbs, mcs);
    stage.run_until(stage.settings.deadline_of(slot));
    return cell.ended.back().outcome.end;
  }
  /// The standard's smallest blocks are shorter than the check. One of those, then one under CRC16, one under
  /// CRC24 and several code blocks.
  void send_each_kind() {
    Seq seq = 0;
    for (const auto& [prbs, mcs] : {std::pair{1, 0}, {4, 10}, {20, 10}, {60, 20}})
      ASSERT_EQ(attempt(seq++, prbs, mcs), history::End::kAcked);
    ASSERT_LT(aired.front().size(), protocol::kBlockCheckBytes);
  }
  std::vector<fake::Block> payloads() const {
    std::vector<fake::Block> all;
    for (const auto& one : application.delivered)
      all.emplace_back(one.bytes.begin(), one.bytes.end() - protocol::kBlockCheckBytes);
    return all;
  }
  /// Only this server gets the samples, and no copy leaves it.
  void let_decode_alone(NodeId server) {
    stage.passes = [server](const fake::Packet& packet, NodeId to) {
      return !packet.has(protocol::Copy::kType) && (to == server || !packet.has(fronthaul::SampleRun::kType));
    };
  }

  std::uint8_t flipped = 0;
  std::vector<fake::Block> aired;
};

TEST_F(StandardBlocks, EveryByteIsTheUsers) {
  send_each_kind();
  stage.run_for(millis(10));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(payloads(), aired);
}

TEST_F(StandardBlocks, ComeAgainFromTheThirdCopyAlone) {
  stage.kill(kUpper);
  send_each_kind();
  stage.start_all();
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(payloads(), aired);
}

TEST_F(StandardBlocks, OnlyOneCodeBlockAloneNeedsItsParityChecks) {
  std::map<int, bool> by_code_blocks;
  cell.add(slot_at(stage.now()) + 4, kUser, 0, 20, 10);
  cell.add(slot_at(stage.now()) + 6, kUser, 1, 40, 10);
  for (int step = 0; step < 600; ++step) {
    stage.run_for(micros(10));
    for (const node::Job* job : stage.host(kOwner).jobs)
      by_code_blocks[job->task_count] = dynamic_cast<const server::DecodeJob&>(*job).decoding.needs_parity;
  }
  EXPECT_THAT(by_code_blocks, ElementsAre(std::pair(1, true), std::pair(2, false)));
}

TEST_F(StandardBlocks, ServersThatPassedDifferentBytesSaySoAndTheUserGoesOn) {
  let_decode_alone(kOwner);
  ASSERT_EQ(attempt(0), history::End::kMissed);
  flipped = 1;
  let_decode_alone(kStandby);
  ASSERT_EQ(attempt(0), history::End::kMissed);
  ASSERT_EQ(held(), 2);
  flipped = 0;
  stage.passes = {};
  EXPECT_EQ(attempt(0), history::End::kAcked);
  EXPECT_EQ(attempt(1), history::End::kAcked);
  stage.run_for(millis(100));
  EXPECT_THAT(payloads(), ElementsAre(testing::AnyOf(aired[0], aired[1]), aired.back()));
  EXPECT_THAT(late(), testing::IsEmpty());
  EXPECT_EQ(held(), 0);
  EXPECT_THAT(stage.host(kStandby).logged, testing::Contains(testing::HasSubstr("with different bytes")));
}

}  // namespace
}  // namespace ranpool::custody
