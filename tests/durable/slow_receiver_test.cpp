// A receiver that has seconds of work before it must not pass for one that hangs, here or at its heir.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "api/durable_application.h"
#include "support/temp_dir.h"

namespace ranpool {
namespace {

constexpr std::size_t kBlocks = 600;

struct Progress {
  std::atomic<std::size_t> taken = 0;
  std::atomic<std::size_t> first_saved = 0;
};

class Slow final : public Receiver {
 public:
  explicit Slow(Progress& progress) : progress_(progress) {}
  void restore(Bytes /*checkpoint*/) override {}
  void take(const Record& /*record*/) override {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    ++progress_.taken;
  }
  std::vector<std::uint8_t> checkpoint() override {
    if (progress_.first_saved == 0) progress_.first_saved = progress_.taken.load();
    return {};
  }

 private:
  Progress& progress_;
};

class SlowReceiver : public testing::Test {
 protected:
  SlowReceiver() {
    application.claim(0);
    while (!application.ledger(0) || !application.resume(0)) std::this_thread::yield();
    for (Seq seq = 0; seq < kBlocks; ++seq) application.deliver({.seq = seq}, {0, 0, {1}}, 0);
  }

  TempDir temporary;
  Progress progress;
  DurableApplication application{temporary.path() / "logs",
                                 [this](int /*site*/) { return std::make_unique<Slow>(progress); }};
};

// A stall of the host only makes the batches smaller.
TEST_F(SlowReceiver, ShowsItsProgressBySyncs) {
  for (std::size_t synced = 0; synced < kBlocks; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    synced = kBlocks - application.unsynced(0);
    ASSERT_LE(synced, progress.taken + 100);
  }
}

TEST_F(SlowReceiver, LeavesItsHeirLittleToReplay) {
  application.finish();
  EXPECT_EQ(progress.taken, kBlocks);
  EXPECT_LE(progress.first_saved, 250);
}

}  // namespace
}  // namespace ranpool
