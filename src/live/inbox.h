#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "live/environment.h"
#include "live/receiver.h"
#include "node/node.h"
#include "node/seal.h"

namespace ranpool::live {

/// Memory for this many packets, touched now if the process polls.
Arena make_packet_arena(const Environment& environment, std::size_t packets);

/// One batch of datagrams, received and verified. It holds them until the next `fill`.
class Inbox {
 public:
  /// It takes Receiver::kBatch buffers from `packets`, which outlives it.
  Inbox(Port& port, std::mutex& port_mutex, Arena& packets);

  /// False if nothing had arrived. Arrival times are true air time.
  bool fill(node::Sealer& sealer, const Timebase& timebase);

  /// Calls `visit(datagram)` for each of the next packet's, by the thread that has the arena. The visitor may
  /// keep a datagram's memory, which is then replaced here.
  template <typename Visit>
  void lend_packet(Visit&& visit) {
    const std::size_t packet = datagrams_[next_].packet;
    const bool is_long = used_[packet] >= kWorthLending;
    Buffer spare = is_long ? packets_->buffer(Receiver::kBufferBytes) : Buffer();
    for (; !is_lent() && datagrams_[next_].packet == packet; ++next_) {
      if (next_ + 1 < datagrams_.size()) __builtin_prefetch(datagrams_[next_ + 1].datagram.messages.data());
      node::Datagram datagram = datagrams_[next_].datagram;
      if (spare) datagram.memory = &buffers_[packet];
      visit(datagram);
    }
    if (spare && buffers_[packet].is_shared()) buffers_[packet] = std::move(spare);
  }
  bool is_lent() const { return next_ == datagrams_.size(); }
  Nanos next_arrival() const { return datagrams_[next_].datagram.arrived; }
  int rejected() const { return rejected_; }
  /// Whether the batch was full, so that more may be waiting.
  bool was_full() const { return was_full_; }

 private:
  struct Entry {
    node::Datagram datagram;
    std::size_t packet;
  };
  /// A shorter packet is cheaper to copy from than to pin a whole buffer for.
  static constexpr std::size_t kWorthLending = 2048;

  Port* port_;
  std::mutex* port_mutex_;
  Arena* packets_;
  std::array<Buffer, Receiver::kBatch> buffers_;
  std::array<std::size_t, Receiver::kBatch> used_{};
  std::vector<Entry> datagrams_;
  std::size_t next_ = 0;
  int rejected_ = 0;
  bool was_full_ = false;
};

}  // namespace ranpool::live
