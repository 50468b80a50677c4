// A third copy of sixteen transmissions has 65,535 combinations, and none of them decodes.
#include <gmock/gmock.h>

#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file plays its messages

constexpr CopyId kBlock{5, kUser, 0};
constexpr int kWidth = 9;

Settings with_crc_only() {
  Settings settings = fake::small_pool();
  settings.block_check = BlockCheck::kCrc;
  return settings;
}

fake::Block record_in_a_fade(const Settings& settings, int attempts_of_each) {
  fake::Cell cell(settings);
  cell.on_air = [](const auto& /*block*/, fake::Block& /*bytes*/, double& snr_db) { snr_db = -30; };
  fake::Block record;
  for (int index = 0; index < phy::kMaxCombined * attempts_of_each; ++index) {
    phy::Pusch& sent = cell.add(kSlot + index, kUser, 0).pusch;
    sent.transmission = static_cast<std::uint8_t>(index / attempts_of_each);
    const PackedPusch packed = pack(sent);
    const std::size_t at = record.size();
    const std::size_t samples = phy::sample_bytes(sent, kWidth);
    record.resize(at + wire_size<KeptAttempt>() + packed.tail().size() + samples);
    WireWriter writer(&record[at]);
    writer.put(KeptAttempt{sent.slot, packed.head, kWidth,
                           static_cast<std::uint8_t>(sent.antennas | KeptAttempt::kCrcOnly)});
    writer.put_bytes(packed.tail());
    record.reserve(record.size() + phy::kReadPadding);
    const site::UplinkSection section{sent, kWidth, MutableBytes(record).last(samples)};
    cell.receive({&section, 1});
  }
  return record;
}

class LongSearch : public testing::Test {
 protected:
  void send_record(int attempts_of_each) {
    const fake::Block record = record_in_a_fade(stage.settings, attempts_of_each);
    stage.start(kOwner);
    stage.play({kSite}, kOwner, [&](Outbox& outbox) {
      for (std::uint32_t index = 0; index * RecordPart::kBytes < record.size(); ++index) {
        const Bytes rest = Bytes(record).subspan(index * RecordPart::kBytes);
        outbox.add_with(RecordPart{kBlock, static_cast<std::uint32_t>(record.size()), index},
                        rest.first(std::min(rest.size(), RecordPart::kBytes)));
      }
    });
  }
  /// The tries that the server has said to have failed so far.
  std::vector<int> ask_after(Nanos span, std::uint8_t failures) {
    stage.run_for(span);
    stage.say({kSite}, kOwner, Recall{kBlock, failures});
    std::vector<int> failed;
    for (const Undecodable& said : stage.sent<Undecodable>()) failed.push_back(said.failures);
    return failed;
  }
  /// Each stall leaves room for one try.
  void wait(Nanos span) {
    stage.stall(kOwner, stage.now() + span);
    stage.run_for(span + millis(1));
  }
  bool is_searching() { return !stage.host(kOwner).jobs.empty(); }

  fake::Stage stage{with_crc_only()};
};

TEST_F(LongSearch, TheSiteHearsOfItOnceTheLikelyCombinationsHaveFailed) {
  send_record(1);
  EXPECT_THAT(ask_after(272 * fake::Stage::kJobTime, 0), testing::IsEmpty());
  EXPECT_THAT(ask_after(millis(30), 0), testing::ElementsAre(0));
  EXPECT_THAT(ask_after(millis(30), 2), testing::ElementsAre(0, 2));
  EXPECT_TRUE(is_searching());
  // The stage drops a job that is under way without its destructor.
  wait(millis(7000));
  EXPECT_FALSE(is_searching());
}

TEST_F(LongSearch, OneOfBillionsEndsWhenNobodyAsksAnyMore) {
  send_record(3);
  ask_after(millis(30), 0);
  wait(millis(5000));
  EXPECT_TRUE(is_searching());
  wait(millis(2000));
  EXPECT_FALSE(is_searching());
}

}  // namespace
}  // namespace ranpool::server
