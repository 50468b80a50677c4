#include "rig/switch/wire_side.h"

#include <algorithm>

#include "live/ethernet.h"

namespace ranpool::rig {
namespace {
constexpr std::size_t kBurst = 64;
}  // namespace

WireSide::WireSide(const Wire& wire, std::deque<Lock>& locks, std::size_t thread,
                   const std::vector<std::size_t>& queues)
    : wire_(&wire), locks_(&locks), store_(wire.switch_store(thread)) {
  for (const std::size_t index : queues) {
    const Wire::Queue& queue = wire.queues()[index];
    sources_.push_back({wire.to_switch(queue), queue.node.kind() != NodeKind::kServer});
  }
  arrivals_.reserve(kBurst * sources_.size());
  for (const Wire::Queue& queue : wire.queues()) sinks_.push_back({wire.from_switch(queue), {}});
}

std::span<const WireSide::Arrival> WireSide::receive() {
  arrivals_.clear();
  std::array<Frame, kBurst> frames;
  live::WallNanos now = 0;
  for (Source& source : sources_) {
    for (const Frame& frame : std::span(frames).first(source.ring.read(frames))) {
      const Bytes bytes = wire_->bytes(frame);
      if (bytes.empty()) continue;
      __builtin_prefetch(bytes.data());
      if (now == 0) now = live::wall_now();
      arrivals_.push_back({frame, bytes.subspan(live::kEthernetHeaderBytes),
                           source.stamps ? std::min(now, time_of(frame, now)) : now});
    }
  }
  return arrivals_;
}

void WireSide::discard() {
  std::vector<Frame> all(std::size_t{1} << wire_->log2_ring_size());
  for (Source& source : sources_) source.ring.read(all);
}

void WireSide::pass(std::size_t queue, const Frame& frame) {
  if (sinks_[queue].unsent.empty()) waiting_.push_back(queue);
  sinks_[queue].unsent.push_back({.length = frame.length, .offset = frame.offset});
}

void WireSide::copy(std::size_t queue, Bytes packet) {
  const Frame frame = store_.allocate(live::kEthernetHeaderBytes + packet.size());
  // Nothing on the wire reads the addresses.
  WireWriter out(store_.data(frame) + live::kEthernetHeaderBytes - sizeof live::kEcpriEtherType);
  out.put(live::kEcpriEtherType);
  out.put_bytes(packet);
  pass(queue, frame);
}

std::size_t WireSide::flush() {
  if (waiting_.empty()) return 0;
  const auto now = static_cast<std::uint32_t>(live::wall_now());
  std::size_t refused = 0;
  for (const std::size_t queue : waiting_) {
    Sink& sink = sinks_[queue];
    for (Frame& frame : sink.unsent) frame.stamp = now;
    const std::scoped_lock lock((*locks_)[queue].mutex);
    refused += sink.unsent.size() - sink.ring.write(sink.unsent);
    sink.unsent.clear();
  }
  waiting_.clear();
  return refused;
}

}  // namespace ranpool::rig
