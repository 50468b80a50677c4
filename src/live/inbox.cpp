#include "live/inbox.h"

#include "live/bundle.h"

namespace ranpool::live {

Arena make_packet_arena(const Environment& environment, std::size_t packets) {
  const std::size_t bytes = packets * Arena::footprint_of_buffer(Receiver::kBufferBytes);
  return {bytes, environment.polls() ? bytes : 0};
}

Inbox::Inbox(Port& port, std::mutex& port_mutex, Arena& packets)
    : port_(&port), port_mutex_(&port_mutex), packets_(&packets) {
  for (Buffer& buffer : buffers_) buffer = packets.buffer(Receiver::kBufferBytes);
  datagrams_.reserve(Receiver::kBatch * kMaxBundled);
}

bool Inbox::fill(node::Sealer& sealer, const Timebase& timebase) {
  datagrams_.clear();
  next_ = 0;
  used_.fill(0);
  std::unique_lock lock(*port_mutex_);
  std::size_t packet = 0;
  WallNanos last = 0;
  for (const Received& received : port_->receive()) {
    if (used_[packet] >= kWorthLending && received.arrived != last && 2 * packet < buffers_.size()) ++packet;
    last = received.arrived;
    if (used_[packet] + received.datagram.size() > Receiver::kBufferBytes && ++packet == buffers_.size())
      break;
    const MutableBytes copy = buffers_[packet].bytes().subspan(used_[packet], received.datagram.size());
    copy_bytes(received.datagram, copy.data());
    used_[packet] += copy.size();
    datagrams_.push_back({{{}, copy, timebase.at(received.arrived)}, packet});
  }
  was_full_ = port_->has_more();
  lock.unlock();

  const auto fails = [&](Entry& entry) {
    const auto envelope = sealer.open(entry.datagram.messages);
    if (envelope)
      entry.datagram = {*envelope, node::messages_of(entry.datagram.messages), entry.datagram.arrived};
    return !envelope;
  };
  const bool received = was_full_ || !datagrams_.empty();
  rejected_ = static_cast<int>(std::erase_if(datagrams_, fails));
  return received;
}

}  // namespace ranpool::live
