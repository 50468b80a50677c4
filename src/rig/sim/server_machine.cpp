#include "rig/sim/server_machine.h"

#include <algorithm>
#include <stdexcept>

namespace ranpool::rig::sim {
namespace {
using node::kRoundInterval;
using node::kShortestInterval;

constexpr std::uint64_t kStallSeed = 0x7374616C6C;
// Any other happening is the end of that core's activity.
constexpr std::uint32_t kRoundAlarm = 1 << 20;
}  // namespace

ServerMachine::ServerMachine(const World& world, NodeId id, phy::Phy& phy)
    : Machine(world, id),
      phy_(phy),
      cores_(world.scenario.settings.cores_per_server),
      load_(world.scenario.settings.cores_per_server) {
  if (!world.scenario.simulation.core_stalls) return;
  Random seeds(mix(mix(world.scenario.seed, kStallSeed), id.raw()));
  for (Core& core : cores_) core.stalls = Stalls(seeds(), now());
}

void ServerMachine::start() {
  idle_.clear();
  for (Core& core : cores_) {
    core.activity = Activity::kIdle;
    end_round(core);
    idle_.push_back(&core);
  }
  inbox_.clear();
  submitted_.clear();
  jobs_ = 0;
  in_turn_ = polling_ = false;
  round_alarm_ = kNever;
  last_round_ = now();
  overhead_ = turn_time_ = 0;
  Machine::start();
  lanes_ = lanes();
  queue_.emplace(lanes_, kMaxJobs);
}

void ServerMachine::pause() {
  paused_at_ = now();
  polling_ = false;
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

void ServerMachine::wake() {
  // Rounds that found nothing are not played, but they set when the next one comes.
  if (polling_) last_round_ += (now() - last_round_) / kRoundInterval * kRoundInterval;
  // Where all cores are alike, one that finds nothing speaks for the rest.
  const bool alike = lanes_ == 1;
  for (std::size_t i = idle_.size(); i-- > 0;) {
    if (find_work(*idle_[i])) {
      idle_.erase(idle_.begin() + static_cast<std::ptrdiff_t>(i));
    } else if (alike) {
      break;
    }
  }
  const bool has_free_core = !idle_.empty();
  const Nanos due = round_due();
  polling_ = has_free_core && due == kNever;
  if (has_free_core && due < round_alarm_) {
    round_alarm_ = std::max(due, now());
    expect(round_alarm_, kRoundAlarm);
  }
}

Nanos ServerMachine::round_due() {
  if (!in_turn_ && timer_due()) return last_round_ + load_.shortest_interval();
  const bool wanted = !socket().empty() || (!in_turn_ && (!inbox_.empty() || queue_->has_done()));
  return wanted ? last_round_ + kRoundInterval : kNever;
}

bool ServerMachine::find_work(Core& core) {
  if (const Nanos back = core.stalls.next_running(now()); back > now()) {
    core.activity = Activity::kStalled;
    core.ends = back;
    expect(back, index_of(core));
    return true;
  }
  const int lane = index_of(core) % lanes_;
  // However many packets come, a core spends some of its time on the jobs that they bring.
  if (now() < round_due() || now() < core.round_ended + kShortestInterval) {
    if (const auto step = queue_->take(lane, clock())) {
      run(core, *step);
      return true;
    }
  }
  if (now() < round_due()) return false;
  begin_round(core);
  return true;
}

void ServerMachine::begin_round(Core& core) {
  last_round_ = now();
  Nanos cost = kPollCost;
  while (!socket().empty() && core.batch.size() < kReceiveBatch) {
    core.batch.push_back(socket().pop());
    cost += kReceiveCost.of(core.batch.back().packet->size());
  }
  occupy(core, Activity::kReceiving, cost);
}

void ServerMachine::take_turn(Core& core) {
  in_turn_ = true;
  load_.update(now(), counters().get(node::Counter::busy_ns));
  turn_cost_ = kTurnCost;
  begin_turn();
  const std::int64_t refused = refusals();
  for (const Arrival& arrival : inbox_) {
    const bool is_read = arrival.packet->envelope.from.kind() == NodeKind::kServer;
    spend_in_turn((is_read ? kHandleCost : kKeepCost).of(arrival.packet->size()));
    hand_in(arrival);
  }
  inbox_.clear();
  while (node::Job* job = queue_->pop_done()) {
    spend_in_turn(kJobDoneCost);
    --jobs_;
    hand_back(*job);
  }
  end_turn();
  spend_in_turn((refusals() - refused) * kRefusalCost);
  core.sends.swap(outbox());
  occupy(core, Activity::kTurn, turn_cost_);
}

std::int64_t ServerMachine::refusals() {
  return counters().get(node::Counter::refused_link) + counters().get(node::Counter::refused_cores);
}

void ServerMachine::spend_in_turn(Nanos cost) {
  turn_cost_ += cost;
  date_events(turn_cost_);
}

void ServerMachine::send(Bytes datagram) {
  spend_in_turn(kComposeCost.of(datagram.size()));
  Machine::send(datagram);
}

void ServerMachine::send_in_place(MutableBytes datagram, const Buffer& /*memory*/) {
  spend_in_turn(kComposeCost.each);
  Machine::send(datagram);
}

void ServerMachine::submit(node::Job& job) {
  if (++jobs_ > kMaxJobs) throw std::logic_error(id().name() + " has more jobs than its runtime holds");
  spend_in_turn(kSubmitCost);
  submitted_.push_back(&job);
}

bool ServerMachine::send_next(Core& core) {
  if (core.sent < core.sends.size()) {
    const Packet& packet = *core.sends[core.sent];
    const NodeId hop =
        crosses_fronthaul(id(), packet.envelope.to) ? NodeId::the_switch() : packet.envelope.to;
    const bool is_new = std::ranges::find(core.hops, hop) == core.hops.end();
    if (is_new) core.hops.push_back(hop);
    occupy(core, Activity::kSending, kSendCost.of(packet.size()) + (is_new ? kDestinationCost : 0));
    return true;
  }
  end_round(core);
  return false;
}

void ServerMachine::end_round(Core& core) {
  core.batch.clear();
  core.sends.clear();
  core.hops.clear();
  core.sent = 0;
  core.round_ended = now();
}

void ServerMachine::run(Core& core, const node::Step& step) {
  core.step = step;
  core.began = now();
  const bool ldpc = world().scenario.settings.phy.kind == phy::Config::Kind::kLdpc;
  const auto cost = static_cast<double>(step.run(phy_)) * (ldpc ? kLdpcSlowdown : 1);
  occupy(core, Activity::kStep, kStepCost + static_cast<Nanos>(cost));
}

void ServerMachine::occupy(Core& core, Activity activity, Nanos cost) {
  core.activity = activity;
  core.ends = core.stalls.end_of(core.stalls.next_running(now()), cost);
  if (activity != Activity::kStep) overhead_ += cost;
  if (activity == Activity::kTurn) turn_time_ += cost;
  counters().add(node::Counter::busy_ns, cost);
  if (activity != Activity::kStep) counters().add(node::Counter::overhead_ns, cost);
  if (activity == Activity::kTurn) counters().add(node::Counter::turn_ns, cost);
  expect(core.ends, index_of(core));
}

void ServerMachine::on_expected(std::uint32_t what) {
  if (what == kRoundAlarm) {
    if (now() >= round_alarm_) round_alarm_ = kNever;
    return wake();
  }
  Core& core = cores_[what];
  const bool was_sending = core.activity == Activity::kSending;
  if (!conclude(core)) {
    core.activity = Activity::kIdle;
    idle_.push_back(&core);
  } else if (was_sending) {
    return;  // nothing has changed for the other cores
  }
  if (running()) wake();
}

bool ServerMachine::conclude(Core& core) {
  switch (core.activity) {
    case Activity::kReceiving:
      std::move(core.batch.begin(), core.batch.end(), std::back_inserter(inbox_));
      if (in_turn_) {
        end_round(core);
        return false;
      }
      take_turn(core);
      return true;
    case Activity::kTurn:
      in_turn_ = false;
      for (node::Job* job : submitted_) queue_->push(*job);
      submitted_.clear();
      return send_next(core);
    case Activity::kSending:
      world().lane.send(core.sends[core.sent++]);
      return running() && send_next(core);
    case Activity::kStep: {
      // As on a real core, a stall or a pause counts as time spent on the step.
      const auto next = queue_->complete(core.step, now() - core.began, clock());
      if (next) run(core, *next);
      return next.has_value();
    }
    case Activity::kIdle:
    case Activity::kStalled:
      break;
  }
  return false;
}

}  // namespace ranpool::rig::sim
