// W846: an upper node's machine is paused with all its clocks, so its lease on the log seems to last.
#include <gmock/gmock.h>

#include <atomic>
#include <ctime>
#include <latch>
#include <map>
#include <thread>

#include "api/durable_application.h"
#include "support/temp_dir.h"

namespace ranpool {
namespace {

std::atomic<bool>& clock_stands() {
  static std::atomic<bool> stands = false;
  return stands;
}

}  // namespace

// The linker's --wrap gives them these names.
int real_clock_gettime(clockid_t clock, timespec* now) asm("__real_clock_gettime");
int paused_clock_gettime(clockid_t clock, timespec* now) asm("__wrap_clock_gettime");

int paused_clock_gettime(clockid_t clock, timespec* now) {
  if (clock != CLOCK_BOOTTIME || !clock_stands()) return real_clock_gettime(clock, now);
  *now = {.tv_sec = 1, .tv_nsec = 0};
  return 0;
}

namespace {

/// The one byte of each record, by its number.
using Taken = std::map<std::uint64_t, std::uint8_t>;

class Machine final : Receiver {
 public:
  explicit Machine(const std::filesystem::path& folder) : application(folder, *this) {
    application.claim(0);
    while (!application.ledger(0)) std::this_thread::yield();
    while (!application.resume(0)) std::this_thread::yield();
  }
  void deliver(Seq from, Seq to, std::uint8_t byte) {
    for (Seq seq = from; seq < to; ++seq)
      application.deliver({.seq = seq, .bytes = {&byte, 1}}, {0, 0, {1}}, 0);
    application.unsynced(0);
  }

  Taken taken;
  std::function<void()> before_first = [] {};
  DurableApplication application;

 private:
  void restore(Bytes /*checkpoint*/) override {}
  void take(const Record& record) override {
    if (taken.empty()) before_first();
    taken[record.number] = record.block.bytes[0];
  }
  std::vector<std::uint8_t> checkpoint() override { return {}; }
};

class PausedMachine : public testing::Test {
 protected:
  void SetUp() override { clock_stands() = true; }
  void TearDown() override { clock_stands() = false; }
};

TEST_F(PausedMachine, TakesOnlyRecordsThatItsSuccessorHasUnderTheSameNumbers) {
  const TempDir temporary;
  const std::filesystem::path folder = temporary.path() / "log";
  std::latch is_paused(1);
  std::latch is_replaced(1);
  Machine old(folder);
  old.before_first = [&] {
    is_paused.count_down();
    is_replaced.wait();
  };
  old.deliver(0, 5, 'a');
  is_paused.wait();
  // It writes these after the pause, when its successor has given their numbers to others.
  old.deliver(5, 10, 'b');

  Machine next(folder);
  next.deliver(5, 10, 'c');
  next.application.finish();
  is_replaced.count_down();
  EXPECT_THROW(old.application.finish(), ReplacedError);

  EXPECT_EQ(next.taken.size(), 10);
  EXPECT_EQ(old.taken.size(), 5) << "the pause showed, so this is not the case that was meant";
  EXPECT_THAT(next.taken, testing::IsSupersetOf(old.taken));
}

}  // namespace
}  // namespace ranpool
