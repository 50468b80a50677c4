#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <vector>

#include "node/envelope.h"
#include "rig/sim/costs.h"

namespace ranpool::rig::sim {

/// A datagram in the simulated network. All of its copies share it.
struct Packet : boost::intrusive_ref_counter<Packet, boost::thread_safe_counter> {
  Packet(const node::Envelope& its_envelope, Bytes its_messages)
      : envelope(its_envelope), messages(its_messages.begin(), its_messages.end()) {}

  /// As a real datagram, with the envelope and the tag.
  std::size_t size() const { return node::kEnvelopeBytes + messages.size() + node::kTagBytes; }

  node::Envelope envelope;
  std::vector<std::uint8_t> messages;
  /// All of it as it arrives, if a parcel is damaged and the head is not. Otherwise empty.
  std::vector<std::uint8_t> sealed;
};

using PacketRef = boost::intrusive_ptr<Packet>;

struct Arrival {
  PacketRef packet;
  Nanos at = 0;
  bool authentic = true;  ///< whether it passes its keyed check
};

/// Datagrams that a process has not read yet.
class Socket {
 public:
  /// False if the buffer is full.
  bool push(Arrival arrival) {
    const std::size_t size = arrival.packet->size() + kSocketOverheadBytes;
    if (bytes_ + size > kSocketBytes) return false;
    bytes_ += size;
    waiting_.push_back(std::move(arrival));
    return true;
  }
  Arrival pop() {
    Arrival arrival = std::move(waiting_[read_++]);
    if (2 * read_ >= waiting_.size()) {
      waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<std::ptrdiff_t>(read_));
      read_ = 0;
    }
    bytes_ -= arrival.packet->size() + kSocketOverheadBytes;
    return arrival;
  }
  Nanos oldest() const { return waiting_[read_].at; }
  bool empty() const { return waiting_.empty(); }

 private:
  std::vector<Arrival> waiting_;
  std::size_t read_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace ranpool::rig::sim
