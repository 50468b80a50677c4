#include "server/lease.h"

#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

// Two renewals have then been missed.
constexpr Nanos kAskStoreAfter = millis(250);
constexpr Nanos kAskEvery = millis(25);
// A server that crashes in a loop enters the store only if it must.
constexpr Nanos kForAGrant = millis(100);

}  // namespace

bool Lease::covers(int site) const {
  const Life life = context_.host.life();
  const bool is_in_touch_with_store = (sites_[site].has_turn || !has_store_) && is_fresh(store_read_);
  if (!is_folder_entered_) return false;
  if (sites_[site].granted == life) return is_fresh(sites_[site].renewed) || is_in_touch_with_store;
  return (entered_ == life || !has_store_) && is_in_touch_with_store;
}

bool Lease::on_lease_grant(const protocol::LeaseGrant& grant) {
  const Life life = context_.host.life();
  if (grant.boot != protocol::boot_tag(context_.boot, life)) return false;
  OfSite& site = sites_[grant.site];
  if (std::exchange(site.granted, life) != life && has_store_ && !site.has_turn)
    context_.host.known_map().expect_turn(grant.site);
  return true;
}

void Lease::on_stored(const node::KnownMap::Warrants& stored) {
  has_store_ = stored.boots.has_value();
  entered_ = 0;
  if (!stored.boots) return;
  for (int site = 0; site < std::ssize(sites_); ++site) sites_[site].has_turn = stored.by_site.contains(site);
  context_.present_boots.learn(*stored.boots);
  const auto ranked = stored.boots->find(context_.self.index());
  if (ranked == stored.boots->end()) return;
  const node::RankedBoot own{context_.boot, context_.host.life()};
  if (ranked->second == own) entered_ = own.life;
  if (!ranked->second.outranks(own)) return;
  context_.host.raise_life(ranked->second.life + 1);
  context_.count(node::Counter::lives_raised);
}

void Lease::tick() {
  now_ = context_.steady(context_.now);
  node::KnownMap& known = context_.host.known_map();
  store_read_ = known.warrants_date();
  is_folder_entered_ = known.is_folder_entered();
  // No upper node grants a lease to one that has left, so it joins anew when it is called back.
  const bool has_left = context_.host.duty(context_.self).has_left();
  if (const node::RankedBoot ranked{context_.boot, context_.host.life()}; own_.ranked != ranked || has_left) {
    own_.ranked = ranked;
    own_.is_awaited = false;
    began_ = asks_at_ = now_;
    is_joining_ = true;
  }
  if (now_ >= asks_at_ && !has_left) ask();
}

void Lease::tell_follower() {
  // Two hosts that both reach the store outbid each other without end.
  if (offered_ != own_.ranked.life && !entries_.take(context_.settings, now_)) return;
  offered_ = own_.ranked.life;
  context_.host.known_map().note_own_boot(own_);
}

void Lease::ask() {
  const Nanos age = now_ - began_;
  Nanos oldest = now_;
  bool lacks_one = false;
  for (int site = 0; site < context_.settings.sites; ++site) {
    if (context_.group_of(site) < 0) continue;
    const OfSite& its = sites_[site];
    oldest = std::min(oldest, its.granted == own_.ranked.life ? std::max(its.renewed, began_) : began_);
    lacks_one |= !covers(site);
  }
  is_joining_ &= lacks_one && age < kForAGrant;
  asks_at_ = is_joining_ ? now_ : now_ + kAskEvery;
  node::KnownMap& known = context_.host.known_map();
  const bool awaits_entry = lacks_one && has_store_;
  own_.is_awaited |= awaits_entry && age >= kForAGrant;
  tell_follower();
  const Nanos due = awaits_entry ? known.warrants_asked() + std::min(age / 4, kAskStoreAfter)
                                 : std::max(oldest, known.warrants_asked()) + kAskStoreAfter;
  if (due <= now_) known.ask_for_warrants(now_);
}

}  // namespace ranpool::server
