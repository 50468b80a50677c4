// T7100: over a network, a look at the log's claim takes longer than the shortest lease.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "api/durable_application.h"
#include "durable/faulty_storage.h"
#include "support/temp_dir.h"

namespace ranpool {
namespace {

struct Counter final : Receiver {
  void restore(Bytes /*checkpoint*/) override {}
  void take(const Record& /*record*/) override { ++taken; }
  std::vector<std::uint8_t> checkpoint() override { return {}; }

  int taken = 0;
};

TEST(DistantStorage, RecordsShareALookAtTheClaim) {
  constexpr int kRecords = 500;
  const TempDir temporary;
  std::atomic<int> reads = 0;
  const FaultyStorage storage([&](FaultyStorage::Call call, const std::filesystem::path& /*file*/) {
    if (call != FaultyStorage::Call::kRead) return 0;
    ++reads;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return 0;
  });
  Counter counter;
  DurableApplication application(temporary.path() / "log", counter);
  application.claim(0);
  while (!application.ledger(0)) std::this_thread::yield();
  while (!application.resume(0)) std::this_thread::yield();

  const std::uint8_t byte = 'a';
  for (Seq seq = 0; seq < kRecords; ++seq)
    application.deliver({.seq = seq, .bytes = {&byte, 1}}, {0, 0, {1}}, 0);
  application.unsynced(0);
  application.finish();

  EXPECT_EQ(counter.taken, kRecords);
  EXPECT_LT(reads, kRecords / 5);
}

}  // namespace
}  // namespace ranpool
