#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <vector>

#include "base/slot_ring.h"
#include "protocol/downlink_messages.h"
#include "protocol/outbox.h"

namespace ranpool::upper {

/// Cuts carriers' slots into parts and sends them to their owners. It keeps each until its slot has started,
/// in case the standby asks for it.
class Submitter {
 public:
  /// `context` outlives it.
  explicit Submitter(protocol::Context& context);
  void grow();

  /// Before the slot's first `submit`.
  void begin(Slot slot) { kept_[slot].clear(); }
  /// It sets the fields of `head` that differ between parts. The last of them may wait for `flush`.
  void submit(const protocol::SubmissionPart& head, Bytes blocks);
  void flush();
  /// Only once, and only to the slot's standby, so that asking cannot flood a port.
  void answer(const protocol::Resubmit& asked, NodeId server);

 private:
  static constexpr std::size_t kMostParts = 32;

  struct Kept {
    protocol::SubmissionPart head;
    Buffer blocks;
    bool is_resubmitted = false;
  };
  struct Part {
    protocol::SubmissionPart head;
    const std::uint8_t* bytes;
  };
  /// The datagram that is being filled for one shard of one server.
  struct Link {
    NodeId server;
    int shard = 0;
    boost::container::static_vector<Part, kMostParts> parts = {};
    std::size_t bytes = 0;  ///< of those, with their heads
    bool is_listed = false;
  };

  void add(NodeId server, const Kept& carrier);
  void send(Link& link);

  protocol::Context& context_;
  protocol::Outbox outbox_;
  bool fits_packets_;  ///< each datagram is one packet
  std::size_t room_;   ///< of a datagram, for parts and their heads
  SlotRing<std::vector<Kept>> kept_;
  std::deque<Link> links_;
  std::vector<Link*> listed_;
};

}  // namespace ranpool::upper
