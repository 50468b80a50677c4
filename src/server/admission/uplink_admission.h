#pragma once

#include <vector>

#include "server/storage/store.h"
#include "server/uplink/uplink_slot.h"

namespace ranpool::server {

/// Turns a shard's plans into requests, and their answers into grants and refusals, before any sample costs
/// anything. A busy owner offers blocks to the standby, which gets the samples anyway. Each of the two tells
/// the other what it has granted, since its packets come to both and its decoding is the other's after a
/// crash.
class UplinkAdmission {
 public:
  UplinkAdmission(const Parts& parts, UplinkSlots& slots, Store& store);

  /// Sets its bytes, its work and how much of it is to be decoded.
  void measure(Attempt& attempt) const;
  /// The slot's whole plan is here.
  void on_plan(UplinkSlot& slot);
  void on_offer(const protocol::Offer& offer);
  void on_load(NodeId partner, const protocol::SlotLoad& load);
  Nanos on_time();

 private:
  static fronthaul::Section section_of(const UplinkSlot& slot, const Attempt& attempt);
  Request request_for(const UplinkSlot& slot, const Attempt& attempt) const;
  Request request_for_records(const UplinkSlot& slot) const;
  /// A plan that `is_new` has yet to bring its link bytes.
  void request(UplinkSlot& slot, bool is_new);
  void on_answer(const Request& request);
  void grant(UplinkSlot& slot, Attempt& attempt);
  void refuse(UplinkSlot& slot, Attempt& attempt, Cause cause);
  void send_refusal(const UplinkSlot& slot, Attempt& attempt);
  /// Takes an offer, or one that has been declined. Returns false if it must wait.
  bool settle(const protocol::Offer& offer);
  void take(UplinkSlot& slot, Attempt& attempt, protocol::Offer offer);
  void cover(UplinkSlot& slot);
  /// Refuses whole plans that their owners have granted, until the rest fit this port and these cores.
  void guard(Slot number);
  void bar(UplinkSlot& slot, Cause cause);
  /// What the partner has granted if it `has_told`, and else the most that it can have.
  void expect(UplinkSlot& slot, Work work, bool has_told) const;
  /// The partner is told at the end of the turn, and the site must have been by then.
  void tell_now(UplinkSlot& slot);
  void tell(UplinkSlot& slot) const;
  void hasten(const UplinkSlot& slot) const;

  Parts parts_;
  AdmissionPolicy& policy_;
  UplinkSlots& slots_;
  Store& store_;
  bool shares_;

  SlotTimer grants_;  ///< the owner's have left
  SlotTimer cover_;
  SlotTimer refusals_;  ///< those that have waited for a grant must leave
  std::vector<Request> requests_;
  std::vector<protocol::Offer> offers_;
  std::vector<UplinkSlot*> urgent_;
  std::vector<UplinkSlot*> borne_;  ///< for `guard`
};

}  // namespace ranpool::server
