#include "upper/intake_limit.h"

#include <gtest/gtest.h>

#include <deque>

#include "ru/intake_bucket.h"

namespace ranpool::upper {
namespace {

/// Two sites' blocks wait in one queue for the node's thread.
class FullThread : public testing::Test {
 protected:
  /// Returns what each site sent.
  std::array<std::size_t, 2> play(int slots, int capacity, std::array<std::size_t, 2> wanted) {
    std::array<std::size_t, 2> sent{};
    for (int slot = 0; slot < slots; ++slot, now += kSlotTime) {
      for (int site = 0; site < 2; ++site) {
        const std::size_t blocks = std::min(wanted[site], buckets_[site].start_plan());
        buckets_[site].spend(blocks);
        queue.insert(queue.end(), blocks, {site, now});
        sent[site] += blocks;
      }
      if (!is_running) continue;
      for (int left = capacity; left > 0 && !queue.empty(); --left, queue.pop_front()) {
        ++delivered_[queue.front().first];
        limit.on_datagram(now - queue.front().second);
      }
      if (limit.tick()) {
        limit.end_round(now, delivered_);
        delivered_ = {};
      }
      for (ru::IntakeBucket& bucket : buckets_) {
        if (const auto intake = limit.intake()) bucket.on_intake(*intake);
      }
    }
    return sent;
  }

  IntakeLimit limit;
  std::deque<std::pair<int, Nanos>> queue;
  Nanos now = 0;
  bool is_running = true;

 private:
  std::vector<ru::IntakeBucket> buckets_{2, ru::IntakeBucket(protocol::Settings{})};
  std::array<std::int64_t, 2> delivered_{};
};

TEST_F(FullThread, ASurgeGetsWhatAQuietSiteLeavesAndNoBacklogGrows) {
  const auto [quiet, surging] = play(2000, 40, {5, 100});
  EXPECT_EQ(quiet, 2000 * 5);
  EXPECT_GT(surging, 2000 * 28);
  EXPECT_LT(queue.size(), 10 * 40);
}

TEST_F(FullThread, TheLimitEndsAfterTheSurge) {
  play(200, 40, {5, 100});
  EXPECT_TRUE(limit.intake());
  play(600, 40, {5, 5});
  EXPECT_FALSE(limit.intake());
}

TEST_F(FullThread, TheLimitEndsWithItsNode) {
  play(200, 40, {5, 100});
  is_running = false;
  play(protocol::Intake::kLasts, 40, {5, 100});
  EXPECT_EQ(play(10, 40, {5, 100})[1], 1000);
}

TEST_F(FullThread, AStallCostsALightLoadNothing) {
  for (const int stall : {3, 20, 400}) {
    is_running = false;
    play(stall, 40, {2, 12});
    is_running = true;
    EXPECT_EQ(play(1000, 40, {2, 12})[1], 12'000);
  }
}

}  // namespace
}  // namespace ranpool::upper
