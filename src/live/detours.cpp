#include "live/detours.h"

#include "base/wire.h"

namespace ranpool::live {

std::optional<Detours::Request> Detours::tick(Instant now) {
  std::erase_if(leases_, [&](const auto& entry) {
    if (now.monotonic < entry.second.end) return false;
    routes_->divert(entry.first, std::nullopt);
    return true;
  });
  if (!needs_one_()) return std::nullopt;
  Request request{};
  WireWriter(request.data()).put(now.wall, own_.host, own_.port);
  return request;
}

void Detours::on_request(NodeId from, Bytes request, Instant now) {
  WallNanos sent = 0;
  Address address;
  // A site's key must not aim the downlink at another host.
  if (from.kind() != NodeKind::kServer || !WireReader(request).get(sent, address.host, address.port)) return;
  if (sent < now.wall - kOldestRequest || sent > now.wall + kOldestRequest) return;
  WallNanos& newest = newest_[address];
  if (sent <= newest) return;
  newest = sent;
  // Two old hosts take turns.
  Lease& lease = leases_.try_emplace(from, Lease{address}).first->second;
  if (lease.address != address) return;
  lease.end = now.monotonic + kLease;
  routes_->divert(from, address);
}

}  // namespace ranpool::live
