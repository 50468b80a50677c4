#include "server/admission/core_ledger.h"

#include <algorithm>
#include <cmath>

namespace ranpool::server {
namespace {

double real(Nanos work) { return static_cast<double>(work); }

double later_slots(Nanos time) { return real(std::max<Nanos>(time - kSlotTime, 0)) / kSlotTime; }

void follow(double& forecast, Nanos seen) { forecast += (real(seen) - forecast) / kLoadSlots; }

}  // namespace

void CoreLedger::advance(Slot first, double rate, Windows windows) {
  if (first - first_ >= buckets_.size()) {
    backlog_ = 0;
    first_ = first;
  }
  for (; first_ < first; ++first_) {
    const Bucket& over = bucket(first_);
    // Work that has missed its deadline is dropped, so no more than a window of it is ever left.
    backlog_ = std::clamp(backlog_ + real(over.uplink + over.downlink) - rate_ * kSlotTime, 0.0,
                          rate_ * real(windows_.crash));
    follow(downlink_forecast_, over.conforming_downlink);
    follow(excess_forecast_, over.excess_downlink);
  }
  rate_ = rate;
  windows_ = windows;
  ahead_ = {};
}

CoreLedger::Bucket& CoreLedger::edit(Slot slot) {
  slot = std::clamp(slot, first_, first_ + buckets_.size() - 1);
  if (slot != ahead_.slot) ahead_ = {};
  last_ = std::max(last_, slot);
  Bucket& found = buckets_[slot];
  if (found.slot != slot) found = {.slot = slot};
  return found;
}

// Later slots' packets and encoding come before this slot's decoding. They are most likely to be like its
// own.
double CoreLedger::supply(Slot slot, Nanos time) const {
  const Bucket& in = bucket(slot);
  const double own = in.downlink_known ? real(in.downlink) : downlink_forecast_;
  return rate_ * real(time) - own * real(std::min(time, kSlotTime)) / kSlotTime -
         (downlink_forecast_ + real(in.packets)) * later_slots(time);
}

double CoreLedger::crash_supply(Slot slot, Nanos time) const {
  const Bucket& in = bucket(slot);
  const double downlink = in.downlink_known ? real(in.downlink) : slot == first_ ? downlink_forecast_ : 0;
  return rate_ * real(time) - downlink - real(in.packets) * later_slots(time);
}

// A plan may ask for any amount, but the partner's ledger is like this one.
double CoreLedger::takeover(const Bucket& bucket) const {
  return std::min(real(bucket.takeover), rate_ * kSlotTime);
}

// The crash is now. A later one would add nothing more to this slot, and later slots are tested in their
// turn.
const CoreLedger::Ahead& CoreLedger::ahead_of(Slot slot) const {
  if (ahead_.slot == slot) return ahead_;
  ahead_ = {slot, backlog_, backlog_};
  for (Slot earlier = first_; earlier < std::min(slot, first_ + buckets_.size()); ++earlier) {
    const Bucket& in = bucket(earlier);
    ahead_.backlog = std::max(ahead_.backlog + real(in.uplink) - supply(earlier, kSlotTime), 0.0);
    ahead_.after_crash =
        std::max(ahead_.after_crash + real(in.uplink) + takeover(in) - crash_supply(earlier, kSlotTime), 0.0);
  }
  return ahead_;
}

double CoreLedger::crash_room(Slot slot) const {
  const Bucket& in = bucket(slot);
  return crash_supply(slot, windows_.crash) - ahead_of(slot).after_crash - takeover(in) - real(in.uplink);
}

// A site may use the queue only as far as it has tokens, so a surge leaves it empty for a bystander's burst.
Nanos CoreLedger::room(Slot slot, double tokens) const {
  const auto kept_empty =
      static_cast<Nanos>((1 - tokens) * real(std::max<Nanos>(windows_.queue - kSlotTime, 0)));
  const double in_queue =
      supply(slot, windows_.queue - kept_empty) - ahead_of(slot).backlog - real(bucket(slot).uplink);
  return static_cast<Nanos>(std::min(in_queue, crash_room(slot) - rate_ * real(kept_empty)));
}

Nanos CoreLedger::free(Slot slot) const {
  return static_cast<Nanos>(supply(slot, kSlotTime) - ahead_of(slot).backlog) - bucket(slot).uplink;
}

Nanos CoreLedger::largest_block() const {
  return static_cast<Nanos>((rate_ - downlink_forecast_ / kSlotTime) * real(windows_.repeat) / 2);
}

bool CoreLedger::fits_as_excess(const Block& block) const {
  const Bucket& in = bucket(block.slot);
  // The downlink's excess is decided later, and may have up to half.
  const double for_excess = real(free(block.slot) + in.excess);
  return real(in.excess + block.work) <= for_excess - std::min(excess_forecast_, for_excess / 2);
}

// The partner must keep time for all that it would take over, and half of its time is for its own sites.
bool CoreLedger::fits_partner(const Block& block) const {
  if (!block.partner) return true;
  Nanos ours = 0;
  for (Slot slot = first_; slot <= std::min(block.slot, last_); ++slot) {
    const auto& takeovers = bucket(slot).takeovers;
    const auto found = std::ranges::find(takeovers, block.partner, &Takeover::partner);
    if (found != takeovers.end()) ours += found->ours;
  }
  const double time = real((block.slot - first_) * kSlotTime) +
                      std::lerp(real(kSlotTime), real(windows_.crash), block.tokens);
  return ours == 0 || real(ours + block.work - block.packets) <= rate_ * time / 2;
}

bool CoreLedger::fits(const Block& block) const {
  if (block.work > room(block.slot, block.tokens) || (block.tokens <= 0 && !fits_as_excess(block)) ||
      !fits_partner(block))
    return false;
  // If this host dies just before it ends a block, the partner does all of that block again.
  const Bucket& in = bucket(block.slot);
  const Nanos work = in.uplink + block.work + std::max(in.longest, block.repeat);
  return block.repeat == 0 || is_clear(block.slot) ||
         ahead_of(block.slot).backlog + real(work) <= supply(block.slot, windows_.repeat);
}

CoreLedger::Takeover& CoreLedger::takeover_with(Bucket& bucket, NodeId partner) {
  const auto found = std::ranges::find(bucket.takeovers, partner, &Takeover::partner);
  if (found != bucket.takeovers.end()) return *found;
  if (bucket.takeovers.size() < bucket.takeovers.capacity()) bucket.takeovers.push_back({partner});
  return bucket.takeovers.back();
}

void CoreLedger::add_block(const Block& block) {
  Bucket& in = edit(block.slot);
  in.uplink += block.work;
  in.packets += block.packets;
  in.longest = std::max(in.longest, block.repeat);
  if (block.tokens <= 0) in.excess += block.work;
  if (block.partner) takeover_with(in, block.partner).ours += block.work - block.packets;
}

void CoreLedger::add(Slot slot, Nanos work) {
  Bucket& in = edit(slot);
  in.uplink = std::max<Nanos>(in.uplink + work, 0);
}

void CoreLedger::add_packets(Slot slot, Nanos work) {
  add(slot, work);
  Bucket& in = edit(slot);
  in.packets = std::max<Nanos>(in.packets + work, 0);
}

void CoreLedger::add_takeover(Slot slot, NodeId partner, Nanos work) {
  Bucket& in = edit(slot);
  Nanos& theirs = takeover_with(in, partner).theirs;
  theirs = std::max<Nanos>(theirs + work, 0);
  in.takeover = std::ranges::max(in.takeovers, {}, &Takeover::theirs).theirs;
}

double CoreLedger::slack_from(Slot slot) const {
  double backlog = ahead_of(slot).backlog;
  double after_crash = ahead_of(slot).after_crash;
  double least = rate_ * real(windows_.crash);
  for (Slot later = slot; later <= std::max(slot, last_); ++later) {
    backlog += real(bucket(later).uplink);
    after_crash += real(bucket(later).uplink) + takeover(bucket(later));
    least = std::min(
        {least, supply(later, windows_.repeat) - backlog, crash_supply(later, windows_.crash) - after_crash});
    backlog = std::max(backlog - supply(later, kSlotTime), 0.0);
    after_crash = std::max(after_crash - crash_supply(later, kSlotTime), 0.0);
  }
  return least;
}

Nanos CoreLedger::slack() const { return static_cast<Nanos>(slack_from(first_)); }

Nanos CoreLedger::downlink_room(Slot slot, double tokens) const {
  slot = std::max(slot, first_);
  const Bucket& in = bucket(slot);
  const double kept = in.downlink_known ? 0 : downlink_forecast_;
  const double slack = slack_from(slot);
  const double room = kept + std::lerp(std::min(slack, real(free(slot))), slack, tokens);
  return static_cast<Nanos>(std::min(room, rate_ * kSlotTime - real(in.downlink)));
}

void CoreLedger::add_downlink(Slot slot, Nanos work, bool conforming, bool admitted) {
  Bucket& in = edit(slot);
  in.downlink_known = true;
  if (admitted) in.downlink += work;
  // Were only what is admitted forecast, an uplink that had once squeezed the downlink out would keep it out.
  const bool is_starved = real(in.conforming_downlink) < rate_ * kSlotTime / kMostError;
  if (conforming && (admitted || is_starved)) in.conforming_downlink += work;
  if (!conforming) in.excess_downlink += work;
}

}  // namespace ranpool::server
