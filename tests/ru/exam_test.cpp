// A real site compares four servers, whose answers to its pings the test decides.
#include "base/random.h"
#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

using node::Counter;

protocol::Settings four_servers() {
  protocol::Settings settings = fake::small_pool();
  settings.servers = 4;
  return settings;
}

bool is_large(const fake::Packet& packet) { return packet.bytes.size() > 1000; }

class Exam : public PlayedPool {
 protected:
  Exam() : PlayedPool(four_servers()) {
    answers[NodeId::server(3)] = answers[kSpare];
    stage.logging = false;
    stage.passes = [this, answer_plans = stage.passes](const fake::Packet& packet, NodeId to) {
      if (!node::is_ping(packet.bytes)) {
        // These gaps in the echoes are the bad results, and are too short to be a silence.
        const bool is_in_gap = has_trouble && stage.now() > 0 && stage.now() % millis(10) < 2 * kSlotTime;
        return !is_in_gap && answer_plans(packet, to);
      }
      large_pings += is_large(packet) ? 1 : 0;
      if (loses(packet, to)) return false;
      fake::Packet answer = packet;
      std::swap(answer.envelope.from, answer.envelope.to);
      stage.deliver(answer, kSite, 2 * stage.settings.fibre_delay);
      return false;
    };
  }
  std::int64_t count(Counter counter) { return stage.counter(kSite, counter); }

  bool has_trouble = true;
  int large_pings = 0;
  Random random{1};
  std::function<bool(const fake::Packet&, NodeId)> loses = [](const fake::Packet&, NodeId) { return false; };
};

// V294
TEST_F(Exam, BlamesNobodyForAPolicerThatCutsRoundsShort) {
  loses = [&, last = kLongAgo, burst = 0](const fake::Packet&, NodeId) mutable {
    burst = std::exchange(last, stage.now()) == stage.now() ? burst + 1 : 1;
    return burst > 3 && random() % 4 == 0;
  };
  stage.run_until(millis(1000));
  EXPECT_GT(count(Counter::exams), 10);
  EXPECT_EQ(count(Counter::servers_found_sick), 0);
}

TEST_F(Exam, BlamesNobodyIfAllLoseLargePackets) {
  for (const unsigned one_in : {1, 2, 10}) {
    large_pings = 0;
    loses = [&, one_in](const fake::Packet& ping, NodeId) {
      return is_large(ping) && random() % one_in == 0;
    };
    stage.run_for(millis(2000));
    EXPECT_GT(large_pings, 0);
    EXPECT_EQ(count(Counter::servers_found_sick), 0) << one_in;
  }
}

TEST_F(Exam, SendsNoLargePingOverALinkThatLosesSmallOnes) {
  loses = [&](const fake::Packet&, NodeId) { return random() % 3 == 0; };
  stage.run_until(millis(1000));
  EXPECT_GT(count(Counter::exams), 10);
  EXPECT_EQ(large_pings, 0);
}

// H608
TEST_F(Exam, AServerThatStillLosesLargePacketsDecidesNoOthersRetrial) {
  for (auto& [server, answer] : answers) answer.caught_up = true;
  int lossy = 0;
  loses = [&](const fake::Packet& ping, NodeId to) { return to.index() < lossy && is_large(ping); };
  // With three of four, one stays in the pair, and so sits in every exam.
  while (lossy < 3) {
    ++lossy;
    stage.run_for(millis(4000));
  }
  ASSERT_EQ(count(Counter::servers_found_sick), 3);
  has_trouble = false;
  stage.run_for(millis(5000));
  for (const std::string& line : stage.host(kSite).logged)
    EXPECT_EQ(line.find("as well"), std::string::npos) << line;
  stage.logging = true;
  stage.run_for(millis(200));
  const NodeId in_pair = stage.sent<protocol::PlanHeader>().back().pair.other_than(NodeId::server(3));
  stage.logging = false;
  loses = [&](const fake::Packet& ping, NodeId to) { return to == in_pair && is_large(ping); };
  stage.run_for(millis(9000));
  stage.logging = true;
  stage.run_for(millis(5));
  EXPECT_FALSE(stage.sent<protocol::PlanHeader>().back().pair.has(in_pair));
}

// The twin of a live test, which cannot time it.
TEST_F(Exam, NamesAServerThatLosesAnEighthOfItsLargePacketsWithin400Ms) {
  loses = [seen = 0](const fake::Packet& ping, NodeId to) mutable {
    return to == kOwner && is_large(ping) && ++seen % 8 == 0;
  };
  stage.run_until(millis(400));
  EXPECT_EQ(count(Counter::sick_server), kOwner.index() + 1);
}

/// The parameter is how many large packets there are for each that is lost.
class ExamOfSizes : public Exam, public testing::WithParamInterface<unsigned> {};

// H295
TEST_P(ExamOfSizes, KeepsOutAServerThatLosesOnlyLargePacketsUntilItIsWell) {
  loses = [&](const fake::Packet& ping, NodeId to) {
    return to == kOwner && is_large(ping) && random() % GetParam() == 0;
  };
  stage.run_until(millis(500));
  has_trouble = false;
  while (stage.now() < millis(3000)) {
    ASSERT_EQ(count(Counter::sick_server), kOwner.index() + 1) << stage.now();
    stage.run_for(millis(5));
  }
  loses = [](const fake::Packet&, NodeId) { return false; };
  stage.run_for(millis(5000));
  EXPECT_EQ(count(Counter::sick_server), 0);
  EXPECT_EQ(count(Counter::servers_found_sick), 1);
}

INSTANTIATE_TEST_SUITE_P(OneIn, ExamOfSizes, testing::Values(1, 5));

}  // namespace
}  // namespace ranpool::ru
