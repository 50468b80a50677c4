#pragma once

#include <vector>

#include "cores/cores.h"
#include "server/admission/admission_policy.h"
#include "server/admission/host_port.h"

namespace ranpool::server {

/// Puts a shard's requests to cores::Cores, which knows nothing of sites, carriers or the protocol's times.
class ShardCores {
 public:
  explicit ShardCores(const AdmissionSetup& setup);
  void grow(const AdmissionSetup& setup);

  /// Once a slot. Samples may come `lag` late, behind a block on the link.
  void tick(Nanos now, const cores::Measurements& measured, Nanos lag);
  void on_takeover(NodeId partner, bool is_lost) { cores_.on_takeover(partner.index(), is_lost); }
  void on_queued(int lane, Slot slot, Nanos work) { cores_.on_queued(lane, slot, work); }
  void on_handed_in(Slot slot, std::int64_t bytes);
  void expect(const SiteSlot& place, Work more, Work unsure);
  bool overfills_port(Slot slot, std::int64_t bytes, bool is_first) {
    return port_.is_overfull(slot, bytes, is_first);
  }
  bool is_overdrawn(const SiteSlot& place) {
    cores_.look_at(place.slot);
    return cores_.is_overdrawn(claim_of(place));
  }

  /// The uplink slot that the next three calls are about.
  void look_at(Slot slot);
  void pass(Slot slot) { cores_.pass(slot); }
  Nanos room(int lane) const { return cores_.lane(lane).room(); }
  /// Why the shard could not handle its packets, whichever server decodes it.
  std::optional<Cause> refuses_packets(const Request& request) const;
  /// These book the request if it would end in time, or say why not.
  std::optional<Cause> try_uplink(const Request& request);
  std::optional<Cause> try_downlink(const Request& request);

  bool have_spare_time() const { return cores_.have_spare_time(); }
  cores::Ledger& lane(int index) { return cores_.lane(index); }
  const cores::Ledger& lane(int index) const { return cores_.lane(index); }
  const cores::Meter& meter() const { return cores_.meter(); }
  const HostPort& port() const { return port_; }

 private:
  Nanos priced(Nanos packets) const {
    return static_cast<Nanos>(meter().packet_price() * cores::real(packets));
  }
  cores::Cost cost_of(const Request& request) const;
  cores::Claim claim_of(const SiteSlot& place) const;
  cores::Claim claim_of(const Request& request) const;

  const protocol::Timing timing_;
  const int mtu_;
  HostPort port_;
  cores::Cores cores_;
  std::vector<cores::Partner> partners_;    ///< by server
  std::vector<std::vector<int>> sites_on_;  ///< by server: this shard's sites there, while all servers live
  int sites_ = 0;                           ///< of this shard, in the whole pool
};

}  // namespace ranpool::server
