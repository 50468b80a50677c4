#include <dlfcn.h>
#include <gmock/gmock.h>

#include <deque>

#include "history/buffer_recorder.h"
#include "live/server_runtime.h"
#include "live/shared_runtime.h"
#include "live/udp_port.h"
#include "phy/breaks.h"
#include "support/loopback.h"

#ifndef RANPOOL_SANITIZED
namespace {
std::atomic<time_t> seconds_stepped = 0;
std::atomic<time_t> seconds_suspended = 0;
}  // namespace

// Stands in for the C library's, so that a test can step the host's clock for this process alone.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += seconds_stepped;
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += seconds_suspended;
  return result;
}
#endif

namespace ranpool::live {
namespace {

using node::Counter;
using test::Buffer;
using test::eventually;

constexpr NodeId kServer = NodeId::server(0);
constexpr NodeId kPeer = NodeId::server(1);
constexpr NodeId kUnreachable = NodeId::server(2);  ///< at port 0, to which the kernel sends nothing

/// A node made of the test's own functions, which checks the runtime's side of the contract.
struct Script {
  std::function<void(const node::Datagram&, Nanos)> on_datagram = [](const node::Datagram&, Nanos) {};
  std::function<void(node::Job&)> on_job_done = [](node::Job&) {};
  std::function<Nanos(Nanos)> on_time = [](Nanos) { return kNever; };
  int lanes = 1;

  node::Host* host = nullptr;
  history::BufferRecorder history{kServer};
  node::Counters counters;

  NodeSetup setup(NodeId id);
};

class ScriptedNode final : public node::Node {
 public:
  explicit ScriptedNode(Script& script) : script_(&script) {}
  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    check(now);
    EXPECT_LE(datagram.arrived, now);
    script_->on_datagram(datagram, now);
  }
  void on_job_done(node::Job& job, Nanos now) override {
    check(now);
    script_->on_job_done(job);
  }
  Nanos on_time(Nanos now) override {
    check(now);
    return script_->on_time(now);
  }
  int lanes() const override { return script_->lanes; }

 private:
  void check(Nanos now) { EXPECT_LE(std::exchange(last_, now), now); }

  Script* script_;
  Nanos last_ = kLongAgo;
};

NodeSetup Script::setup(NodeId id) {
  history.begin_life(1);
  return {id, 1, &history, &counters, [this](node::Host& given) {
            host = &given;
            return std::make_unique<ScriptedNode>(*this);
          }};
}

std::unique_ptr<phy::Phy> make_modelled_phy() { return phy::make_phy({.modelled = true}); }

struct CountingJob final : node::Job {
  Nanos prepare(phy::Phy& /*phy*/) override { return 0; }
  Nanos run_task(int /*task*/, phy::Phy& /*phy*/) override {
    while (held != nullptr && *held) sleep_for(micros(100));
    ++tasks_run;
    return 0;
  }
  Nanos finish(phy::Phy& /*phy*/) override {
    EXPECT_EQ(tasks_run, task_count);
    return 0;
  }

  std::uint32_t number = 0;
  std::atomic<int> tasks_run = 0;
  const std::atomic<bool>* held = nullptr;
};

class RuntimeTest : public testing::Test {
 protected:
  RuntimeTest() {
    book.nodes = {{kServer, socket.address()},
                  {kPeer, peer.socket.address()},
                  {kUnreachable, {.port = 0}},
                  {NodeId::site(0), socket.address()},
                  {NodeId::site(1), socket.address()}};
    routes.emplace(book, kServer);
    environment = {&of_process, keys, {}, {&port.emplace(socket, *routes, of_process, false)}};
  }

  void send(NodeId to, std::uint32_t number, bool damaged = false, std::size_t size = 100) {
    Buffer bytes = test::numbered({kPeer, to, {}}, number, size);
    ASSERT_TRUE(sealer.seal(bytes));
    bytes.back() ^= damaged ? 1 : 0;
    Sender sender(peer.socket, *routes, of_peer);
    sender.add(routes->direct(kServer), bytes);
    sender.flush();
  }

  node::Keyring keys = node::Keyring::derive(node::random_key(), 3);
  node::Sealer sealer{keys};
  Socket socket;
  test::Listener peer;
  AddressBook book;
  std::optional<Routes> routes;
  node::Counters of_process;
  node::Counters of_peer;
  std::optional<UdpPort> port;
  Environment environment;
  Timebase timebase{wall_now(), 1};
};

struct Mode {
  bool polls;
  int lanes;
};

/// The server makes a job of each datagram, and answers when that is done.
class ServerRuntimeTest : public RuntimeTest, public testing::WithParamInterface<Mode> {
 protected:
  ServerRuntimeTest() {
    if (GetParam().polls) environment.cpus = allowed_cpus();
    script.lanes = GetParam().lanes;
    script.on_datagram = [this](const node::Datagram& datagram, Nanos now) {
      CountingJob& job = jobs.emplace_back();
      job.number = test::number_in(datagram.messages);
      job.deadline = now;
      job.task_count = 1 + static_cast<int>(job.number % 5);
      job.lane = static_cast<int>(job.number) % script.lanes;
      if (job.number != kHeldJob && job.number % 3 != 0) job.by_table = micros(1);
      if (job.number == kHeldJob) job.held = &held;
      if (job.number == kCancelledJob) job.cancelled = true;
      script.host->submit(job);
    };
    script.on_job_done = [this](node::Job& done) {
      const auto& job = static_cast<CountingJob&>(done);
      EXPECT_EQ(job.completed, job.number != kCancelledJob);
      script.host->send(test::numbered({kServer, kPeer, {}}, job.number));
    };
    runtime.emplace(environment, script.setup(kServer), ServerCores{3, make_modelled_phy});
  }

  static constexpr std::uint32_t kHeldJob = 1000;
  static constexpr std::uint32_t kCancelledJob = 7;
  std::atomic<bool> held = true;
  Script script;
  std::deque<CountingJob> jobs;
  std::optional<ServerRuntime> runtime;
};

TEST_P(ServerRuntimeTest, EveryJobComesBackOnceAndAnswersAreSealed) {
  constexpr std::uint32_t kCount = 200;
  {
    const test::Running running(*runtime, timebase);
    send(kServer, 0, true);
    send(kPeer, 0);
    for (std::uint32_t number = 0; number < kCount; ++number) send(kServer, number);
    ASSERT_TRUE(peer.hears(kCount));
  }
  std::set<std::uint32_t> numbers;
  for (const auto& heard : peer.heard) {
    EXPECT_TRUE(sealer.open(heard.datagram));
    numbers.insert(heard.number());
  }
  EXPECT_EQ(peer.listen(), kCount);
  EXPECT_EQ(numbers.size(), kCount);
  EXPECT_EQ(script.counters.get(Counter::rejected_datagrams), 2);
  EXPECT_GT(script.host->overhead_time(), 0);
}

TEST_P(ServerRuntimeTest, RefusedSendsAreCountedWhicheverCoreSends) {
  constexpr std::uint32_t kCount = 200;
  script.on_job_done = [this](node::Job&) {
    script.host->send(test::numbered({kServer, kUnreachable, {}}, 0));
  };
  {
    const test::Running running(*runtime, timebase);
    for (std::uint32_t number = 0; number < kCount; ++number) send(kServer, number);
    EXPECT_TRUE(eventually([&] { return of_process.get(Counter::unsent_datagrams) >= kCount; }));
  }
  EXPECT_EQ(of_process.get(Counter::unsent_datagrams), kCount);
}

// A slow node makes any traffic a flood. Some datagrams are damaged, and some come in pieces.
TEST_P(ServerRuntimeTest, WhatOtherCoresReadIsVerifiedAndHandedInOnce) {
  constexpr std::uint32_t kWave = 20;
  const auto size_of = [](std::uint32_t number) { return number % kWave == kWave / 2 ? 70'000 : 4000; };
  std::vector<std::uint32_t> numbers;
  std::vector<std::pair<Slice, Buffer>> kept;
  std::atomic<std::uint32_t> heard = 0;
  std::atomic<int> read_beside = 0;
  Nanos readers_time = 0;
  bool has_heard = false;
  script.on_datagram = [&](const node::Datagram& datagram, Nanos /*now*/) {
    const Bytes messages = datagram.messages;
    numbers.push_back(test::number_in(messages));
    if (datagram.memory != nullptr)
      kept.emplace_back(Slice{messages, *datagram.memory}, Buffer(messages.begin(), messages.end()));
    // Longer than sending takes under a sanitizer, or no queue would form for other cores to read.
    sleep_for(millis(20));
    has_heard = true;
    ++heard;
  };
  script.on_time = [&](Nanos /*now*/) {
    const Nanos before = std::exchange(readers_time, script.host->readers_time());
    if (std::exchange(has_heard, false) && readers_time > before) ++read_beside;
    return kNever;
  };
  std::uint32_t sent = 0;
  {
    const test::Running running(*runtime, timebase);
    EXPECT_TRUE(eventually([&] {
      for (; sent < heard + kWave; ++sent) {
        send(kServer, sent, false, size_of(sent));
        send(kServer, sent, true);
      }
      return read_beside >= 20;
    }));
    EXPECT_TRUE(eventually([&] { return heard >= sent; }));
  }
  std::ranges::sort(numbers);
  ASSERT_EQ(numbers.size(), sent);
  for (std::uint32_t number = 0; number < sent; ++number) ASSERT_EQ(numbers[number], number);
  EXPECT_FALSE(kept.empty());
  for (const auto& [slice, copy] : kept) ASSERT_TRUE(std::ranges::equal(slice.bytes, copy));
}

INSTANTIATE_TEST_SUITE_P(Modes, ServerRuntimeTest,
                         testing::Values(Mode{true, 1}, Mode{true, 3}, Mode{false, 1}, Mode{false, 3}));

// More than the runtime can lend, so that it must go back to letting the node copy.
TEST_F(RuntimeTest, DatagramsThatAServerKeepsAreNeverOverwritten) {
  constexpr std::uint32_t kCount = 600;
  Script script;
  std::optional<ServerRuntime> runtime(std::in_place, environment, script.setup(kServer),
                                       ServerCores{1, make_modelled_phy});
  // Not always the first ones: memory may be lent again after a datagram that had none.
  std::vector<std::pair<std::uint32_t, Slice>> kept;
  std::atomic<std::uint32_t> heard = 0;
  script.on_datagram = [&](const node::Datagram& datagram, Nanos /*now*/) {
    EXPECT_EQ(test::number_in(datagram.messages), heard);
    if (datagram.memory != nullptr) kept.emplace_back(heard, Slice{datagram.messages, *datagram.memory});
    ++heard;
  };
  {
    const test::Running running(*runtime, timebase);
    for (std::uint32_t number = 0; number < kCount; ++number) {
      send(kServer, number, false, 4000);
      ASSERT_TRUE(eventually([&] { return heard + 16 > number; }));
    }
    ASSERT_TRUE(eventually([&] { return heard == kCount; }));
  }
  EXPECT_GT(kept.size(), 100U);
  EXPECT_LT(kept.size(), kCount);
  for (const auto& [number, slice] : kept) EXPECT_EQ(test::number_in(slice.bytes), number);
}

class StalledCoreTest : public ServerRuntimeTest {};

TEST_P(StalledCoreTest, HoldsUpNeitherTurnsNorOtherJobs) {
  const test::Running running(*runtime, timebase);
  send(kServer, kHeldJob);
  for (std::uint32_t number = 1; number <= 20; ++number) {
    send(kServer, number);
    EXPECT_TRUE(peer.hears(number));
  }
  held = false;
  ASSERT_TRUE(peer.hears(21));
  EXPECT_EQ(peer.heard.back().number(), kHeldJob);
}

INSTANTIATE_TEST_SUITE_P(Modes, StalledCoreTest, testing::Values(Mode{true, 1}, Mode{false, 1}));

#ifndef RANPOOL_SANITIZED  // the sanitizers stand in for clock_gettime themselves
TEST_F(RuntimeTest, AStepOfTheHostsClockChangesNoMeasuredTime) {
  struct SteppingJob final : node::Job {
    Nanos prepare(phy::Phy& /*phy*/) override { return seconds_stepped -= 100; }
    Nanos run_task(int /*task*/, phy::Phy& /*phy*/) override { return 0; }
    Nanos finish(phy::Phy& /*phy*/) override { return 0; }
  } job;
  Script script;
  std::atomic<bool> done = false;
  script.on_datagram = [&](const node::Datagram&, Nanos) {
    seconds_stepped -= 100;
    script.host->submit(job);
  };
  script.on_job_done = [&](node::Job&) { done = true; };
  ServerRuntime runtime(environment, script.setup(kServer), {1, make_modelled_phy});
  {
    const test::Running running(runtime, timebase);
    send(kServer, 1);
    EXPECT_TRUE(eventually([&] { return done.load(); }));
  }
  seconds_stepped = 0;
  for (const Nanos span : {job.spent, script.host->overhead_time(), script.counters.get(Counter::busy_ns)})
    EXPECT_THAT(span, testing::AllOf(testing::Ge(0), testing::Lt(millis(20'000))));
}

// In a child, since the clock never goes back.
TEST(Clock, CountsTheTimeThatItsHostWasSuspended) {
  const auto exit_with_whether_it_did = [] {
    const WallNanos before = read_clocks().wall;
    seconds_suspended = 1000;
    sleep_for(millis(1));
    std::_Exit(read_clocks().wall - before >= 1000 * kWallSecond ? 0 : 1);
  };
  EXPECT_EXIT(exit_with_whether_it_did(), testing::ExitedWithCode(0), "");
}
#endif

TEST_F(RuntimeTest, AnotherCoreTellsOfAPartThatIsStuck) {
  Script script;
  std::atomic<bool> is_stuck = true;
  script.on_time = [&](Nanos) {
    while (is_stuck) sleep_for(micros(100));
    return kNever;
  };
  ServerRuntime runtime(environment, script.setup(kServer), {2, make_modelled_phy});
  const test::Running running(runtime, timebase);
  EXPECT_TRUE(eventually([&] { return script.counters.get(Counter::stuck_parts) == 1; }));
  is_stuck = false;
  EXPECT_TRUE(eventually([&] { return script.counters.get(Counter::stuck_parts) == 0; }));
}

TEST_F(RuntimeTest, TheOnlyCoreGivesAHurriedPartItsTurnInTheMiddleOfAStep) {
  struct LongJob final : node::Job {
    Nanos prepare(phy::Phy& /*phy*/) override { return 0; }
    Nanos run_task(int /*task*/, phy::Phy& /*phy*/) override {
      for (has_begun = true; !may_end; sleep_for(micros(100))) phy::Breaks::after(phy::Breaks::kEvery);
      return 0;
    }
    Nanos finish(phy::Phy& /*phy*/) override { return 0; }

    std::atomic<bool> has_begun = false;
    std::atomic<bool> may_end = false;
  } job;
  Script script;
  script.on_datagram = [&](const node::Datagram&, Nanos) { script.host->submit(job); };
  script.on_time = [&](Nanos) {
    if (job.has_begun) job.may_end = true;
    return kNever;
  };
  ServerRuntime runtime(environment, script.setup(kServer), {1, make_modelled_phy});
  const test::Running running(runtime, timebase);
  send(kServer, 1);
  EXPECT_TRUE(eventually([&] { return job.has_begun.load(); }));
  script.host->hurry();
  EXPECT_TRUE(eventually([&] { return job.may_end.load(); }));
  job.may_end = true;
}

TEST_F(RuntimeTest, AServersLongTurnDoesNotLookLikeSilence) {
  Script script;
  Nanos heard = kNever;
  std::atomic<Nanos> silence = kNever;
  script.on_datagram = [&](const node::Datagram&, Nanos now) {
    heard = now;
    // So long that a fiftieth of it outlasts a host's stall.
    sleep_for(millis(2500));
  };
  script.on_time = [&](Nanos now) {
    if (heard != kNever && silence == kNever) silence = now - heard;
    return kNever;
  };
  ServerRuntime runtime(environment, script.setup(kServer), {1, make_modelled_phy});
  const test::Running running(runtime, timebase);
  send(kServer, 1);
  ASSERT_TRUE(eventually([&] { return silence != kNever; }));
  EXPECT_LT(silence, millis(50));
}

TEST_F(RuntimeTest, WhereArrivalsAreDatedByPollingASlowServerIsToldHowUnsureTheyAre) {
  struct Polled final : Port {
    explicit Polled(Port& real) : port(real) {}
    std::span<const Received> receive() override { return port.receive(); }
    bool has_more() const override { return port.has_more(); }
    bool dates_arrivals() const override { return false; }
    void send(const node::Envelope& /*envelope*/, Bytes /*datagram*/) override {}
    void flush() override {}
    void wait(WallNanos limit) override { port.wait(limit); }
    void discard() override {}
    Port& port;
  } polled(*environment.ports.front());
  environment.ports = {&polled};
  Script script;
  std::atomic<Nanos> doubt = kNever;
  script.on_datagram = [&](const node::Datagram& datagram, Nanos) {
    if (test::number_in(datagram.messages) == 2) return doubt.store(datagram.arrival_doubt);
    send(kServer, 2);
    sleep_for(millis(5));
  };
  ServerRuntime runtime(environment, script.setup(kServer), {1, make_modelled_phy});
  const test::Running running(runtime, timebase);
  send(kServer, 1);
  ASSERT_TRUE(eventually([&] { return doubt != kNever; }));
  EXPECT_GE(doubt, timebase.at(millis(5)) - timebase.at(0));
}

TEST_F(RuntimeTest, ANodeThatIsNeverDoneDoesNotStarveItsNeighbour) {
  Script greedy;
  greedy.on_time = [](Nanos) { return kLongAgo; };
  Script modest;
  modest.on_datagram = [&](const node::Datagram& datagram, Nanos) {
    modest.host->send(test::numbered({NodeId::site(1), kPeer, {}}, test::number_in(datagram.messages)));
  };
  std::atomic<int> timers = 0;
  modest.on_time = [&](Nanos now) {
    ++timers;
    return now + micros(100);
  };
  SharedRuntime runtime(environment, {greedy.setup(NodeId::site(0)), modest.setup(NodeId::site(1))});
  const test::Running running(runtime, timebase);
  send(NodeId::site(2), 4);
  send(NodeId::site(1), 5);
  ASSERT_TRUE(peer.hears(1));
  EXPECT_EQ(peer.heard[0].number(), 5U);
  EXPECT_TRUE(eventually([&] { return timers > 20; }));
  EXPECT_EQ(greedy.counters.get(Counter::datagrams_in), 0);
  EXPECT_EQ(greedy.counters.get(Counter::rejected_datagrams), 1);
}

TEST_F(RuntimeTest, AfterAStallDatagramsComeBeforeTheTimerAndTheDelayIsRecorded) {
  // The kernel starts stamping packets a while after the first socket asks for it, and stops when the last
  // closes.
  test::Listener listener;
  ASSERT_TRUE(eventually([&] {
    const sockaddr_in own = listener.socket.address().native();
    sendto(listener.socket.number(), "?", 1, 0, reinterpret_cast<const sockaddr*>(&own), sizeof own);
    sleep_for(millis(1));
    const WallNanos unread = wall_now();
    sleep_for(millis(1));
    return listener.listen() > 0 && listener.heard.back().arrived < unread;
  }));
  Script script;
  std::atomic<int> turns = 0;
  Nanos waited = 0;
  script.on_datagram = [&](const node::Datagram& datagram, Nanos now) { waited = now - datagram.arrived; };
  script.on_time = [&](Nanos now) {
    if (turns == 0) {
      send(NodeId::site(0), 1);
      sleep_for(millis(5));
    } else {
      EXPECT_GE(waited, millis(4));
    }
    return ++turns == 1 ? now : kNever;
  };
  SharedRuntime runtime(environment, {script.setup(NodeId::site(0))});
  {
    const test::Running running(runtime, timebase);
    ASSERT_TRUE(eventually([&] { return turns >= 2; }));
  }
  EXPECT_GE(script.history.count(), 1U);
}

TEST_F(RuntimeTest, AClockThatIsSetBackStandsStill) {
  Script script;
  std::atomic<int> turns = 0;
  std::atomic<Nanos> latest = 0;
  script.on_time = [&](Nanos now) {
    latest = now;
    if (++turns == 1) script.host->step_clock(millis(1'000'000));
    if (turns == 10) script.host->step_clock(-millis(1'000'000));
    return now;
  };
  SharedRuntime runtime(environment, {script.setup(NodeId::site(0))});
  const test::Running running(runtime, timebase);
  ASSERT_TRUE(eventually([&] { return turns > 20; }));
  EXPECT_GE(latest, millis(1'000'000));
}

TEST_F(RuntimeTest, WhatArrivesWhileTheClockStandsStillIsRecordedAtItsTrueTime) {
  Script script;
  script.on_datagram = [&](const node::Datagram& datagram, Nanos) {
    script.history.record(history::Hold{.t = datagram.arrived});
  };
  Outbox outbox(environment, *port, sealer, 1 << 20);
  HostedNode node(script.setup(kServer), environment, outbox, [] { return Nanos{0}; });
  node.step_clock(millis(5));
  node.advance(millis(10));
  node.step_clock(-millis(5));
  node.advance(millis(12));
  node.hand_in({{kPeer, kServer, {}}, {}, millis(11)});

  std::vector<Nanos> times;
  script.history.finish().for_each([&]<typename Event>(const Event& event, Bytes) {
    if constexpr (std::is_same_v<Event, history::Hold>) times.push_back(event.t);
  });
  EXPECT_THAT(times, testing::ElementsAre(millis(11)));
}

}  // namespace
}  // namespace ranpool::live
