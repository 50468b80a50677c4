#pragma once

#include <vector>

#include "protocol/timing.h"
#include "server/admission/core_ledger.h"
#include "server/admission/host_admission.h"
#include "server/admission/port_budget.h"

namespace ranpool::server {

/// A host's cores as admission sees them. All work goes in the ledger of its lane, of which a pooled host has
/// one. Packets also go in their shard's, since a shard's poll loop runs on one core at a time.
class HostCores {
 public:
  HostCores(const protocol::Settings& settings, HostShape shape);

  /// Once a slot for each shard.
  void measure(int index, Nanos now, const Measurements& measured);
  /// Once a slot, with the time that heartbeats have taken so far. Samples may come `lag` late, behind a
  /// block on the link.
  void advance(Nanos now, Nanos heartbeats, Nanos lag);
  /// Starts the ledger from what the shards have really left undone, so that its errors do not add up.
  void set_backlog();

  /// Books the uplink block if it would end in time.
  bool try_uplink(const Request& request);
  /// Whether the shard and the port could handle its packets, with the partner decoding.
  bool fits_packets(const Request& request);
  bool try_downlink(const Request& request);
  void expect(const Place& place, Work more);

  CoreLedger& lane(int index) { return lanes_[index]; }
  /// The slot whose samples are coming in.
  Slot present() const { return present_; }
  double scale() const { return scale_.value(); }
  /// The work that all of the cores get through in a slot.
  double work_in_a_slot() const { return rate_ * kSlotTime; }
  /// As Outlook::packets.
  Nanos uplink_packets(int shard) const;

 private:
  /// The cores that a poll loop takes beyond what is booked: for polling, plans and repair. It is negative
  /// where packets are cheaper than the table says.
  class Unbooked {
   public:
    /// `spent` is all of the loop's time so far.
    void measure(Nanos now, Nanos spent, double booked_cores);
    double cores() const { return cores_; }

   private:
    double cores_ = 0;
    Nanos measured_at_ = kLongAgo;
    Nanos spent_ = 0;
  };
  struct Shard {
    CoreLedger ledger;
    Unbooked unbooked = {};
    double rate = 1;
    Nanos unfinished = 0;
    Nanos last_wait = 0;
    Nanos behind = 0;  ///< by its queue
  };

  /// Cores that are one site's own keep no time for a partner's.
  NodeId backer(const Place& place) const {
    return settings_.policy == protocol::Policy::kDedicated ? NodeId() : place.partner;
  }
  Slot competing_at(Nanos time) const { return slot_at(time - timing_.samples_due + kSlotTime); }

  const protocol::Settings& settings_;
  const protocol::Timing timing_;
  std::vector<CoreLedger> lanes_;
  std::vector<Shard> shards_;
  PortBudget port_;
  Unbooked heartbeats_;
  CostScale scale_;
  double busy_cores_ = 0;  ///< lately, by the books
  double rate_ = 1;
  Slot present_ = slot_at(kLongAgo);
};

}  // namespace ranpool::server
