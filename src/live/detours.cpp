#include "live/detours.h"

#include <random>

#include "base/wire.h"

namespace ranpool::live {
namespace {
constexpr std::size_t kMostHostsOfASite = 16;
}  // namespace

std::optional<Detours::Request> Detours::tick(Instant now) {
  std::erase_if(leases_, [&](const auto& entry) {
    if (now.monotonic < entry.second.end) return false;
    routes_->divert(entry.first, std::nullopt);
    return true;
  });
  if (!needs_one_()) return std::nullopt;
  Request request{};
  WireWriter(request.data()).put(std::uint64_t{0}, now.wall, own_.host, own_.port);
  return request;
}

Detours::Request Detours::with_cookie_of(NodeId peer, NodeId own, Request request) const {
  if (cookies_.contains({peer, own})) WireWriter(request.data()).put(cookies_.at({peer, own}));
  return request;
}

std::optional<Detours::Challenge> Detours::on_request(NodeId from, Bytes request, Instant now) {
  std::uint64_t cookie = 0;
  WallNanos sent = 0;
  Address address;
  if (!WireReader(request).get(cookie, sent, address.host, address.port) || address.is_multicast() ||
      sent < now.wall - kOldestRequest || sent > now.wall + kOldestRequest)
    return std::nullopt;
  std::map<Address, Asker>& askers = askers_[from];
  if (from.kind() != NodeKind::kServer && !askers.contains(address)) {
    if (askers.size() == kMostHostsOfASite) askers.clear();
    std::random_device random;
    askers[address].cookie = std::uniform_int_distribution<std::uint64_t>(1)(random);
  }
  Asker& asker = askers[address];
  if (cookie != asker.cookie) return Challenge{address, asker.cookie};
  if (sent <= asker.newest) return std::nullopt;
  asker.newest = sent;
  // Two old hosts take turns.
  if (Lease& lease = leases_.try_emplace(from, Lease{address}).first->second; lease.address == address) {
    lease.end = now.monotonic + kLease;
    routes_->divert(from, address);
  }
  return std::nullopt;
}

}  // namespace ranpool::live
