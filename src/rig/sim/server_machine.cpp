#include "rig/sim/server_machine.h"

#include <stdexcept>

namespace ranpool::rig::sim {
namespace {
constexpr std::uint64_t kStallSeed = 0x7374616C6C;
}

ServerMachine::ServerMachine(const World& world, NodeId id, phy::Phy& phy)
    : Machine(world, id),
      phy_(phy),
      network_core_(world.scenario.network_core && world.scenario.settings.cores_per_server > 1),
      cores_(world.scenario.settings.cores_per_server) {
  if (!world.scenario.simulation.core_stalls) return;
  Random seeds(mix(mix(world.scenario.seed, kStallSeed), id.raw()));
  for (Core& core : cores_) core.stalls = Stalls(seeds(), now());
}

void ServerMachine::start() {
  idle_.clear();
  for (Core& core : cores_) {
    core.activity = Activity::kIdle;
    core.batch.clear();
    core.sends.clear();
    core.sent = 0;
    idle_.push_back(&core);
  }
  inbox_.clear();
  submitted_.clear();
  jobs_ = 0;
  in_turn_ = false;
  overhead_ = 0;
  Machine::start();
  lanes_ = lanes();
  queue_.emplace(lanes_, kMaxJobs);
}

void ServerMachine::pause() {
  paused_at_ = now();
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
  // Where all cores are alike, one that finds nothing speaks for the rest.
  const bool alike = lanes_ == 1 && !network_core_;
  for (std::size_t i = idle_.size(); i-- > 0;) {
    if (find_work(*idle_[i])) {
      idle_.erase(idle_.begin() + static_cast<std::ptrdiff_t>(i));
    } else if (alike) {
      break;
    }
  }
  // Looking for a step can turn up cancelled jobs, which the node has to be told of.
  if (!idle_.empty() && !in_turn_ && queue_->has_done() &&
      (!network_core_ || cores_.back().activity == Activity::kIdle))
    wake();
}

bool ServerMachine::find_work(Core& core) {
  if (const Nanos back = core.stalls.next_running(now()); back > now()) {
    core.activity = Activity::kStalled;
    core.ends = back;
    expect(back, index_of(core));
    return true;
  }
  const bool is_network_core = network_core_ && &core == &cores_.back();
  if (is_network_core || !network_core_) {
    // What a core has just read goes to the node before it reads more.
    if (turn_due() && (socket().empty() || !inbox_.empty())) {
      take_turn(core);
      return true;
    }
    if (!socket().empty()) {
      begin_receiving(core);
      return true;
    }
  }
  if (is_network_core) return false;
  const auto step = queue_->take(index_of(core) % lanes_, clock());
  if (step) run(core, *step);
  return step.has_value();
}

bool ServerMachine::turn_due() const {
  return !in_turn_ && (!inbox_.empty() || queue_->has_done() || timer_due());
}

void ServerMachine::begin_receiving(Core& core) {
  Nanos cost = 0;
  while (!socket().empty() && core.batch.size() < kReceiveBatch) {
    core.batch.push_back(socket().pop());
    cost += kReceiveCost.of(core.batch.back().packet->size());
  }
  occupy(core, Activity::kReceiving, cost);
}

void ServerMachine::take_turn(Core& core) {
  in_turn_ = true;
  turn_cost_ = kTurnCost;
  begin_turn();
  for (const Arrival& arrival : inbox_) {
    spend_in_turn(kHandleCost.of(arrival.packet->size()));
    hand_in(arrival);
  }
  inbox_.clear();
  while (node::Job* job = queue_->pop_done()) {
    spend_in_turn(kJobDoneCost);
    --jobs_;
    hand_back(*job);
  }
  end_turn();
  core.sends.swap(outbox());
  occupy(core, Activity::kTurn, turn_cost_);
}

void ServerMachine::spend_in_turn(Nanos cost) {
  turn_cost_ += cost;
  date_events(turn_cost_);
}

void ServerMachine::send(Bytes datagram) {
  spend_in_turn(kComposeCost.of(datagram.size()));
  Machine::send(datagram);
}

void ServerMachine::submit(node::Job& job) {
  if (++jobs_ > kMaxJobs) throw std::logic_error(id().name() + " has more jobs than its runtime holds");
  spend_in_turn(kSubmitCost);
  submitted_.push_back(&job);
}

bool ServerMachine::send_next(Core& core) {
  if (core.sent < core.sends.size()) {
    occupy(core, Activity::kSending, kSendCost.of(core.sends[core.sent]->size()));
    return true;
  }
  core.sends.clear();
  core.sent = 0;
  return false;
}

void ServerMachine::run(Core& core, const node::Step& step) {
  core.step = step;
  core.began = now();
  occupy(core, Activity::kStep, kStepCost + step.run(phy_));
}

void ServerMachine::occupy(Core& core, Activity activity, Nanos cost) {
  core.activity = activity;
  core.ends = core.stalls.end_of(core.stalls.next_running(now()), cost);
  if (activity != Activity::kStep) overhead_ += cost;
  counters().add(node::Counter::busy_ns, cost);
  expect(core.ends, index_of(core));
}

void ServerMachine::on_expected(std::uint32_t what) {
  Core& core = cores_[what];
  if (!conclude(core)) {
    core.activity = Activity::kIdle;
    idle_.push_back(&core);
  }
  if (running()) wake();
}

bool ServerMachine::conclude(Core& core) {
  switch (core.activity) {
    case Activity::kReceiving:
      std::move(core.batch.begin(), core.batch.end(), std::back_inserter(inbox_));
      core.batch.clear();
      return false;
    case Activity::kTurn:
      in_turn_ = false;
      for (node::Job* job : submitted_) queue_->push(*job);
      submitted_.clear();
      return send_next(core);
    case Activity::kSending:
      world().fabric.send(core.sends[core.sent++]);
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
