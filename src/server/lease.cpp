#include "server/lease.h"

#include "protocol/warrant_messages.h"

namespace ranpool::server {
namespace {

// An upper node sends nothing to a shard that has no work, unless it is asked.
constexpr Nanos kAskUpperAfter = millis(150);
constexpr Nanos kAskStoreAfter = millis(250);
constexpr Nanos kAskEvery = millis(25);

}  // namespace

bool Lease::is_fresh(Nanos renewed) const { return now_ - protocol::Warrant::kLease < renewed; }

void Lease::tick() {
  const Nanos now = context_.steady(context_.now);
  // A datagram that waited through a pause counts from before it.
  const Nanos last = std::min(std::exchange(now_, now), now);
  uppers_.resize(context_.settings.uppers, {.renewed = last});
  Nanos oldest = now;
  for (int index = 0; index < std::ssize(uppers_); ++index) {
    Upper& upper = uppers_[index];
    if (std::exchange(upper.heard, relayer_.heard(index)) != relayer_.heard(index)) upper.renewed = last;
    oldest = std::min(oldest, upper.renewed);
  }
  oldest = std::max(oldest, context_.host.known_map().warrants_date());
  covers_all_ = is_fresh(oldest);
  if (oldest <= now - kAskUpperAfter && now >= asks_at_) ask();
}

void Lease::ask() {
  asks_at_ = now_ + kAskEvery;
  Nanos oldest = now_;
  for (int site = 0; site < context_.settings.sites; ++site) {
    if (context_.settings.shard_of_site(site) != context_.shard) continue;
    const Nanos renewed = uppers_[relayer_.tenures().of(site).upper].renewed;
    if (renewed <= now_ - kAskUpperAfter) relayer_.keep_in_touch(site);
    oldest = std::min(oldest, renewed);
  }
  node::KnownMap& known = context_.host.known_map();
  if (std::max(oldest, known.warrants_asked()) <= now_ - kAskStoreAfter) known.ask_for_warrants(now_);
}

}  // namespace ranpool::server
