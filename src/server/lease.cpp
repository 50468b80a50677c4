#include "server/lease.h"

#include "node/air_clock.h"
#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

// An upper node sends nothing to a shard that has no work, unless it is asked.
constexpr Nanos kAskUpperAfter = millis(150);
constexpr Nanos kAskStoreAfter = millis(250);
constexpr Nanos kAskEvery = millis(25);
// A server that crashes in a loop enters the store only if it must.
constexpr Nanos kForAPermit = millis(100);
constexpr Nanos kToLearnTheTime = millis(1000);

// On the steady clock. Until the pool's time is known, `said_at` has it, if the process or a shard has told.
Nanos boot_time(const protocol::Context& context) {
  const node::OwnStart told = context.host.known_map().own_start();
  if (told.began) return context.steady(*told.began);
  return told.said_at != 0 ? told.said_at : kNever;
}

}  // namespace

void Lease::grow() {
  uppers_.resize(context_.settings.uppers);
  sites_.resize(context_.settings.sites);
}

Nanos Lease::renewed(int site) const {
  const protocol::Tenure& tenure = relayer_.tenures().of(site);
  return tenure.term != 0 ? sites_[site].renewed : uppers_[tenure.upper].renewed;
}

bool Lease::covers(int site) const {
  const Life life = context_.host.life();
  if (sites_[site].permitted == life) return is_fresh(std::max(renewed(site), store_read_));
  return (entered_ == life || !has_store_) && is_fresh(store_read_);
}

bool Lease::on_permit(const protocol::Permit& permit) {
  const Life life = context_.host.life();
  if (permit.boot != protocol::boot_tag(context_.boot, life)) return false;
  sites_[permit.site].permitted = life;
  if (booted_ != kNever) first_permit_ = std::min(first_permit_, now_);
  return true;
}

void Lease::on_stored(const std::optional<node::Starts>& starts) {
  has_store_ = starts.has_value();
  entered_ = 0;
  if (!starts) return;
  context_.incarnations.learn(*starts);
  const auto stored = starts->find(context_.self.index());
  if (stored == starts->end()) return;
  const node::Start own{context_.boot, context_.host.life()};
  if (stored->second == own) entered_ = own.life;
  if (!stored->second.outranks(own)) return;
  context_.host.raise_life(stored->second.life + 1);
  context_.count(node::Counter::lives_raised);
}

void Lease::tick() {
  const Nanos now = context_.steady(context_.now);
  const Nanos last = std::min(std::exchange(now_, now), now);
  for (int index = 0; index < std::ssize(uppers_); ++index) {
    Upper& upper = uppers_[index];
    if (std::exchange(upper.heard, relayer_.heard(index)) != relayer_.heard(index)) upper.renewed = last;
  }
  node::KnownMap& known = context_.host.known_map();
  store_read_ = known.warrants_date();
  // No upper node permits one that has left, so it joins anew when it is called back.
  const bool has_left = context_.host.duty(context_.self).has_left();
  if (const node::Start start{context_.boot, context_.host.life()}; own_.start != start || has_left) {
    own_.start = start;
    own_.is_awaited = false;
    if (booted_ == kNever) own_.said_at = booted_ = std::min(boot_time(context_), now);
    began_ = asks_at_ = now;
    is_joining_ = true;
  }
  if (now >= asks_at_ && !has_left) ask();
}

void Lease::tell_follower() {
  // Two hosts that both reach the store outbid each other without end.
  if (offered_ != own_.start.life && !entries_.take(context_.settings, now_)) return;
  offered_ = own_.start.life;
  if (node::AirClock::is_set(context_.now)) {
    own_.began = context_.now - (now_ - booted_);
    own_.said_at = context_.now;
    own_.has_served = first_permit_ <= now_ - kToLearnTheTime;
  }
  context_.host.known_map().note_own_start(own_);
}

void Lease::ask() {
  const Nanos age = now_ - began_;
  Nanos oldest = now_;
  bool lacks_one = false;
  for (int site = 0; site < context_.settings.sites; ++site) {
    if (context_.settings.shard_of_site(site) != context_.shard) continue;
    const Nanos since = sites_[site].permitted == own_.start.life ? std::max(renewed(site), began_) : began_;
    if (since <= now_ - kAskUpperAfter) relayer_.keep_in_touch(site);
    oldest = std::min(oldest, since);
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
