#include "rig/switch/switch.h"

#include <thread>

#include "live/environment.h"
#include "rig/switch/forwarder.h"

namespace ranpool::rig {

Fabric::Fabric(const Scenario& of_run, const live::AddressBook& book, history::StreamRecorder& history,
               node::Counters& counters)
    : scenario(&of_run),
      routes(book, NodeId::the_switch()),
      links(of_run.settings),
      history_(&history),
      counters_(&counters) {}

Nanos Fabric::in_order(bool uplink, Nanos arrived) {
  std::atomic<Nanos>& latest = latest_[uplink ? 1 : 0].time;
  Nanos seen = latest.load(std::memory_order_relaxed);
  while (seen < arrived && !latest.compare_exchange_weak(seen, arrived, std::memory_order_relaxed)) {
  }
  return std::max(seen, arrived);
}

void Fabric::record(const history::Late& late) {
  const std::scoped_lock lock(mutex_);
  history_->record(late);
}

void Fabric::count(std::int64_t in, std::int64_t out, live::WallNanos busy) {
  const std::scoped_lock lock(mutex_);
  counters_->add(node::Counter::datagrams_in, in);
  counters_->add(node::Counter::datagrams_out, out);
  counters_->add(node::Counter::busy_ns, busy);
}

Switch::Switch(Fabric& fabric, const std::vector<Port>& ports, std::vector<int> cpus, Life life)
    : cpus_(std::move(cpus)) {
  for (const Port& port : ports) {
    const std::uint64_t seed = mix(mix(fabric.scenario->seed, life), forwarders_.size());
    forwarders_.push_back(std::make_unique<Forwarder>(fabric, port, !cpus_.empty(), seed));
  }
}

Switch::~Switch() = default;

void Switch::run(const live::Timebase& timebase, const std::atomic<bool>& stop) {
  const auto forward = [&](std::size_t index) {
    live::settle_thread(cpus_, index, timebase);
    forwarders_[index]->run(timebase, stop);
  };
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < forwarders_.size(); ++index) threads.emplace_back(forward, index);
  forward(0);
}

}  // namespace ranpool::rig
