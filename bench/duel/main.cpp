// One arm of duel.py: `bench_duel CPU SCENARIO [KEY=VALUE...]`. For each line of input it replays a server's
// traffic on one core, and prints what a carrier-slot cost. Its clock stands still while the core runs
// another program, so it keeps true time on a busy machine.
#include <fmt/core.h>

#include <atomic>
#include <cstdlib>
#include <iostream>
#include <thread>

#include "live/clock.h"
#include "nr/simd/vector_target.h"
#include "rig/bench/replay.h"

namespace ranpool::live {

Instant host_clocks() asm("__real__ZN7ranpool4live11read_clocksEv");
Instant own_clocks() asm("__wrap__ZN7ranpool4live11read_clocksEv");
void own_sleep(WallNanos span) asm("__wrap__ZN7ranpool4live9sleep_forEl");

namespace {

constinit std::atomic<WallNanos> played = kWallSecond;
constinit thread_local bool is_server = true;

WallNanos thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return from_timespec(time);
}

}  // namespace

// The thread's own time takes a system call, so it is asked only after a gap.
Instant own_clocks() {
  constexpr WallNanos kGap = 60'000;
  constinit thread_local WallNanos last = 0;
  constinit thread_local WallNanos began = 0;
  WallNanos now = played.load(std::memory_order_relaxed);
  if (is_server) {
    if (last == 0) began = now - thread_time();
    const WallNanos host = host_clocks().monotonic;
    now = host - last < kGap ? now + host - last : std::max(now, began + thread_time());
    last = host;
    played.store(now, std::memory_order_relaxed);
  }
  return {now, now};
}

void own_sleep(WallNanos span) {
  for (const WallNanos end = played + span; played < end;)
    std::this_thread::sleep_for(std::chrono::nanoseconds(end - played));
}

}  // namespace ranpool::live

int main(int argc, char** argv) try {
  using namespace ranpool;  // NOLINT(google-build-using-namespace)
  if (argc < 3) throw std::invalid_argument("usage: bench_duel CPU SCENARIO [KEY=VALUE...]");
  live::is_server = false;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has started
  if (const char* target = std::getenv("DUEL_VECTORS")) nr::use_vector_target(target);
  // No work goes to the other servers, which are only a recording.
  std::vector<std::string> overrides = {"duration_s=0.5", "simulation.phy=real", "pool.sharing=false"};
  overrides.insert(overrides.end(), argv + 3, argv + argc);
  overrides.emplace_back("pool.cores_per_server=1");
  const rig::bench::Recording recording(rig::load_scenario(argv[2], overrides));
  rig::bench::Phys phys;
  for (std::string line; std::getline(std::cin, line);) {
    const rig::bench::Pass pass = rig::bench::replay(recording, 1, {std::stoi(argv[1])}, phys);
    if (pass.wrong > 0) throw std::runtime_error("blocks came out with wrong bytes");
    const auto each = [&](Nanos time) {
      return static_cast<double>(time) / 1000 * kSlotTime /
             (recording.carriers() * static_cast<double>(pass.measured));
    };
    std::cout << fmt::format(R"({{"us": {}, "us_outside_jobs": {}, "answers": {}, "missing": {}}})",
                             each(pass.busy), each(pass.overhead), pass.answers, pass.missing)
              << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
