#include "launch/wire/wire_port.h"

#include "base/stream_copy.h"

namespace ranpool::rig {

RingPort::RingPort(const Wire& wire, NodeId node, int queue, node::Counters& counters, live::WallNanos nap)
    : EthernetPort({.mtu = wire.shape().mtu}, queue),
      wire_(&wire),
      queue_(&wire.queues()[wire.queue_of(node, queue).value()]),
      incoming_(wire.from_switch(*queue_)),
      counters_(&counters),
      nap_(nap),
      outgoing_(wire.to_switch(*queue_)),
      store_(wire.store(*queue_)) {
  unsent_.reserve(kBurst);
}

std::span<const Frame> RingPort::read_frames() {
  const std::size_t count = incoming_.read(frames_);
  has_more_ = count == kBurst;
  return std::span(frames_).first(count);
}

std::uint8_t* RingPort::new_frame(std::size_t size) {
  if (unsent_.size() == kBurst) flush();
  return store_.data(unsent_.emplace_back(store_.allocate(size)));
}

void RingPort::flush() {
  if (unsent_.empty()) return;
  finish_streaming();
  const std::size_t refused = unsent_.size() - outgoing_.write(unsent_);
  if (refused > 0) counters_->add_unsent(static_cast<std::int64_t>(refused), ENOBUFS);
  unsent_.clear();
}

void RingPort::discard() {
  std::vector<Frame> all(std::size_t{1} << wire_->log2_ring_size());
  incoming_.read(all);
}

std::span<const live::Received> WirePort::receive() {
  burst_.clear();
  const std::span<const Frame> frames = read_frames();
  if (frames.empty()) return {};

  for (const Frame& frame : frames) {
    const Bytes bytes = wire_->bytes(frame);
    for (std::size_t at = 0; at < std::min<std::size_t>(bytes.size(), 256); at += 64)
      __builtin_prefetch(&bytes[at]);
  }
  const live::WallNanos now = live::wall_now();
  std::uint8_t* copy = copies_.bytes().data();
  for (const Frame& frame : frames) {
    const Bytes bytes = wire_->bytes(frame);
    if (bytes.empty()) continue;
    const Bytes packet = bytes.subspan(live::kEthernetHeaderBytes);
    copy_bytes(packet, copy);
    burst_.add({copy, packet.size()}, std::min(now, time_of(frame, now)));
    copy += (packet.size() + 63) / 64 * 64;
  }
  return burst_.datagrams();
}

void WirePort::add_frame(Bytes headers, Bytes rest) {
  std::uint8_t* frame = new_frame(headers.size() + rest.size());
  copy_bytes(headers, frame);
  // To memory, as a NIC would write it. Two servers read it sooner from there than from this core's cache.
  stream_bytes(rest, frame + headers.size());
}

void WirePort::flush() {
  if (unsent_.empty()) return;
  const auto now = static_cast<std::uint32_t>(live::wall_now());
  for (Frame& frame : unsent_) frame.stamp = now;
  RingPort::flush();
}

}  // namespace ranpool::rig
