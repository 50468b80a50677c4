// The server runtime in which one core did a whole round, and any core the next. It lost to the one in
// src/live: see journal/the-turn.md. Kept for reading; it is not built.

#include "live/server_runtime.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "live/inbox.h"
#include "node/rounds.h"

namespace ranpool::live {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

using node::kRoundInterval;
using node::kShortestInterval;

// How long other cores leave a round to the core that did the last.
constexpr Nanos kFirstClaim = micros(10);
// The node's clock goes no further than this past the last reading of the socket, so that a long turn or a
// stall does not look like another's silence.
constexpr Nanos kFreshFor = micros(50);
// A sleeping core is woken to help one that has been busy this long. In stretched time few are needed.
constexpr Nanos kBacklogBeforeHelp = micros(20);
// For the same reason its timers wait while the socket has a backlog, but a flood must not stop them.
constexpr int kMaxTurnsPutOff = 2;
constexpr std::size_t kOutboxBytes = std::size_t{2} << 20;
constexpr Nanos kPublishInterval = micros(500);

/// Air time that one thread adds to and others read.
class TimeSpent {
 public:
  void add(Nanos span) { total_.store(total() + span, kRelaxed); }
  Nanos total() const { return total_.load(kRelaxed); }

 private:
  alignas(64) std::atomic<Nanos> total_ = 0;
};

}  // namespace

struct ServerRuntime::Batch {
  explicit Batch(const Environment& environment) : inbox(environment) {}

  Inbox inbox;
  Batch* next = nullptr;
  std::atomic<bool> waiting = false;
};

struct ServerRuntime::Core {
  explicit Core(const Environment& environment)
      : sealer(environment.keys), outbox(environment, sealer, kOutboxBytes) {}

  int lane = 0;
  std::unique_ptr<phy::Phy> phy;                ///< null if it runs no jobs
  std::vector<std::unique_ptr<Batch>> batches;  ///< empty if it does no rounds
  node::Sealer sealer;
  Outbox outbox;
  Nanos round_ended = kLongAgo;
  Nanos idle_until = kLongAgo;
  TimeSpent on_rounds;
  TimeSpent on_jobs;
};

ServerRuntime::ServerRuntime(const Environment& environment, const NodeSetup& setup, const ServerCores& cores)
    : environment_(&environment) {
  for (int index = 0; index < cores.count; ++index) {
    Core& core = *cores_.emplace_back(std::make_unique<Core>(environment));
    if (index > 0 || !cores.network_core) core.phy = cores.make_phy();
    // Sleeping threads have no cache worth following, and each hand-over would cost a wake-up.
    if (index > 0 && (cores.network_core || !environment.polls())) continue;
    for (int i = 0; i < 2; ++i) core.batches.push_back(std::make_unique<Batch>(environment));
  }
  node_.emplace(setup, cores_[0]->outbox, environment.polls(), [this] { return overhead_time(); });

  const int lanes = node_->lanes();
  int job_cores = 0;
  for (const auto& core : cores_) {
    if (core->phy) core->lane = job_cores++ % lanes;
  }
  if (job_cores < lanes) throw InputError("pool.network_core leaves a server too few cores for its jobs");
  if (lanes > 1) sleepers_to_wake_ = cores.count;
  board_.emplace(lanes);
  done_.reserve(node::Host::kMaxJobs);
}

ServerRuntime::~ServerRuntime() = default;

void ServerRuntime::run(const Timebase& timebase, const std::atomic<bool>& stop) {
  timebase_ = timebase;
  const auto be_core = [&](std::size_t index) {
    settle_thread(environment_->cpus, index, timebase_);
    work(*cores_[index], stop);
  };
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < cores_.size(); ++index) threads.emplace_back(be_core, index);
  be_core(0);
  bell_.ring(static_cast<int>(threads.size()));
}

void ServerRuntime::work(Core& core, const std::atomic<bool>& stop) {
  const bool polls = environment_->polls();
  while (!stop.load(kRelaxed)) {
    const std::uint32_t rings = polls ? 0 : bell_.rings();
    const Nanos now = timebase_.now();
    if (claim_round(core, now)) {
      do_round(core, now);
    } else if (!core.phy || !run_steps(core, now)) {
      polls ? spin_pause() : sleep(core, rings);
      if (!polls) core.idle_until = timebase_.now();
    }
  }
}

Nanos ServerRuntime::round_due(const Core& core, Nanos last_round) const {
  if (core.batches.empty()) return kNever;
  Nanos due = std::clamp(node_->wake(), last_round + kShortestInterval, last_round + kRoundInterval);
  if (last_core_.load(kRelaxed) != &core) due += kFirstClaim;
  // However many packets come, a core spends some of its time on the jobs that they bring.
  if (core.phy && board_->has_waiting(core.lane)) due = std::max(due, core.round_ended + kShortestInterval);
  return due;
}

bool ServerRuntime::claim_round(const Core& core, Nanos now) {
  Nanos last = last_round_.load(kRelaxed);
  if (now < round_due(core, last) || !last_round_.compare_exchange_strong(last, now, kRelaxed)) return false;
  last_core_.store(&core, kRelaxed);
  return true;
}

void ServerRuntime::do_round(Core& core, Nanos start) {
  const bool received = receive(core);
  const bool wanted = batches_.load(kRelaxed) != nullptr || board_->has_done() || node_->wake() <= start ||
                      put_off_.load(kRelaxed);
  if (!received && !wanted) return;
  if (!turn_taken_.exchange(true, std::memory_order_acquire)) {
    take_turn(core, start);
    turn_taken_.store(false, std::memory_order_release);
    core.outbox.flush(timebase_.now());
  }
  core.round_ended = timebase_.now();
  core.on_rounds.add(core.round_ended - start);
}

bool ServerRuntime::receive(Core& core) {
  bool received = false;
  for (const auto& batch : core.batches) {
    if (batch->waiting.load(std::memory_order_acquire)) continue;
    if (!batch->inbox.fill(core.sealer, timebase_)) break;
    received = true;
    const bool more = batch->inbox.was_full();
    batch->waiting.store(true, kRelaxed);
    batch->next = batches_.load(kRelaxed);
    while (!batches_.compare_exchange_weak(batch->next, batch.get(), std::memory_order_release, kRelaxed)) {
    }
    if (!more) break;
  }
  return received;
}

// Returns whether the newest batch emptied the socket.
bool ServerRuntime::hand_in_batches() {
  Batch* oldest = nullptr;
  for (Batch* batch = batches_.exchange(nullptr, std::memory_order_acquire); batch != nullptr;) {
    Batch* older = std::exchange(batch->next, oldest);
    oldest = std::exchange(batch, older);
  }
  bool emptied = true;
  while (oldest != nullptr) {
    Batch& batch = *std::exchange(oldest, oldest->next);
    for (const node::Datagram& datagram : batch.inbox.datagrams()) node_->hand_in(datagram);
    node_->counters().add(node::Counter::rejected_datagrams, batch.inbox.rejected());
    emptied = !batch.inbox.was_full();
    batch.waiting.store(false, std::memory_order_release);
  }
  return emptied;
}

void ServerRuntime::take_turn(Core& core, Nanos received) {
  const auto post_jobs = [&] {
    if (node_->submitted().empty()) return;
    jobs_out_ += static_cast<int>(node_->submitted().size());
    board_->post(node_->submitted());
    if (!environment_->polls() && (!core.phy || sleepers_to_wake_ > 1)) bell_.ring(sleepers_to_wake_);
  };
  node_->send_to(core.outbox);
  const Nanos start = timebase_.now();
  node_->advance(start, received + kFreshFor);
  const bool emptied = hand_in_batches();
  post_jobs();
  board_->collect(done_);
  for (node::Job* job : done_) node_->hand_back(*job);
  jobs_out_ -= static_cast<int>(done_.size());
  done_.clear();

  const Nanos now = timebase_.now();
  const bool put_off = !emptied && turns_put_off_ < kMaxTurnsPutOff;
  turns_put_off_ = put_off ? turns_put_off_ + 1 : 0;
  put_off_.store(put_off, kRelaxed);
  if (!put_off) {
    node_->advance(now, received + kFreshFor);
    node_->end_turn(timebase_);
  }
  post_jobs();
  node_->add_turn_time(timebase_.now() - start);
  if (now >= next_publication_) publish_busy_time(now);
}

void ServerRuntime::publish_busy_time(Nanos now) {
  const Nanos overhead = overhead_time();
  Nanos busy = overhead;
  for (const auto& core : cores_) busy += core->on_jobs.total();
  node::Counters& counters = node_->counters();
  counters.add(node::Counter::busy_ns, timebase_.wall_span(busy - std::exchange(busy_published_, busy)));
  counters.add(node::Counter::overhead_ns,
               timebase_.wall_span(overhead - std::exchange(overhead_published_, overhead)));
  next_publication_ = now + kPublishInterval;
}

Nanos ServerRuntime::overhead_time() const {
  Nanos total = 0;
  for (const auto& core : cores_) total += core->on_rounds.total();
  return total;
}

bool ServerRuntime::run_steps(Core& core, Nanos now) {
  std::optional<node::Step> step = board_->take(core.lane, node_->own_time(now));
  if (!step) return false;
  while (step) {
    if (!environment_->polls() && now - core.idle_until > kBacklogBeforeHelp &&
        board_->has_waiting(core.lane)) {
      bell_.ring(sleepers_to_wake_);
      now = timebase_.now();
    }
    step->run(*core.phy);
    const Nanos spent = timebase_.now() - now;
    now += spent;
    core.on_jobs.add(spent);
    const bool take_more = now < round_due(core, last_round_.load(kRelaxed));
    step = board_->complete(*step, spent, node_->own_time(now), take_more);
  }
  return true;
}

void ServerRuntime::sleep(const Core& core, std::uint32_t rings_seen) {
  if (core.phy && board_->has_waiting(core.lane)) return std::this_thread::yield();
  if (core.batches.empty()) return bell_.wait(rings_seen, kLongestSleep);
  sleep_for(timebase_.wall_until(round_due(core, last_round_.load(kRelaxed)), kLongestSleep));
  // A job's end wakes nobody, so only a server with none can wait for the network.
  if (jobs_out_ == 0 && turns_put_off_ == 0) {
    environment_->socket->wait(timebase_.wall_until(node_->wake(), kLongestSleep));
  }
}

}  // namespace ranpool::live
