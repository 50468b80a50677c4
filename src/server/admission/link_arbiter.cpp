#include "server/admission/link_arbiter.h"

namespace ranpool::server {

void LinkArbiter::bring(Slot slot, std::int64_t bytes, int plans) {
  pages_[slot].brought.add(slot, bytes);
  pages_[slot].left.add(slot, bytes);
  pages_[slot].plans.add(slot, plans);
}

void LinkArbiter::change_wants(Slot slot, const Wants& was, const Wants& is) {
  LinkPage& page = pages_[slot];
  if (is.overdue > was.overdue) page.overdue.raise(slot, is.overdue);
  if (is.overdue < was.overdue && page.overdue.get(slot) == was.overdue) page.overdue.set(slot, is.overdue);
  page.conforming.add(slot, is.conforming - was.conforming);
  page.excess.add(slot, is.excess - was.excess);
}

LinkArbiter::Wants LinkArbiter::wants(Slot slot) const {
  const LinkPage& page = pages_[slot];
  return {page.overdue.get(slot), page.conforming.get(slot), page.excess.get(slot)};
}

std::int64_t LinkArbiter::kept_from(const Request& request) const {
  const Wants wanted = wants(request.place.slot);
  return request.owed ? 0 : request.is_conforming() ? wanted.overdue : wanted.conforming;
}

std::int64_t LinkArbiter::left_for(const Request& request) const {
  return pages_[request.place.slot].left.get(request.place.slot) - kept_from(request);
}

bool LinkArbiter::try_take(const Request& request) {
  const Slot slot = request.place.slot;
  return request.is_paid || pages_[slot].left.try_add(slot, -request.bytes,
                                                      request.bytes + kept_from(request), SlotCounter::kMost);
}

double LinkArbiter::use(Slot slot) const {
  const LinkPage& page = pages_[slot];
  const std::int64_t all = page.brought.get(slot);
  return all > 0 ? 1 - static_cast<double>(page.left.get(slot)) / static_cast<double>(all) : 1;
}

std::optional<Nanos> LinkArbiter::load(Slot slot) const {
  const LinkPage& page = pages_[slot];
  if (page.dealt.get(slot) == 0 || page.plans.get(slot) != page.reported.get(slot)) return std::nullopt;
  return page.dealt.get(slot) - 1;
}

// Whoever was heard for the last slot is worth waiting for.
bool LinkArbiter::is_gathered(Slot slot, Nanos now, int more) const {
  return now >= slot_start(slot) + timing_.reports ||
         (has_plans(slot - 1) && pages_[slot].plans.get(slot) + more >= pages_[slot - 1].plans.get(slot - 1));
}

// Excess waits for the dealer even if it could be paid for here, since another server may want those bytes
// for a conforming block.
std::optional<protocol::LinkReport> LinkArbiter::take_report(Nanos now, Nanos poll, Nanos& wake) {
  if (!gathering_) wake = std::min(wake, reports_.advance(now, [&](Slot slot) { gathering_ = slot; }));
  if (!gathering_) return std::nullopt;
  if (!is_gathered(*gathering_, now)) {
    wake = std::min({wake, poll, slot_start(*gathering_) + timing_.reports});
    return std::nullopt;
  }
  const Slot slot = *std::exchange(gathering_, std::nullopt);
  reported_[slot] = slot;
  LinkPage& page = pages_[slot];
  Wants wanted = wants(slot);
  const std::int64_t left = std::max<std::int64_t>(page.left.get(slot), 0);
  page.reported.set(slot, page.plans.get(slot));
  const protocol::SlotDemand demand{
      on_wire(page.brought.get(slot) - left + wanted.conforming + wanted.excess),
      on_wire(page.brought.get(slot))};
  // An overdue block that is too large for this host needs all of it from the dealer, in one piece.
  if (wanted.overdue <= left) wanted.overdue = 0;
  wanted.conforming -= wanted.overdue;
  const std::int64_t needed = wanted.overdue > 0 ? 0 : std::min(left, wanted.conforming);
  // While over half of the link is idle, some is kept back for covering a partner, which may be the dealer.
  // Servers with no site get equal parts of what is idle, so where there are such, any that came back counts.
  const std::int64_t unused = pages_[slot - 1].left.get(slot - 1);
  const std::int64_t half = pages_[slot - 1].brought.get(slot - 1) / 2;
  const std::int64_t kept =
      std::max<std::int64_t>({unused - half, is_sparse_ ? std::min(unused, half) : 0, 0}) / 2;
  std::uint32_t spare = on_wire(left - needed - (wanted.overdue > 0 ? 0 : kept));
  // Another shard may be spending them.
  while (spare > 0 && !page.left.try_add(slot, -std::int64_t{spare}, spare, SlotCounter::kMost)) spare /= 2;
  return protocol::LinkReport{.slot = slot,
                              .spare = spare,
                              .overdue = on_wire(wanted.overdue),
                              .conforming = on_wire(wanted.conforming - needed),
                              .excess = on_wire(wanted.excess),
                              .news = {.demand = demand}};
}

void LinkArbiter::on_deal(Slot slot, std::int64_t bytes, Nanos load) {
  if (reported_[slot] != slot) return;
  reported_[slot].reset();
  pages_[slot].left.add(slot, bytes);
  pages_[slot].dealt.set(slot, 1 + load);
}

}  // namespace ranpool::server
