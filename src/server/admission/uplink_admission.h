#pragma once

#include <vector>

#include "server/admission/pair_load.h"
#include "server/storage/store.h"
#include "server/uplink/uplink_slot.h"

namespace ranpool::server {

/// Turns a shard's plans into requests, and its host's answers into grants and refusals, before any sample
/// costs anything. A busy owner offers blocks to the standby, which gets the samples anyway.
class UplinkAdmission {
 public:
  UplinkAdmission(const Parts& parts, UplinkSlots& slots, Store& store);

  /// Sets its bytes, its work and how much of it is to be decoded.
  void measure(Attempt& attempt) const;
  /// The slot's whole plan is here.
  void on_plan(UplinkSlot& slot);
  void on_offer(const protocol::Offer& offer);
  void on_load(NodeId partner, const protocol::SlotLoad& load) { pair_.on_load(partner, load); }
  Nanos on_time();

 private:
  fronthaul::Section section_of(const UplinkSlot& slot, const Attempt& attempt) const;
  Request request_for(const UplinkSlot& slot, const Attempt& attempt) const;
  Request request_for_records(const UplinkSlot& slot) const;
  void request(UplinkSlot& slot);
  void on_answers(std::span<const Request> answers);
  void grant(UplinkSlot& slot, Attempt& attempt);
  void refuse(UplinkSlot& slot, Attempt& attempt, node::Counter cause);
  /// Takes an offer, or one that has been declined. Returns false if it must wait.
  bool settle(protocol::Offer offer);
  /// The partner is told at the end of the turn.
  void on_decided(UplinkSlot& slot);
  void send_refusal(const UplinkSlot& slot, const Attempt& attempt);
  void send_waiting_refusals(UplinkSlot& slot);

  Parts parts_;
  UplinkSlots& slots_;
  Store& store_;
  PairLoad pair_;
  bool shares_;

  SlotTimer cover_;
  SlotTimer refusals_;  ///< no grant can be in time any more
  std::vector<Request> requests_;
  std::vector<protocol::Offer> offers_;
  std::vector<UplinkSlot*> decided_;
};

}  // namespace ranpool::server
