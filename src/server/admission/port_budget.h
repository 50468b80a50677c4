#pragma once

#include <algorithm>

#include "base/slot_ring.h"
#include "protocol/port_shares.h"
#include "server/admission/request.h"

namespace ranpool::server {

/// The bytes that a slot brings through a host's own port, which a fronthaul of several times its rate could
/// swamp.
class PortBudget {
 public:
  PortBudget(const protocol::Settings& settings, Slot slots) : shares_(settings), slots_(slots) {}

  /// A pair's servers get the same samples, so the host's own sites have half whatever its partners ask.
  bool fits_uplink(const Request& request) {
    const Booked& in = at(request.place.slot);
    return in.own + std::min(in.partners, shares_.uplink / 2) + request.work.bytes <= shares_.uplink ||
           in.own == 0;
  }
  void add_uplink(const Request& request) { at(request.place.slot).own += request.work.bytes; }
  void expect(Slot slot, std::int64_t bytes) { at(slot).partners += bytes; }

  bool fits_downlink(const Request& request) {
    return at(request.place.slot).downlink + request.bytes <= shares_.downlink;
  }
  void add_downlink(const Request& request) { at(request.place.slot).downlink += request.bytes; }

 private:
  struct Booked {
    Slot slot = slot_at(kLongAgo);
    std::int64_t own = 0;
    std::int64_t partners = 0;
    std::int64_t downlink = 0;
  };

  Booked& at(Slot slot) {
    if (slots_[slot].slot != slot) slots_[slot] = {.slot = slot};
    return slots_[slot];
  }

  protocol::PortShares shares_;
  SlotRing<Booked> slots_;
};

}  // namespace ranpool::server
