#pragma once

#include <memory>
#include <set>
#include <vector>

#include "live/pieces.h"
#include "live/sender.h"
#include "rig/switch/held_up.h"
#include "rig/switch/packet_store.h"
#include "rig/switch/switch.h"

namespace ranpool::rig {

/// One thread of the switch. It takes packets from its rings of the wire, or if it has none from its socket,
/// and sends each on by whichever its receiver is attached to.
class Forwarder {
 public:
  Forwarder(Fabric& fabric, const Switch::Port& port, std::optional<WireSide> wire, bool polls,
            std::uint64_t seed);

  /// Forgets what has arrived so far.
  void discard();
  void run(const live::Timebase& timebase, const std::atomic<bool>& stop);

 private:
  /// A packet, and the memory that it is in.
  struct Held {
    enum class In : std::uint8_t { kWire, kStore, kCopy };

    Bytes bytes;
    In in = In::kWire;
    std::uint32_t place = 0;  ///< the frame's offset, the store's buffer, or the number of the copy
    Segments::Lap lap = 0;    ///< the frame's
  };
  /// A packet on its way to one receiver.
  struct InFlight {
    Nanos at = 0;
    std::uint64_t order = 0;
    Held packet;
    NodeId from;
    NodeId to;
    std::uint8_t shard = 0;

    bool operator>(const InFlight& other) const {
      return at != other.at ? at > other.at : order > other.order;
    }
  };

  /// Which slots a lost piece was of shows only in its whole datagram.
  struct Pieces {
    Arena arena{2 * live::Joiner::kMaxUnfinished * node::kMaxDatagramBytes, 0};
    live::Joiner joiner{arena};
    std::set<std::pair<NodeId, std::array<std::uint8_t, node::kNonceBytes>>> harmed;  ///< by sender and nonce
  };

  bool reads_socket() const { return !wire_ || !wire_->reads(); }
  bool read_socket();
  bool read_wire();
  void route(const Held& packet, Nanos now);
  void note_loss(const node::Envelope& envelope, Bytes packet);
  std::optional<Held> copy_of(Bytes bytes, std::uint64_t damage);
  bool release(Nanos now);
  void send(const InFlight& flight);
  void let_go(const Held& packet);
  void note_delay(Nanos due, Nanos done);
  Nanos next_release() const;

  Fabric* fabric_;
  Switch::Port port_;
  std::optional<WireSide> wire_;
  bool polls_;
  Nanos release_interval_;
  live::Timebase timebase_;
  Router router_;
  std::unique_ptr<Pieces> pieces_;  ///< only if the scenario loses packets
  PacketStore store_;
  live::Receiver receiver_;
  std::array<PacketStore::Index, live::Receiver::kBatch> receiving_into_{};
  live::Sender sender_;

  std::vector<InFlight> in_flight_;  ///< a heap
  std::vector<Held> leaving_;
  std::vector<std::vector<std::uint8_t>> copies_;
  std::vector<std::uint32_t> unused_copies_;
  std::size_t copied_bytes_ = 0;
  std::uint64_t next_order_ = 0;
  Nanos last_release_ = kLongAgo;
  HeldUp held_up_;

  // Since the last Fabric::count.
  std::int64_t datagrams_in_ = 0;
  std::int64_t datagrams_out_ = 0;
  Nanos busy_ = 0;
};

}  // namespace ranpool::rig
