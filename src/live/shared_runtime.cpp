#include "live/shared_runtime.h"

#include <algorithm>

#include "live/idler.h"

namespace ranpool::live {
namespace {

// While other nodes are owed turns, a datagram waits this long for company.
constexpr Nanos kGatherTime = micros(20);
// Turns that follow each other this closely share one look at the socket.
constexpr Nanos kFreshFor = micros(10);
// Small, so that what a long turn sends leaves as it is made, and does not reach a server all at once.
constexpr std::size_t kOutboxBytes = 65'536;
// A flood must not keep the nodes from their timers.
constexpr int kMaxBatchesBeforeTurn = 8;
constexpr std::size_t kMaxUnsentTurns = 64;

}  // namespace

SharedRuntime::SharedRuntime(const Environment& environment, const std::vector<NodeSetup>& nodes)
    : environment_(&environment),
      port_(environment.ports.front()),
      sealer_(environment.keys, environment.nonces),
      outbox_(environment, *port_, sealer_, kOutboxBytes) {
  for (const NodeSetup& setup : nodes) {
    nodes_.emplace_back(setup, outbox_, environment.polls(), [this] { return busy_; });
    by_id_.emplace_back(setup.id, &nodes_.back());
  }
  std::ranges::sort(by_id_);
  unsent_.reserve(kMaxUnsentTurns);
}

HostedNode* SharedRuntime::find(NodeId id) {
  const auto found = std::ranges::lower_bound(by_id_, id, {}, [](const auto& entry) { return entry.first; });
  return found != by_id_.end() && found->first == id ? found->second : nullptr;
}

bool SharedRuntime::hand_in(const Received& received, Nanos now) {
  const std::optional<node::Envelope> envelope = sealer_.open(received.datagram);
  if (!envelope) return false;
  HostedNode* first = find(envelope->to);
  HostedNode* second = envelope->also_to ? find(envelope->also_to) : nullptr;
  for (HostedNode* node : {first, second == first ? nullptr : second}) {
    if (node == nullptr) continue;
    node->advance(now);
    node->hand_in({*envelope, node::messages_of(received.datagram), timebase_.at(received.arrived)});
  }
  return first != nullptr || second != nullptr;
}

void SharedRuntime::receive() {
  for (int batch = 0; batch < kMaxBatchesBeforeTurn; ++batch) {
    const std::span<const Received> burst = port_->receive();
    if (burst.empty() && !port_->has_more()) return;
    const Nanos now = timebase_.now();
    for (const Received& received : burst) {
      if (!hand_in(received, now)) nodes_.front().counters().add(node::Counter::rejected_datagrams);
    }
    if (!port_->has_more() && timebase_.now() - now < kGatherTime) return;
  }
}

void SharedRuntime::flush() {
  outbox_.flush(timebase_.now());
  const Nanos now = timebase_.now();
  for (const auto& [node, due] : unsent_) node->note_delay(due, now);
  unsent_.clear();
  first_unsent_ = kNever;
}

void SharedRuntime::run(const Timebase& timebase, const std::atomic<bool>& stop) {
  timebase_ = timebase;
  settle_thread(environment_->cpus, 0, timebase);
  for (HostedNode& node : nodes_) node.advance(timebase_.now());
  Idler idler(*port_, environment_->polls());
  Nanos received = kLongAgo;
  while (!stop.load(std::memory_order_relaxed)) {
    const Nanos start = timebase_.now();
    if (start - received >= kFreshFor) {
      receive();
      received = timebase_.now();
    }
    HostedNode& next = *std::ranges::min_element(nodes_, {}, &HostedNode::due);
    const Nanos due = next.due();
    const Nanos now = timebase_.now();
    const bool has_work = due <= now;
    if (has_work) {
      next.advance(now);
      next.end_turn(timebase_);
      if (!outbox_.empty()) {
        unsent_.emplace_back(&next, due);
        first_unsent_ = std::min(first_unsent_, now);
      }
    }
    if (!has_work && unsent_.empty()) {
      idler.idle(timebase_, due);
      received = kLongAgo;
      continue;
    }
    idler.note_work();
    if (!has_work || timebase_.now() - first_unsent_ >= kGatherTime || unsent_.size() == kMaxUnsentTurns) {
      flush();
    }
    const Nanos spent = timebase_.now() - start;
    busy_ += spent;
    next.counters().add(node::Counter::busy_ns, timebase_.wall_span(spent));
  }
}

}  // namespace ranpool::live
