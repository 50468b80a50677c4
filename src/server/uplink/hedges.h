#pragma once

#include "server/uplink/decoder.h"

namespace ranpool::server {

/// Decides when this server decodes what its partner granted: at once if the partner is silent, and otherwise
/// at the time of the hedge.
class Hedges {
 public:
  /// The arguments outlive it.
  Hedges(const Parts& parts, UplinkSlots& slots, const Outstanding& outstanding, Decoder& decoder);

  /// Whether the slot's attempts are started as soon as they are whole, whoever granted them.
  bool is_covering(const UplinkSlot& slot) const;
  void on_peer_change(NodeId peer, Peers::Change change);
  Nanos on_time();

 private:
  /// Starts what has no result yet, while the cost stays within `room`.
  void cover(UplinkSlot& slot, Nanos& room, Nanos dearest = kNever);
  void hedge(Slot number);
  void withdraw(UplinkSlot& slot);

  Parts parts_;
  UplinkSlots& slots_;
  const Outstanding& outstanding_;
  Decoder& decoder_;
  Slot hedged_ = slot_at(kLongAgo);  ///< each slot is hedged once, in order
};

}  // namespace ranpool::server
