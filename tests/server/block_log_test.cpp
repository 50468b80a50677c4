#include "server/storage/block_log.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace ranpool::server {
namespace {

class Log : public testing::Test {
 protected:
  struct Held {
    BlockLog::Record record;
    std::size_t size = 0;
    std::uint8_t fill = 0;
    MutableBytes bytes() const { return {static_cast<std::uint8_t*>(record.memory), size}; }
  };

  Held hold(std::size_t size) {
    const Held held{log.allocate(size), size, static_cast<std::uint8_t>(random())};
    if (held.record.memory != nullptr) std::ranges::fill(held.bytes(), held.fill);
    return held;
  }
  void release(const Held& held) {
    ASSERT_EQ(std::ranges::count(held.bytes(), held.fill), held.size);
    log.release(held.record, held.size);
  }

  static constexpr std::size_t kArenaBytes = 2 * BlockLog::kMostBytes;
  Random random{1};
  Arena arena{kArenaBytes, 0};
  BlockLog log{arena};
};

TEST_F(Log, RecordsOfAnySizeKeepTheirBytesInWhateverOrderTheyGo) {
  std::vector<Held> all;
  for (int step = 0; step < 20'000; ++step) {
    all.push_back(hold(1 + random() % (step % 10 == 0 ? 20'000 : 500)));
    ASSERT_NE(all.back().record.memory, nullptr);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(all.back().record.memory) % 64, 0);
    if (all.size() < 200) continue;
    std::swap(all[random() % all.size()], all.back());
    release(all.back());
    all.pop_back();
  }
  for (const Held& held : all) release(held);
  EXPECT_LE(log.segments(), 1);
}

TEST_F(Log, BlocksThatStayPinOnlyAFewSegmentsAndTheRestOfTheArenaIsStillUsed) {
  constexpr std::size_t kSize = 256;
  std::deque<Held> staying;
  // One for each 64 kB that passes, which would pin ten times the arena.
  for (std::size_t passed = 0; passed < 10 * kArenaBytes; passed += kSize) {
    const Held held = hold(kSize);
    ASSERT_NE(held.record.memory, nullptr);
    passed % 65'536 == 0 ? staying.push_back(held) : release(held);
  }
  for (Held held = hold(kSize); held.record.memory != nullptr; held = hold(kSize)) staying.push_back(held);
  EXPECT_GE(staying.size() * kSize, kArenaBytes - BlockLog::kMostBytes);
  for (const Held& held : staying) release(held);
  EXPECT_LE(log.segments(), 1);
  const Held again = hold(kSize);
  EXPECT_NE(again.record.offset, 0);
  release(again);
}

}  // namespace
}  // namespace ranpool::server
