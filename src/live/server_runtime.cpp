#include "live/server_runtime.h"

#include <algorithm>
#include <thread>

#include "base/prefetch.h"
#include "live/inbox.h"

namespace ranpool::live {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

using node::kRoundInterval;
using node::kShortestInterval;

// How long the others leave a turn to the home, and the home leaves sending to the others.
constexpr Nanos kTurnPatience = micros(40);
constexpr Nanos kSendPatience = micros(12);
// A read starts this long before its turn, and serves a turn for this long after it started.
constexpr Nanos kReadAhead = micros(15);
constexpr Nanos kReadLasts = micros(30);
// The home starts no task this close to a turn.
constexpr Nanos kHomeMargin = micros(5);
// A turn leaves the rest of its datagrams to the next after this long, so that heartbeats, copies and ACKs
// do not wait for all of a slot's plans.
constexpr Nanos kLongestHandIn = micros(30);
// By the cost table, which is for warm caches.
constexpr Nanos kMostInHand = micros(12);
constexpr std::size_t kParcels = 3;
constexpr int kBatchesPerCore = 2;
// Packets that the node may keep at one time. Beyond that it copies what it needs.
constexpr std::size_t kMostLent = 384;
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
  Batch(Port& port, std::mutex& reading, Arena& packets) : inbox(port, reading, packets) {}

  Inbox inbox;
  Batch* next = nullptr;
  std::atomic<bool> waiting = false;
};

struct ServerRuntime::Parcel {
  Parcel(const Environment& environment, std::mutex& writing)
      : sealer(environment.keys, environment.nonces),
        outbox(environment, *environment.ports[0], sealer, kOutboxBytes, &writing) {}

  node::Sealer sealer;
  Outbox outbox;
};

struct ServerRuntime::Core {
  explicit Core(const Environment& environment) : sealer(environment.keys) {}

  int lane = 0;
  std::unique_ptr<phy::Phy> phy;
  std::vector<std::unique_ptr<Batch>> batches;  ///< empty if it does no rounds
  node::Sealer sealer;
  Nanos round_ended = kLongAgo;
  Nanos idle_until = kLongAgo;
  TimeSpent on_rounds;
  TimeSpent on_jobs;
};

ServerRuntime::ServerRuntime(const Environment& environment, const NodeSetup& setup, const ServerCores& cores)
    : environment_(&environment),
      packets_(make_packet_arena(environment, kBatchesPerCore * Receiver::kBatch * cores.count + kMostLent)),
      load_(cores.count) {
  for (int index = 0; index < cores.count; ++index) {
    Core& core = *cores_.emplace_back(std::make_unique<Core>(environment));
    core.phy = cores.make_phy();
    // Sleeping threads have no cache worth following, and each hand-over would cost a wake-up.
    if (index > 0 && !environment.polls()) continue;
    for (int i = 0; i < kBatchesPerCore; ++i)
      core.batches.push_back(std::make_unique<Batch>(*environment.ports[0], reading_, packets_));
  }
  has_helpers_ = !cores_.back()->batches.empty() && cores.count > 1;
  home_ = cores_[0].get();
  for (std::size_t i = 0; i < (has_helpers_ ? kParcels : 1); ++i)
    parcels_.push_back(std::make_unique<Parcel>(environment, writing_));
  node_.emplace(setup, parcels_[0]->outbox, environment.polls(), [this] { return overhead_time(); });

  const int lanes = node_->lanes();
  for (int index = 0; index < cores.count; ++index) cores_[index]->lane = index % lanes;
  if (lanes > 1) sleepers_to_wake_ = cores.count;
  board_.emplace(lanes);
  done_.reserve(node::Host::kMaxJobs);
}

ServerRuntime::~ServerRuntime() {
  for (const auto& parcel : parcels_) parcel->outbox.let_go();
}

void ServerRuntime::run(const Timebase& timebase, const std::atomic<bool>& stop) {
  timebase_ = timebase;
  read_up_to_ = timebase.now();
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
    const Nanos start = timebase_.now();
    Nanos now = start;
    if (now >= stage_due(core)) {
      bool worked = now >= send_due(core) && try_send();
      if (worked) now = timebase_.now();
      if (now >= read_due(core)) worked |= read(core, now);
      if (now >= turn_due(core)) worked |= try_turn(core, now);
      if (!has_helpers_) try_send();
      now = timebase_.now();
      if (worked) {
        core.round_ended = now;
        core.on_rounds.add(now - start);
      }
    }
    // However many packets come, the others run at least one task between stages.
    const bool turn_is_near = has_helpers_ && is_home(core) && now + kHomeMargin >= stage_due(core);
    if (turn_is_near || !run_steps(core, now)) {
      polls ? spin_pause() : sleep(core, rings);
      if (!polls) core.idle_until = timebase_.now();
    }
  }
}

Nanos ServerRuntime::round_due() const {
  const Nanos last = last_round_.load(kRelaxed);
  if (put_off_.load(kRelaxed)) return last + kShortestInterval;
  return std::clamp(node_->wake(), last + shortest_interval_.load(kRelaxed), last + kRoundInterval);
}

Nanos ServerRuntime::turn_due(const Core& core) const {
  if (core.batches.empty()) return kNever;
  if (has_helpers_)
    return is_home(core)                ? round_due()
           : turn_taken_.load(kRelaxed) ? kNever
                                        : std::max(round_due(), filled_at_.load(kRelaxed)) + kTurnPatience;
  // However many packets come, a lone core spends some of its time on the jobs that they bring.
  return board_->has_waiting(core.lane) ? std::max(round_due(), core.round_ended + kShortestInterval)
                                        : round_due();
}

Nanos ServerRuntime::read_due(const Core& core) const {
  if (!has_helpers_) return turn_due(core);
  return std::max(round_due() - (is_home(core) ? 0 : kReadAhead), read_started_.load(kRelaxed) + kReadLasts);
}

Nanos ServerRuntime::send_due(const Core& core) const {
  if (!has_helpers_ || parcels_filled_.load(kRelaxed) == parcels_sent_.load(kRelaxed) ||
      sending_.load(kRelaxed))
    return kNever;
  return is_home(core) ? filled_at_.load(kRelaxed) + kSendPatience : kLongAgo;
}

Nanos ServerRuntime::stage_due(const Core& core) const {
  return std::min({read_due(core), turn_due(core), send_due(core)});
}

bool ServerRuntime::try_turn(Core& core, Nanos now) {
  if (turn_taken_.exchange(true, std::memory_order_acquire)) return false;
  last_round_.store(now, kRelaxed);
  home_.store(&core, kRelaxed);
  const std::size_t filled = parcels_filled_.load(kRelaxed);
  const bool wanted = (batches_.load(kRelaxed) != nullptr || board_->has_done() || node_->wake() <= now ||
                       put_off_.load(kRelaxed)) &&
                      filled - parcels_sent_.load(std::memory_order_acquire) < parcels_.size();
  if (wanted) {
    Parcel& parcel = *parcels_[filled % parcels_.size()];
    take_turn(parcel);
    if (!parcel.outbox.empty()) parcels_filled_.store(filled + 1, std::memory_order_release);
  }
  turn_taken_.store(false, std::memory_order_release);
  return wanted;
}

// One core at a time, because a site cannot place samples that overtake their C-plane message.
bool ServerRuntime::try_send() {
  if (sending_.exchange(true, std::memory_order_acquire)) return false;
  const std::size_t sent = parcels_sent_.load(kRelaxed);
  const bool waiting = sent != parcels_filled_.load(std::memory_order_acquire);
  if (waiting) {
    parcels_[sent % parcels_.size()]->outbox.flush(timebase_.now());
    parcels_sent_.store(sent + 1, std::memory_order_release);
  }
  sending_.store(false, std::memory_order_release);
  return waiting;
}

bool ServerRuntime::read(Core& core, Nanos now) {
  Nanos last = read_started_.load(kRelaxed);
  if (has_helpers_ &&
      (now < last + kReadLasts || !read_started_.compare_exchange_strong(last, now, kRelaxed)))
    return false;
  bool looked = false;
  bool received = false;
  for (const auto& batch : core.batches) {
    if (batch->waiting.load(std::memory_order_acquire)) continue;
    looked = true;
    if (!batch->inbox.fill(core.sealer, timebase_)) break;
    received = true;
    const bool more = batch->inbox.was_full();
    batch->waiting.store(true, kRelaxed);
    batch->next = batches_.load(kRelaxed);
    while (!batches_.compare_exchange_weak(batch->next, batch.get(), std::memory_order_release, kRelaxed)) {
    }
    if (!more) break;
  }
  if (looked && now > read_up_to_.load(kRelaxed)) read_up_to_.store(now, std::memory_order_release);
  return received;
}

void ServerRuntime::collect_batches() {
  Batch* oldest = nullptr;
  for (Batch* batch = batches_.exchange(nullptr, std::memory_order_acquire); batch != nullptr;) {
    Batch* older = std::exchange(batch->next, oldest);
    oldest = std::exchange(batch, older);
  }
  Batch** end = &backlog_;
  while (*end != nullptr) end = &(*end)->next;
  *end = oldest;
}

// Returns false if it got through them all, and the newest had left more in the socket.
bool ServerRuntime::hand_in_batches(Nanos until) {
  bool emptied = true;
  while (backlog_ != nullptr) {
    Batch& batch = *backlog_;
    while (!batch.inbox.is_lent()) {
      if (timebase_.now() > until) return true;
      batch.inbox.lend_packet([&](const node::Datagram& datagram) {
        // What sites and upper nodes send is mostly left unread in the turn.
        if (datagram.envelope.from.kind() == NodeKind::kServer) prefetch(datagram.messages);
        node_->hand_in(datagram);
      });
    }
    node_->counters().add(node::Counter::rejected_datagrams, batch.inbox.rejected());
    emptied = !batch.inbox.was_full();
    backlog_ = batch.next;
    batch.waiting.store(false, std::memory_order_release);
  }
  return emptied;
}

void ServerRuntime::take_turn(Parcel& parcel) {
  Nanos received = read_up_to_.load(std::memory_order_acquire);
  const auto post_jobs = [&] {
    if (node_->submitted().empty()) return;
    jobs_out_ += static_cast<int>(node_->submitted().size());
    board_->post(node_->submitted());
    if (!environment_->polls() && sleepers_to_wake_ > 1) bell_.ring(sleepers_to_wake_);
  };
  parcel.outbox.let_go();
  node_->send_to(parcel.outbox);
  const Nanos start = timebase_.now();
  node_->advance(start, received + kFreshFor);
  collect_batches();
  const bool emptied = hand_in_batches(start + (has_helpers_ ? kLongestHandIn : kNever));
  if (backlog_ != nullptr) received = backlog_->inbox.next_arrival();
  // A turn that a timer asks for is read for ahead of time, and must still count as having that time's news.
  node_->set_read_until(received + kReadAhead);
  post_jobs();
  board_->collect(done_);
  for (const node::Job* job : done_) job->warm();
  for (const node::Job* job : done_) job->fetch_results();
  for (node::Job* job : done_) node_->hand_back(*job);
  jobs_out_ -= static_cast<int>(done_.size());
  done_.clear();

  const Nanos now = timebase_.now();
  const bool put_off = !emptied && turns_put_off_ < kMaxTurnsPutOff;
  turns_put_off_ = put_off ? turns_put_off_ + 1 : 0;
  put_off_.store(put_off || backlog_ != nullptr, kRelaxed);
  if (!put_off) {
    node_->advance(now, received + kFreshFor);
    node_->end_turn(timebase_);
  }
  post_jobs();
  const Nanos end = timebase_.now();
  node_->add_turn_time(end - start);
  node_->counters().add(node::Counter::turn_ns, timebase_.wall_span(end - start));
  filled_at_.store(end, kRelaxed);
  if (now >= next_publication_) publish_busy_time(now);
}

void ServerRuntime::publish_busy_time(Nanos now) {
  const Nanos overhead = overhead_time();
  Nanos busy = overhead;
  for (const auto& core : cores_) busy += core->on_jobs.total();
  load_.update(now, busy);
  node_->set_load(load_.share());
  shortest_interval_.store(load_.shortest_interval(), kRelaxed);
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
  const auto time_for_jobs = [&] {
    return std::min(stage_due(core) - now - (is_home(core) ? kHomeMargin : 0), kMostInHand);
  };
  if (!board_->has_waiting(core.lane)) return false;
  JobBoard::Hand hand;
  board_->take(hand, core.lane, node_->own_time(now), time_for_jobs());
  if (hand.empty()) return false;
  while (!hand.empty()) {
    if (!environment_->polls() && now - core.idle_until > kBacklogBeforeHelp &&
        board_->has_waiting(core.lane)) {
      bell_.ring(sleepers_to_wake_);
      now = timebase_.now();
    }
    const Nanos start = now;
    for (const auto& [step, spent] : hand) {
      if (step.kind == node::Step::Kind::kWhole || step.kind == node::Step::Kind::kPrepare)
        step.job->fetch_inputs();
    }
    for (auto& [step, spent] : hand) {
      step.drop_if_unwanted(node_->own_time(now));
      step.run(*core.phy);
      spent = timebase_.now() - now;
      now += spent;
    }
    core.on_jobs.add(now - start);
    board_->complete(hand, core.lane, node_->own_time(now), time_for_jobs());
  }
  return true;
}

void ServerRuntime::sleep(const Core& core, std::uint32_t rings_seen) {
  if (board_->has_waiting(core.lane)) return std::this_thread::yield();
  if (core.batches.empty()) return bell_.wait(rings_seen, kLongestSleep);
  sleep_for(timebase_.wall_until(turn_due(core), kLongestSleep));
  // A job's end wakes nobody, so only a server with none can wait for the network.
  if (jobs_out_ == 0 && turns_put_off_ == 0) {
    environment_->ports[0]->wait(timebase_.wall_until(node_->wake(), kLongestSleep));
  }
}

}  // namespace ranpool::live
