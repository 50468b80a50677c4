#include "server/lease.h"

#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

// Two renewals have then been missed.
constexpr Nanos kAskStoreAfter = millis(250);
constexpr Nanos kAskEvery = millis(25);
// A server that crashes in a loop enters the store only if it must.
constexpr Nanos kForAPermit = millis(100);

}  // namespace

bool Lease::covers(int site) const {
  const Life life = context_.host.life();
  const bool is_in_touch_with_store = (sites_[site].has_turn || !has_store_) && is_fresh(store_read_);
  if (!is_folder_entered_) return false;
  if (sites_[site].permitted == life) return is_fresh(sites_[site].renewed) || is_in_touch_with_store;
  return (entered_ == life || !has_store_) && is_in_touch_with_store;
}

bool Lease::is_unclaimed(int site) const {
  return has_store_ && store_read_ != kLongAgo && !sites_[site].has_turn && sites_[site].permitted == 0;
}

bool Lease::on_permit(const protocol::Permit& permit) {
  const Life life = context_.host.life();
  if (permit.boot != protocol::boot_tag(context_.boot, life)) return false;
  OfSite& site = sites_[permit.site];
  if (std::exchange(site.permitted, life) != life && has_store_ && !site.has_turn)
    context_.host.known_map().expect_turn(permit.site);
  return true;
}

void Lease::on_stored(const node::KnownMap::Warrants& stored) {
  has_store_ = stored.starts.has_value();
  entered_ = 0;
  if (!stored.starts) return;
  for (int site = 0; site < std::ssize(sites_); ++site) sites_[site].has_turn = stored.by_site.contains(site);
  context_.incarnations.learn(*stored.starts);
  const auto start = stored.starts->find(context_.self.index());
  if (start == stored.starts->end()) return;
  const node::Start own{context_.boot, context_.host.life()};
  if (start->second == own) entered_ = own.life;
  if (!start->second.outranks(own)) return;
  context_.host.raise_life(start->second.life + 1);
  context_.count(node::Counter::lives_raised);
}

void Lease::tick() {
  now_ = context_.steady(context_.now);
  node::KnownMap& known = context_.host.known_map();
  store_read_ = known.warrants_date();
  is_folder_entered_ = known.is_folder_entered();
  // No upper node permits one that has left, so it joins anew when it is called back.
  const bool has_left = context_.host.duty(context_.self).has_left();
  if (const node::Start start{context_.boot, context_.host.life()}; own_.start != start || has_left) {
    own_.start = start;
    own_.is_awaited = false;
    began_ = asks_at_ = now_;
    is_joining_ = true;
  }
  if (now_ >= asks_at_ && !has_left) ask();
}

void Lease::tell_follower() {
  // Two hosts that both reach the store outbid each other without end.
  if (offered_ != own_.start.life && !entries_.take(context_.settings, now_)) return;
  offered_ = own_.start.life;
  context_.host.known_map().note_own_start(own_);
}

void Lease::ask() {
  const Nanos age = now_ - began_;
  Nanos oldest = now_;
  bool lacks_one = false;
  for (int site = 0; site < context_.settings.sites; ++site) {
    if (context_.settings.shard_of_site(site) != context_.shard) continue;
    const OfSite& its = sites_[site];
    oldest = std::min(oldest, its.permitted == own_.start.life ? std::max(its.renewed, began_) : began_);
    lacks_one |= !covers(site);
  }
  is_joining_ &= lacks_one && age < kForAPermit;
  asks_at_ = is_joining_ ? now_ : now_ + kAskEvery;
  node::KnownMap& known = context_.host.known_map();
  const bool awaits_entry = lacks_one && has_store_;
  own_.is_awaited |= awaits_entry && age >= kForAPermit;
  tell_follower();
  const Nanos due = awaits_entry ? known.warrants_asked() + std::min(age / 4, kAskStoreAfter)
                                 : std::max(oldest, known.warrants_asked()) + kAskStoreAfter;
  if (due <= now_) known.ask_for_warrants(now_);
}

}  // namespace ranpool::server
