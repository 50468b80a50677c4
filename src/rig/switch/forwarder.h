#pragma once

#include <memory>
#include <vector>

#include "live/lateness.h"
#include "live/sender.h"
#include "rig/switch/packet_store.h"
#include "rig/switch/switch.h"

namespace ranpool::rig {

/// One thread of the switch: what comes in on its port leaves by it too.
class Forwarder {
 public:
  Forwarder(Fabric& fabric, const Switch::Port& port, bool polls, std::uint64_t seed);

  void run(const live::Timebase& timebase, const std::atomic<bool>& stop);

 private:
  /// A datagram on its way to one receiver.
  struct InFlight {
    Nanos at = 0;
    std::uint64_t order = 0;
    Bytes datagram;
    live::Routes::Destination destination = 0;
    PacketStore::Index buffer = 0;
    std::unique_ptr<std::uint8_t[]> copy;  ///< holds `datagram` in place of `buffer`

    bool operator>(const InFlight& other) const {
      return at != other.at ? at > other.at : order > other.order;
    }
  };

  int receive();
  void route(Bytes datagram, PacketStore::Index buffer, Nanos now);
  bool release(Nanos now);
  void note_delay(Nanos due, Nanos done);
  Nanos next_release() const;

  Fabric* fabric_;
  Switch::Port port_;
  bool polls_;
  live::Timebase timebase_;
  Router router_;
  PacketStore store_;
  live::Receiver receiver_;
  std::array<PacketStore::Index, live::Receiver::kBatch> receiving_into_{};
  live::Sender sender_;

  std::vector<InFlight> in_flight_;  ///< a heap
  std::vector<InFlight> leaving_;
  std::size_t copied_bytes_ = 0;
  std::uint64_t next_order_ = 0;
  Nanos last_release_ = kLongAgo;
  live::Lateness lateness_;

  // Since the last Fabric::count.
  std::int64_t datagrams_in_ = 0;
  std::int64_t datagrams_out_ = 0;
  Nanos busy_ = 0;
};

}  // namespace ranpool::rig
