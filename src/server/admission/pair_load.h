#pragma once

#include <vector>

#include "server/uplink/uplink_slot.h"

namespace ranpool::server {

/// Keeps the two servers of each pair told of what the other has granted, since its packets come to both and
/// its decoding is the other's after a crash. A standby that is asked for too many packets limits its owners.
class PairLoad {
 public:
  PairLoad(const Parts& parts, UplinkSlots& slots);

  /// As standby: books what the owner will probably grant, until it says.
  void on_plan(UplinkSlot& slot);
  /// This server decides the slot after all.
  void take_over(UplinkSlot& slot) { expect(slot, {}); }
  /// As owner: the most packets that the standby has lately said it can take of the site's.
  Nanos most_packets(const UplinkSlot& slot);

  /// Tells the partner what this server has granted so far.
  void tell(const UplinkSlot& slot, Nanos by) const { tell(slot, by, room_after(slot.slot), kNever); }
  void on_load(NodeId partner, const protocol::SlotLoad& load);
  Nanos on_time();

 private:
  /// What outlasts a slot.
  struct SiteLoad {
    double granted_share = 1;  ///< of what its last plan asked of its owner
    Nanos packets = 0;         ///< the most that its owner has lately granted
    Nanos most_packets = kNever;
    Slot limited_in = slot_at(kLongAgo);
  };

  SiteLoad& of(const UplinkSlot& slot);
  void expect(UplinkSlot& slot, Work work) const;
  Nanos room_after(Slot slot) const;
  void tell(const UplinkSlot& slot, Nanos by, Nanos room, Nanos most_packets) const;
  /// The max-min fair share of the shard's packets, for each site that it stands by for.
  Nanos fair_share(Slot number);
  void tell_owners(Slot number);

  Parts parts_;
  UplinkSlots& slots_;
  SlotTimer reports_;
  std::vector<SiteLoad> sites_;
  std::vector<Nanos> asked_;
  /// As standby, in this slot and the last.
  int plans_ = 0;
  int last_plans_ = 0;
};

}  // namespace ranpool::server
