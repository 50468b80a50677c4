#pragma once

#include <vector>

#include "server/admission/admission_policy.h"
#include "server/admission/core_ledger.h"
#include "server/admission/host_port.h"

namespace ranpool::server {

/// A host's cores and port as one shard sees them. All work goes in the ledger of its lane, of which a pooled
/// host has one. Packets also go in the shard's own, since its poll loop runs on one core at a time.
class ShardCores {
 public:
  explicit ShardCores(const AdmissionSetup& setup);

  /// Once a slot. Samples may come `lag` late, behind a block on the link.
  void tick(Nanos now, const Measurements& measured, Nanos lag);
  void on_takeover(NodeId partner, bool is_lost) {
    for (CoreLedger& lane : lanes_) lane.on_takeover(partner, is_lost);
  }
  void on_queued(int lane, Slot slot, Nanos work);
  void on_handed_in(Slot slot, std::int64_t bytes) { port_.on_handed_in(slot, bytes); }

  /// The uplink slot that the next four calls are about.
  void look_at(Slot slot);
  Nanos room(int lane) const { return lanes_[lane].room(); }
  /// Why the shard or the port could not handle its packets, whichever server decodes it.
  std::optional<Cause> refuses_packets(const Request& request) const;
  bool fits_jobs(const Request& request) const { return lanes_[request.place.lane].fits(work_of(request)); }
  /// These book the request if it would end in time, or say why not.
  std::optional<Cause> try_uplink(const Request& request);
  std::optional<Cause> try_downlink(const Request& request);

  bool have_spare_time() const {
    return lanes_.front().is_idle_for_a_time() && packets_.is_idle_for_a_time();
  }
  void expect(const SiteSlot& place, Work more);
  CoreLedger& lane(int index) { return lanes_[index]; }
  const CoreLedger& lane(int index) const { return lanes_[index]; }
  const HostPort& port() const { return port_; }
  const CoreMeter& meter() const { return meter_; }
  Slot present() const { return present_; }

 private:
  /// The shard's decoding of one slot.
  struct Jobs {
    SlotCounter queued;
    SlotCounter ended;
  };

  /// Cores that are one site's own keep no time for a partner's.
  NodeId backer(const SiteSlot& place) const {
    return settings_.policy == protocol::Policy::kDedicated ? NodeId() : place.partner;
  }
  Slot competing_at(Nanos time) const { return slot_at(time - timing_.samples_due + kSlotTime); }
  /// Once a slot. Returns the part of the host's rate that a rise of the downlink takes.
  double follow_handed_in(std::int64_t bytes);
  CoreLedger::Block work_of(const Request& request) const;
  CoreLedger::Block packets_of(const Request& request) const;

  const protocol::Settings& settings_;
  const protocol::Timing timing_;
  HostPort port_;
  CoreMeter meter_;
  std::vector<CoreLedger> lanes_;
  std::deque<SlotRing<Jobs>> jobs_;  ///< by lane
  CoreBooks packet_books_;
  CoreLedger packets_;
  std::vector<int> owners_;       ///< as in a Block, by partner
  bool has_granted_ = false;      ///< any uplink of its own, in the several slots before that one
  double usually_handed_in_ = 0;  ///< in a slot
  Slot present_ = slot_at(kLongAgo);
};

}  // namespace ranpool::server
