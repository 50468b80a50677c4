#include "rig/sim/server_machine.h"

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "phy/breaks.h"
#include "protocol/refusal_counters.h"
#include "protocol/timing.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;
using node::Scheduler;
using protocol::refusals;

constexpr std::uint64_t kStallSeed = 0x7374616C6C;
// Any other happening is the end of that core's activity.
constexpr std::uint32_t kRoundAlarm = 1 << 20;

double price_from(NodeId sender) {
  return sender.kind() == NodeKind::kServer  ? kPrices.round
         : sender.kind() == NodeKind::kUpper ? kPrices.downlink
                                             : kPrices.samples;
}

Nanos receiving(const TransportCost& transport, const Packet& packet) {
  return cost_of(transport, &TransportCost::receive, price_from(packet.envelope.from), packet.size());
}

// The downlink is nearly all of the bytes that go to sites.
Nanos sending(const TransportCost& transport, const Packet& packet) {
  const bool is_to_site = crosses_fronthaul(packet.envelope.from, packet.envelope.to);
  return cost_of(transport, &TransportCost::send, is_to_site ? kPrices.downlink : kPrices.round,
                 packet.size());
}

Nanos handling(const Packet& packet) {
  const NodeId from = packet.envelope.from;
  return from.kind() == NodeKind::kServer
             ? kHandleCost.at(kPrices.round, kPrices.simulated_block).of(packet.size())
             : at_price(price_from(from), kKeepCost.of(packet.size()));
}

}  // namespace

ServerMachine::ServerMachine(const World& world, NodeId id, phy::Phy& phy)
    : Machine(world, id),
      phy_(phy),
      transport_(world.scenario.transport == Transport::kDpdk ? kDpdkCost : kUdpCost),
      cores_(world.scenario.settings.cores_per_server) {
  Random seeds(mix(mix(world.scenario.seed, kStallSeed), id.raw()));
  for (Core& core : cores_) core.stalls = Stalls(world.scenario.simulation, seeds(), now());
}

void ServerMachine::start() {
  const protocol::Settings& settings = world().scenario.settings;
  destroy_node();
  idle_.clear();
  for (Core& core : cores_) {
    core.activity = Activity::kIdle;
    core.step = {};
    idle_.push_back(&core);
  }
  parts_.clear();
  for (int index = 0; index <= settings.shards; ++index) parts_.emplace_back(*this, index);
  round_alarm_ = kNever;
  Machine::start();
  const protocol::Timing timing(settings);
  scheduler_.emplace(Scheduler::Shape{.cores = settings.cores_per_server,
                                      .shards = settings.shards,
                                      .lanes = node().lanes(),
                                      .window = timing.last_result - timing.samples_due});
}

void ServerMachine::pause() {
  paused_at_ = now();
  round_alarm_ = kNever;
  Machine::pause();
}

void ServerMachine::resume() {
  for (Core& core : cores_) {
    if (core.activity == Activity::kIdle) continue;
    core.ends += now() - paused_at_;
    expect(core.ends, index_of(core));
  }
  Machine::resume();
}

// The kernel hashes a datagram that names no queue, and the part that gets it drops it.
bool ServerMachine::enqueue(Arrival arrival) {
  Part& part = parts_[arrival.packet->envelope.shard % parts_.size()];
  const bool room = part.socket.push(std::move(arrival));
  poll_if_needed(part, now());
  return room;
}

void ServerMachine::poll_if_needed(const Part& part, Nanos since) {
  if (scheduler_->is_shard(part.index) && (!part.socket.empty() || scheduler_->has_done(part.index)))
    scheduler_->poll(part.index, since);
}

void ServerMachine::wake() {
  if (std::exchange(offset_seen_, clock_offset()) != clock_offset()) {
    for (const Part& part : parts_) scheduler_->poll(part.index, now());
  }
  const auto employ = [&](Core& core) {
    if (!find_work(core)) return false;
    std::erase(idle_, &core);
    return true;
  };
  for (int part = 0; part < scheduler_->parts() && !idle_.empty(); ++part) {
    Core& home = cores_[scheduler_->home_of(part)];
    if (home.activity == Activity::kIdle && now() >= scheduler_->due(part, true)) employ(home);
  }
  // Away from home all cores of a lane are alike, so one that finds nothing speaks for the rest.
  for (std::size_t index = idle_.size(); index-- > 0;) {
    if (!employ(*idle_[index]) && node().lanes() == 1) break;
  }
  set_alarm();
}

void ServerMachine::set_alarm() {
  // Jobs also end by being dropped.
  for (const Part& part : parts_) {
    if (scheduler_->has_done(part.index)) poll_if_needed(part, now());
  }
  if (idle_.empty()) return;
  Nanos due = kNever;
  for (int part = 0; part < scheduler_->parts(); ++part) {
    const bool at_home = cores_[scheduler_->home_of(part)].activity == Activity::kIdle;
    due = std::min({due, scheduler_->due(part, at_home), scheduler_->readers(part).due()});
  }
  if (due >= round_alarm_ || due > kNever / 4) return;
  round_alarm_ = std::max(due, now());
  expect(round_alarm_, kRoundAlarm);
}

bool ServerMachine::find_work(Core& core) {
  if (take_break(core)) return true;
  if (const Nanos back = core.stalls.next_running(now()); back > now()) {
    core.activity = Activity::kStalled;
    core.ends = back;
    expect(back, index_of(core));
    return true;
  }
  const std::optional<Scheduler::Work> work = scheduler_->next(index_of(core), now(), clock());
  if (!work) return false;
  core.work = *work;
  if (work->reader) {
    begin_read(core);
  } else {
    work->step ? run(core) : begin_round(core);
  }
  return true;
}

std::size_t ServerMachine::pieces_of(const Packet& packet) const {
  return (packet.size() - 1) / world().scenario.settings.mtu + 1;
}

Nanos ServerMachine::slowed(Nanos cost) const {
  return std::llround(static_cast<double>(cost) * world().scenario.simulation.slowdown);
}

void ServerMachine::begin_read(Core& core) {
  Part& part = parts_[core.work.part];
  Reader& reader = part.readers.at(core.work.reader.value());
  Nanos cost = kStepCost + transport_.poll;
  for (std::size_t packets = 0; !part.socket.empty() && packets < kReadPackets;) {
    const Packet& packet = *reader.burst.emplace_back(part.socket.pop()).packet;
    packets += pieces_of(packet);
    if (pieces_of(packet) == 1) cost += receiving(transport_, packet);
  }
  reader.has_more = !part.socket.empty();
  reader.spent = slowed(cost);
  occupy(core, Activity::kReading, cost);
}

void ServerMachine::begin_round(Core& core) {
  Part& part = parts_[core.work.part];
  node::Readers& readers = scheduler_->readers(part.index);
  const bool reads_queue = !readers.oldest();
  Nanos cost = reads_queue ? transport_.poll : 0;
  Nanos to_handle = 0;
  Nanos beside = 0;
  bool has_more = false;
  const auto has_time = [&] { return cost + to_handle < scheduler_->longest_read(part.index); };
  const auto add = [&](Arrival arrival) {
    const Packet& packet = *part.batch.emplace_back(std::move(arrival)).packet;
    if (reads_queue || pieces_of(packet) > 1) cost += receiving(transport_, packet);
    to_handle += handling(packet);
  };
  while (reads_queue && !part.socket.empty() && has_time()) add(part.socket.pop());
  for (auto oldest = readers.oldest(); oldest && has_time(); oldest = readers.oldest()) {
    Reader& reader = part.readers.at(*oldest);
    for (Arrival& arrival : reader.burst) add(std::move(arrival));
    reader.burst.clear();
    cost += kStepCost;
    beside += reader.spent;
    has_more = reader.has_more;
    readers.release(*oldest);
  }
  part.started = now();
  part.on_readers += beside;
  part.on_batch = slowed(cost + to_handle) + beside;
  part.has_backlog = reads_queue ? !part.socket.empty() : has_more || readers.oldest();
  occupy(core, Activity::kReceiving, cost);
}

void ServerMachine::take_turn(Core& core) {
  Part& part = parts_[core.work.part];
  node::Node& driven = node().part(part.index);
  if (cores_.size() > 1 && scheduler_->is_shard(part.index))
    scheduler_->readers(part.index).note_round(part.started, part.on_batch);
  turn_cost_ = at_price(kPrices.round, kTurnCost);
  begin_turn();
  const Nanos time = clock();
  const std::int64_t refused = refusals(part.counters());
  for (const Arrival& arrival : part.batch) {
    spend_in_turn(handling(*arrival.packet));
    hand_in(arrival, driven);
  }
  part.batch.clear();
  scheduler_->collect(part.index, done_);
  for (node::Job* job : done_) {
    spend_in_turn(at_price(kPrices.simulated_block, kJobDoneCost));
    --part.jobs;
    driven.on_job_done(*job, time);
  }
  done_.clear();
  part.timer = driven.on_time(time);
  spend_in_turn((refusals(part.counters()) - refused) * at_price(kPrices.simulated_block, kRefusalCost));
  part.own_counters.fold();
  part.sends.swap(outbox());
  occupy(core, Activity::kTurn, turn_cost_);
}

void ServerMachine::spend_in_turn(Nanos cost) {
  turn_cost_ += cost;
  date_events(slowed(turn_cost_));
}

void ServerMachine::Part::send(Bytes datagram) {
  machine.spend_in_turn(kComposeCost.at(kPrices.round, kPrices.simulated_block).of(datagram.size()));
  whole.send(datagram);
}

void ServerMachine::Part::send_in_place(MutableBytes datagram, const Buffer& /*memory*/) {
  machine.spend_in_turn(at_price(kPrices.downlink, kComposeCost.each));
  whole.send(datagram);
}

void ServerMachine::Part::submit(node::Job& job) {
  if (++jobs > kMaxJobs)
    throw std::logic_error(machine.id().name() + " has more jobs than its runtime holds");
  machine.spend_in_turn(at_price(kPrices.simulated_block, kSubmitCost));
  submitted.push_back(&job);
}

Nanos ServerMachine::Part::unread_time() const {
  Nanos oldest = socket.empty() ? machine.now() : socket.oldest();
  for (const Reader& reader : readers) {
    if (!reader.burst.empty()) oldest = std::min(oldest, reader.burst.front().at);
  }
  return machine.now() - oldest;
}

bool ServerMachine::send_next(Core& core) {
  Part& part = parts_[core.work.part];
  if (part.sent < part.sends.size()) {
    const Packet& packet = *part.sends[part.sent];
    const bool by_switch = crosses_fronthaul(id(), packet.envelope.to);
    const NodeId hop = by_switch ? NodeId::the_switch() : packet.envelope.to;
    const bool is_new =
        !world().scenario.simulation.bundles || std::ranges::find(part.hops, hop) == part.hops.end();
    if (is_new) part.hops.push_back(hop);
    occupy(core, Activity::kSending, sending(transport_, packet) + (is_new ? transport_.packet : 0));
    return true;
  }
  part.sends.clear();
  part.hops.clear();
  part.sent = 0;
  // As in the live runtime, a queue is read once a slot even while the node's clock stands still.
  const Nanos wake = std::min(part.timer - clock_offset(), now() + kSlotTime);
  scheduler_->end_round(index_of(core), part.index, now(), wake, part.has_backlog,
                        node().part(part.index).is_pressed());
  poll_if_needed(part, part.started);
  return false;
}

void ServerMachine::run(Core& core) {
  const bool ldpc = world().scenario.settings.phy.kind == phy::Config::Kind::kLdpc;
  std::vector<Nanos>& pieces = core.step.pieces;
  const phy::Breaks breaks([&](Nanos cost) { pieces.push_back(cost); });
  core.work.step.value().job->sealer = sealer();
  const Nanos cost = core.work.step.value().run(phy_);
  const Nanos rest = cost - std::reduce(pieces.begin(), pieces.end());
  if (rest > 0 || pieces.empty()) pieces.push_back(rest);
  for (Nanos& piece : pieces)
    piece = static_cast<Nanos>(static_cast<double>(piece) * (ldpc ? kLdpcSlowdown : 1));
  pieces.front() += kStepCost;
  std::ranges::reverse(pieces);
  core.step.work = core.work;
  core.step.spent = 0;
  run_piece(core);
}

void ServerMachine::run_piece(Core& core) {
  core.work = core.step.work;
  core.began = now();
  core.step.rounds = 0;
  occupy(core, Activity::kStep, core.step.pieces.back());
  core.step.pieces.pop_back();
}

bool ServerMachine::take_break(Core& core) {
  if (core.step.pieces.empty()) return false;
  const std::optional<int> part = core.step.rounds++ < scheduler_->parts()
                                      ? scheduler_->next_urgent(index_of(core), now())
                                      : std::nullopt;
  if (part) {
    core.work = {*part, {}};
    begin_round(core);
  } else {
    run_piece(core);
  }
  return true;
}

void ServerMachine::occupy(Core& core, Activity activity, Nanos cost) {
  cost = slowed(cost);
  core.activity = activity;
  core.ends = core.stalls.end_of(core.stalls.next_running(now()), cost);
  counters().add(Counter::busy_ns, cost);
  if (activity != Activity::kStep) counters().add(Counter::overhead_ns, cost);
  if (activity == Activity::kReading) {
    counters().add(Counter::readers_ns, cost);
  } else if (activity != Activity::kStep) {
    parts_[core.work.part].overhead += cost;
  }
  if (activity == Activity::kTurn) counters().add(Counter::turn_ns, cost);
  expect(core.ends, index_of(core));
}

void ServerMachine::on_expected(std::uint32_t what) {
  if (what == kRoundAlarm) {
    if (now() >= round_alarm_) round_alarm_ = kNever;
    return wake();
  }
  Core& core = cores_[what];
  const bool was_sending = core.activity == Activity::kSending;
  if (conclude(core)) {
    if (was_sending) return;  // nothing has changed for the other cores
  } else if (!running() || !find_work(core)) {
    core.activity = Activity::kIdle;
    idle_.push_back(&core);
  }
  if (running()) wake();
}

bool ServerMachine::conclude(Core& core) {
  Part& part = parts_[core.work.part];
  switch (core.activity) {
    case Activity::kReceiving:
      take_turn(core);
      return true;
    case Activity::kTurn:
      scheduler_->post(part.index, part.submitted);
      return send_next(core);
    case Activity::kSending:
      world().lane.send(part.sends[part.sent++]);
      return running() && send_next(core);
    case Activity::kStep: {
      // As on a real core, a stall or a pause counts as time spent on the step.
      core.step.spent += now() - core.began;
      if (take_break(core)) return true;
      const auto finish = scheduler_->end_step(core.work, core.step.spent, clock());
      if (!finish) return false;
      core.work = *finish;
      run(core);
      return true;
    }
    case Activity::kReading:
      scheduler_->end_read(core.work);
      break;
    case Activity::kIdle:
    case Activity::kStalled:
      break;
  }
  return false;
}

}  // namespace ranpool::rig::sim
