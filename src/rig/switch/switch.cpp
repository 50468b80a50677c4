#include "rig/switch/switch.h"

#include <thread>

#include "live/environment.h"
#include "rig/switch/forwarder.h"

namespace ranpool::rig {

Fabric::Fabric(const Scenario& of_run, const live::AddressBook& book, history::StreamRecorder& history,
               node::Counters& counters, const Wire* of_processes, const MemifLinks* of_servers)
    : scenario(&of_run),
      routes(book, NodeId::the_switch(), of_run.settings.mtu),
      wire(of_processes),
      memif(of_servers),
      sends_bundles(book.bundle),
      links(of_run.settings),
      history_(&history),
      counters_(&counters),
      losses_(of_run, history) {}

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

void Fabric::record_loss(const node::Envelope& envelope, Bytes datagram) {
  if (datagram.size() < node::kEnvelopeBytes + node::kTagBytes) return;
  const std::scoped_lock lock(mutex_);
  losses_.note(envelope, datagram.first(datagram.size() - node::kTagBytes).subspan(node::kEnvelopeBytes));
}

void Fabric::count(std::int64_t in, std::int64_t out, live::WallNanos busy) {
  const std::scoped_lock lock(mutex_);
  counters_->add(node::Counter::datagrams_in, in);
  counters_->add(node::Counter::datagrams_out, out);
  counters_->add(node::Counter::busy_ns, busy);
}

Switch::Switch(Fabric& fabric, const std::vector<Port>& ports, std::vector<int> cpus, Life life)
    : cpus_(std::move(cpus)) {
  // A queue keeps to one thread, so that what it sends is not reordered.
  std::vector<std::vector<std::size_t>> queues(ports.size());
  std::array<std::vector<std::size_t>, 2> threads;
  for (std::size_t index = 0; index < ports.size(); ++index)
    threads[ports[index].uplink ? 1 : 0].push_back(index);
  std::array<std::size_t, 2> turns{};
  for (std::size_t queue = 0; fabric.wire != nullptr && queue < fabric.wire->queues().size(); ++queue) {
    locks_.emplace_back();
    const NodeId node = fabric.wire->queues()[queue].node;
    const int way = node.kind() == NodeKind::kSite ? 1 : 0;
    // Each server starts at another thread, since a few large sites may all be on the first shard.
    if (node.kind() == NodeKind::kServer && queue == fabric.wire->queue_of(node, 0))
      turns[way] = node.index();
    queues[threads[way][turns[way]++ % threads[way].size()]].push_back(queue);
  }
  for (std::size_t index = 0; index < ports.size(); ++index) {
    std::optional<WireSide> wire;
    if (fabric.wire != nullptr) wire.emplace(*fabric.wire, fabric.memif, locks_, index, queues[index]);
    const std::uint64_t seed = mix(mix(fabric.scenario->seed, life), index);
    forwarders_.push_back(
        std::make_unique<Forwarder>(fabric, ports[index], std::move(wire), !cpus_.empty(), seed));
  }
}

void Switch::discard() {
  for (const auto& forwarder : forwarders_) forwarder->discard();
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
