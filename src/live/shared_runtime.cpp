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
constexpr std::size_t kOutboxBytes = node::kMaxDatagramBytes;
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
    nodes_.emplace_back(setup, environment, outbox_, [this] { return busy_; });
    by_id_.emplace_back(setup.id, nodes_.size() - 1);
  }
  std::ranges::sort(by_id_);
  dues_.resize(nodes_.size());
  unsent_.reserve(kMaxUnsentTurns);
}

std::optional<std::size_t> SharedRuntime::find(NodeId id) const {
  const auto found = std::ranges::lower_bound(by_id_, id, {}, [](const auto& entry) { return entry.first; });
  return found != by_id_.end() && found->first == id ? std::optional(found->second) : std::nullopt;
}

bool SharedRuntime::hand_in(const Received& received, Nanos now) {
  const std::optional<node::Envelope> envelope = sealer_.open(received.datagram);
  if (!envelope) return false;
  // No datagram is for two sites, or for two upper nodes.
  std::optional<std::size_t> index = find(envelope->to);
  if (!index) index = find(envelope->also_to);
  if (!index) return false;
  HostedNode& node = nodes_[*index];
  node.advance(now);
  node.hand_in({*envelope, node::messages_of(received.datagram), timebase_.at(received.arrived)});
  dues_[*index] = node.due();
  return true;
}

void SharedRuntime::receive(Nanos until) {
  for (int batch = 0; batch < kMaxBatchesBeforeTurn; ++batch) {
    if (unread_.empty()) unread_ = port_->receive();
    if (unread_.empty() && !port_->has_more()) return;
    const Nanos start = timebase_.now();
    for (Nanos now = start; !unread_.empty();) {
      if (!hand_in(unread_.front(), now)) nodes_.front().reject(unread_.front().datagram);
      unread_ = unread_.subspan(1);
      if (until != kNever) now = timebase_.now();
      if (now >= until) return;
    }
    if (!port_->has_more() && timebase_.now() - start < kGatherTime) return;
  }
}

Nanos SharedRuntime::flush(Nanos start) {
  outbox_.flush(start);
  const Nanos now = timebase_.now();
  for (const auto& [node, due] : unsent_) node->note_delay(due, now);
  unsent_.clear();
  first_unsent_ = kNever;
  return now;
}

void SharedRuntime::run(const Timebase& timebase, const std::atomic<bool>& stop) {
  timebase_ = timebase;
  settle_thread(environment_->cpus, 0, timebase);
  for (HostedNode& node : nodes_) {
    node.begin(timebase_);
    node.advance(timebase_.now());
  }
  std::ranges::transform(nodes_, dues_.begin(), &HostedNode::due);
  Idler idler(*port_, environment_->polls());
  const bool has_uppers = by_id_.front().first.kind() == NodeKind::kUpper;
  Nanos received = kLongAgo;
  Nanos read_until = kNever;
  for (Nanos now = timebase_.now(); !stop.load(std::memory_order_relaxed);) {
    const Nanos start = now;
    if (now - received >= kFreshFor) {
      receive(read_until);
      received = now = timebase_.now();
    }
    const auto least = std::ranges::min_element(dues_);
    HostedNode& next = nodes_[least - dues_.begin()];
    const Nanos due = *least;
    const bool has_work = due <= now;
    if (has_work) {
      next.advance(now);
      next.end_turn();
      *least = next.due();
      if (!outbox_.empty()) {
        unsent_.emplace_back(&next, due);
        first_unsent_ = std::min(first_unsent_, now);
      }
      const Nanos began = std::exchange(now, timebase_.now());
      // A site must read its verdicts before their deadline. But an upper node's reading calls the
      // application, and must not keep the downlink waiting. It has at least as long as the turns take.
      if (has_uppers) read_until = std::max(std::ranges::min(dues_), now + (now - began));
    }
    if (!has_work && unsent_.empty()) {
      idler.idle(timebase_, due);
      received = kLongAgo;
      now = timebase_.now();
      continue;
    }
    idler.note_work();
    // An upper node that wants another turn at once may spend it on a long call of the application.
    const bool may_block = has_uppers && *least <= now;
    if (!has_work || may_block || now - first_unsent_ >= kGatherTime || unsent_.size() == kMaxUnsentTurns)
      now = flush(now);
    busy_ += now - start;
    next.counters().add(node::Counter::busy_ns, timebase_.wall_span(now - start));
  }
  for (HostedNode& node : nodes_) node.stop();
}

}  // namespace ranpool::live
