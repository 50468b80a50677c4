#include "rig/switch/wire_side.h"

#include <algorithm>

#include "live/ethernet.h"

namespace ranpool::rig {
namespace {
constexpr std::size_t kBurst = 64;
}  // namespace

WireSide::WireSide(const Wire& wire, const MemifLinks* memif, std::deque<Lock>& locks, std::size_t thread,
                   const std::vector<std::size_t>& queues)
    : wire_(&wire), memif_(memif), locks_(&locks), store_(wire.switch_store(thread)) {
  for (const std::size_t index : queues) {
    const Wire::Queue& queue = wire.queues()[index];
    sources_.push_back({end_of(index, wire.to_switch(queue)), wire.store(queue)});
  }
  arrivals_.reserve(kBurst * sources_.size());
  for (const Wire::Queue& queue : wire.queues())
    sinks_.push_back({end_of(sinks_.size(), wire.from_switch(queue))});
}

void WireSide::refresh_links() {
  if (memif_ != nullptr) memif_->refresh(links_, links_version_);
}

WireSide::End WireSide::end_of(std::size_t queue, Ring ring) const {
  const NodeId node = wire_->queues()[queue].node;
  if (memif_ == nullptr || node.kind() != NodeKind::kServer) return {ring, node, std::nullopt};
  return {ring, node, static_cast<int>(queue - wire_->queue_of(node, 0).value())};
}

std::size_t WireSide::read(Source& source, std::span<Frame> frames) {
  if (!source.memif_queue) return source.ring.read(frames);
  const auto& link = links_[source.node.index()];
  return link ? link->take(*source.memif_queue, source.store, wire_->frame_bytes(), frames) : 0;
}

std::size_t WireSide::write(Sink& sink) {
  const std::size_t count = sink.unsent.size();
  if (!sink.memif_queue) return count - sink.ring.write(sink.unsent);
  // A dead server swallows them.
  const auto& link = links_[sink.node.index()];
  return link ? count - link->give(*sink.memif_queue, *wire_, sink.unsent) : 0;
}

std::span<const WireSide::Arrival> WireSide::receive() {
  refresh_links();
  arrivals_.clear();
  std::array<Frame, kBurst> frames;
  live::WallNanos now = 0;
  for (Source& source : sources_) {
    for (const Frame& frame : std::span(frames).first(read(source, frames))) {
      const Bytes bytes = wire_->bytes(frame);
      if (bytes.empty()) continue;
      __builtin_prefetch(bytes.data());
      if (now == 0) now = live::wall_now();
      arrivals_.push_back(
          {frame, bytes.subspan(live::kEthernetHeaderBytes),
           source.node.kind() != NodeKind::kServer ? std::min(now, time_of(frame, now)) : now});
    }
  }
  return arrivals_;
}

void WireSide::discard() {
  std::vector<Frame> all(std::size_t{1} << wire_->log2_ring_size());
  refresh_links();
  for (Source& source : sources_) {
    // Bounded, in case a sender keeps up with us.
    for (std::size_t taken = 0, more = 1; more > 0 && taken < all.size(); taken += more)
      more = read(source, all);
  }
}

void WireSide::pass(std::size_t queue, const Frame& frame) {
  if (sinks_[queue].unsent.empty()) waiting_.push_back(queue);
  sinks_[queue].unsent.push_back({.lap = frame.lap, .length = frame.length, .offset = frame.offset});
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
  refresh_links();
  const auto now = static_cast<std::uint32_t>(live::wall_now());
  std::size_t refused = 0;
  // A ring that another thread is filling is left for last.
  for (const bool waits : {false, true}) {
    std::erase_if(waiting_, [&](std::size_t queue) {
      SpinLock& mutex = (*locks_)[queue].mutex;
      const auto lock = waits ? std::unique_lock(mutex) : std::unique_lock(mutex, std::try_to_lock);
      if (!lock) return false;
      Sink& sink = sinks_[queue];
      for (Frame& frame : sink.unsent) frame.stamp = now;
      refused += write(sink);
      sink.unsent.clear();
      return true;
    });
  }
  return refused;
}

}  // namespace ranpool::rig
