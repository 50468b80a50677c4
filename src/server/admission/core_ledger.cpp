#include "server/admission/core_ledger.h"

#include <algorithm>
#include <cmath>

namespace ranpool::server {
namespace {

// Excess leaves this much of the queue's end empty, so that one large block does not shut bystanders out.
constexpr Nanos kKeptEmpty = micros(300);
// But not in a slot that has less work than this, or a large block would be refused by an idle host.
constexpr Nanos kNearlyEmpty = micros(75);
// The most of the cores that the uplink leaves for conforming downlink, and for a downlink that surges.
constexpr double kMostDownlink = 0.8;
constexpr double kSurgingDownlink = 0.3;
// Of all the cores' time. On a server of three cores, three carriers in four are smaller.
constexpr Nanos kSmallDownlink = micros(3);
// The same of uplink blocks.
constexpr Nanos kSmallBlock = micros(6);
// A takeover lasts until the lost partner's sites have moved. Meanwhile copies go to new holders and the
// cores are all behind, so more than the usual packets get ahead of a slot's jobs.
constexpr Slot kTakeoverSlots = 8;
constexpr double kTakeoverPackets = 2;

double real(Nanos work) { return static_cast<double>(work); }

double later_slots(Nanos time) { return real(std::max<Nanos>(time - kSlotTime, 0)) / kSlotTime; }

}  // namespace

void CoreLedger::advance(Slot present, double rate, double crash_rate, Windows windows, Nanos backlog) {
  // Demand and not grants, or an uplink that had once squeezed the downlink out would keep it out.
  const double conforming = real(page(present_).conforming_downlink.get(present_));
  const double all = conforming + real(page(present_).excess_downlink.get(present_));
  const double wanted = std::max(std::min(conforming, kMostDownlink * rate * kSlotTime),
                                 std::min(all, kSurgingDownlink * rate * kSlotTime));
  downlink_forecast_ += (wanted - downlink_forecast_) / kLoadSlots;
  std::tie(present_, rate_, crash_rate_, windows_) = std::tuple(present, rate, crash_rate, windows);
  backlog_.set(backlog);
  if (present > takeover_ends_ || present + kTakeoverSlots < takeover_ends_) lost_.clear();
}

void CoreLedger::on_takeover(NodeId partner, bool is_lost) {
  lost_.erase(std::remove(lost_.begin(), lost_.end(), partner), lost_.end());
  if (!is_lost) return;
  if (lost_.size() < kMostLost) lost_.push_back(partner);
  takeover_ends_ = present_ + kTakeoverSlots;
}

double CoreLedger::later_packets(Slot slot, Nanos time) const {
  const auto period = static_cast<Slot>(tdd_pattern_.size());
  double slots = later_slots(time);
  for (Slot later = 1; period > 0 && later * kSlotTime < time; ++later) {
    if (tdd_pattern_[((slot + later) % period + period) % period] != 'U')
      slots -= std::min(real(time - later * kSlotTime) / kSlotTime, 1.0);
  }
  return real(page(slot).packets.get(slot)) * slots * (lost_.empty() ? 1 : kTakeoverPackets);
}

// Later slots' packets and encoding come before this slot's decoding. They are most likely to be like its
// own.
double CoreLedger::supply(Slot slot, Nanos time) const {
  const CoreBooks::Page& in = page(slot);
  return rate_ * real(time) - std::max(real(in.downlink.get(slot)), downlink_forecast_) -
         downlink_forecast_ * later_slots(time) - later_packets(slot, time);
}

// The partners' plans for the slot may not all be here yet. They may ask for any amount, but each partner's
// ledger is like this one.
double CoreLedger::crash_supply(Slot slot, Nanos time) const {
  const CoreBooks::Page& in = page(slot);
  Nanos takeover = in.takeover.get(slot);
  if (slot == slot_) takeover = std::max(takeover, page(slot - 1).takeover.get(slot - 1));
  return crash_rate_ * real(time) -
         std::max(real(in.downlink.get(slot)), slot == present_ ? downlink_forecast_ : 0) -
         later_packets(slot, time) - std::min(real(takeover), rate_ * kSlotTime);
}

double CoreLedger::taken_over(Slot slot) const {
  Nanos work = 0;
  for (const NodeId partner : lost_) work += books_.partners[partner.index()][slot].theirs.get(slot);
  return slot > present_ ? real(work) : 0;
}

CoreLedger::Ahead CoreLedger::after(Slot slot, Ahead ahead) const {
  const double work = real(page(slot).uplink.get(slot));
  return {std::max(ahead.backlog + work + taken_over(slot) - supply(slot, kSlotTime), 0.0),
          std::max(ahead.after_crash + work - crash_supply(slot, kSlotTime), 0.0)};
}

// The crash is now. A later one would add nothing more to this slot, and later slots are tested in their
// turn.
CoreLedger::Ahead CoreLedger::ahead_of(Slot slot) const {
  const double backlog = real(books_.backlog.load(std::memory_order_relaxed));
  Ahead ahead{backlog, backlog};
  for (Slot earlier = present_; earlier < std::min(slot, present_ + books_.pages.size()); ++earlier)
    ahead = after(earlier, ahead);
  return ahead;
}

void CoreLedger::look_at(Slot slot) {
  slot_ = std::max(slot, present_);
  const Ahead ahead = ahead_of(slot_);
  limits_ = {.ahead = ahead.backlog,
             .free = supply(slot_, kSlotTime) - ahead.backlog,
             .queue = supply(slot_, windows_.queue) - ahead.backlog,
             .crash = crash_supply(slot_, windows_.crash - windows_.lent) - ahead.after_crash,
             .lent = crash_supply(slot_, windows_.crash - windows_.lent / 2) - ahead.after_crash,
             .repeat = supply(slot_, windows_.repeat) - ahead.backlog};
}

// The partner cannot refuse what is passed on to it, and half of its time is for its own sites.
bool CoreLedger::fits_partner(const Block& block) const {
  if (!block.partner) return true;
  const SlotRing<CoreBooks::Pair>& pair = books_.partners[block.partner.index()];
  Nanos ours = 0;
  const Slot last = std::min(slot_, present_ + pair.size());
  for (Slot slot = present_; slot <= last; ++slot) ours += pair[slot].ours.get(slot);
  const double time =
      real((last - present_) * kSlotTime) + std::lerp(real(kSlotTime), real(windows_.crash), block.tokens);
  return ours == 0 || real(ours + block.passed_on) <= rate_ * time / 2 / block.owners;
}

// A site may start in the queue only as far as it has tokens, so a surge leaves it for a bystander's burst.
Nanos CoreLedger::most_before(const Block& block) const {
  if (!fits_partner(block)) return -SlotCounter::kMost - 1;
  const bool is_small = real(block.work) <= rate_ * real(kSmallBlock);
  const double crash =
      block.can_wait ? limits_.queue : std::lerp(limits_.crash, limits_.lent, is_small ? block.tokens : 0);
  const double beside = std::min(limits_.queue, crash) - real(block.work);
  const double top = std::max(beside - (1 - block.tokens) * rate_ * kKeptEmpty,
                              std::min(beside, rate_ * kNearlyEmpty - limits_.ahead));
  double most = std::min(std::lerp(limits_.free, limits_.queue, block.tokens) - 1, top);
  // If this host dies just before it ends a block, the partner does all of that block again.
  const Nanos longest = page(slot_).longest.get(slot_);
  if (block.repeat > 0 && (longest > 0 || has_queue()))
    most = std::min(most, limits_.repeat - real(block.work + std::max(longest, block.repeat)));
  return static_cast<Nanos>(most);
}

void CoreLedger::note(const Block& block) {
  page(slot_).packets.add(slot_, block.packets);
  page(slot_).longest.raise(slot_, block.repeat);
  if (block.partner) books_.partners[block.partner.index()][slot_].ours.add(slot_, block.passed_on);
}

bool CoreLedger::try_add(const Block& block) {
  if (!page(slot_).uplink.try_add(slot_, block.work, -SlotCounter::kMost, most_before(block))) return false;
  note(block);
  return true;
}

void CoreLedger::add(const Block& block) {
  page(slot_).uplink.add(slot_, block.work);
  note(block);
}

void CoreLedger::expect(Slot slot, NodeId partner, Nanos packets, Nanos takeover) {
  page(slot).uplink.add(slot, packets);
  page(slot).packets.add(slot, packets);
  if (!partner || takeover == 0) return;
  books_.partners[partner.index()][slot].theirs.add(slot, takeover);
  SlotCounter& domains = books_.partners[books_.first_in_domain[partner.index()]][slot].domains;
  domains.add(slot, takeover);
  if (takeover > 0) return page(slot).takeover.raise(slot, domains.get(slot));
  // Again after it is lowered, for any that another shard raised meanwhile.
  const auto largest = [&] {
    Nanos most = 0;
    for (const auto& pair : books_.partners) most = std::max(most, pair[slot].domains.get(slot));
    return most;
  };
  page(slot).takeover.set(slot, largest());
  page(slot).takeover.raise(slot, largest());
}

CoreLedger::Slack CoreLedger::slack_from(Slot slot) const {
  Ahead ahead = ahead_of(slot);
  Slack slack{rate_ * real(windows_.crash), rate_ * real(windows_.crash)};
  for (Slot later = slot; later <= std::clamp(slot_, slot, slot + books_.pages.size()); ++later) {
    const double work = real(page(later).uplink.get(later));
    slack = {std::min(slack.as_it_is, supply(later, windows_.repeat) - ahead.backlog - work),
             std::min(slack.after_crash, crash_supply(later, windows_.crash) - ahead.after_crash - work)};
    ahead = after(later, ahead);
  }
  return slack;
}

// Beyond what was kept for it, excess has only the time that is free.
Nanos CoreLedger::downlink_room(Slot slot, double tokens) const {
  slot = std::max(slot, present_);
  const double booked = real(page(slot).downlink.get(slot));
  const double free = supply(slot, kSlotTime) - ahead_of(slot).backlog - real(page(slot).uplink.get(slot));
  const Slack slack = slack_from(slot);
  const double lent = crash_rate_ * real(windows_.lent);
  double before_crash = slack.after_crash - (1 - tokens) * lent;
  // Partners' grants can overdraw the time for a crash for good, and blank slots would not win it back: only
  // one slot's downlink is ahead of a crash. So it has its usual time until a partner is really lost.
  if (lost_.empty()) {
    const double usual = tokens * (downlink_forecast_ + lent / 2);
    before_crash = std::max(before_crash, usual - std::max(booked, downlink_forecast_));
  }
  const double most = std::min(slack.as_it_is, before_crash);
  const double kept = std::max(downlink_forecast_ - booked, 0.0);
  double room = kept + std::lerp(std::min(most, std::max(free, 0.0)), most, tokens);
  // Leaving a small carrier blank wins back little, so it may also use the time that is kept for a repeat.
  const double small =
      std::min(kept + most + rate_ * real(windows_.crash - windows_.repeat), rate_ * kSmallDownlink);
  room = std::max(room, tokens * small);
  return static_cast<Nanos>(std::min(room, rate_ * kSlotTime - booked));
}

void CoreLedger::add_downlink(Slot slot, Nanos work, bool conforming, bool admitted) {
  slot = std::max(slot, present_);
  CoreBooks::Page& in = page(slot);
  if (admitted) in.downlink.add(slot, work);
  (conforming ? in.conforming_downlink : in.excess_downlink).add(slot, work);
}

Nanos CoreLedger::largest_block() const {
  return static_cast<Nanos>((rate_ - downlink_forecast_ / kSlotTime) * real(windows_.repeat) / 2);
}

}  // namespace ranpool::server
