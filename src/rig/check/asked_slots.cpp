#include "rig/check/asked_slots.h"

#include <algorithm>
#include <utility>

namespace ranpool::rig {

void AskedSlots::on(const history::Asked& asked) {
  is_recorded_ = true;
  if (asked.slot == history::Asked::kFromNowOn) {
    is_modelled_ = true;
    return;
  }
  if (spans_.empty() || spans_.back().to != asked.slot) spans_.push_back({asked.slot, asked.slot});
  ++spans_.back().to;
  if (!serving_.empty()) return;
  if (unshared_.empty() || unshared_.back().to != asked.slot) unshared_.push_back({asked.slot, asked.slot});
  ++unshared_.back().to;
}

void AskedSlots::on(const history::Served& served) {
  if (const auto open = serving_.extract(served.site))
    served_[served.site].push_back({open.mapped(), served.slot});
  if (served.begins) serving_[served.site] = served.slot;
}

void AskedSlots::end_life() {
  for (const auto& [site, from] : std::exchange(serving_, {})) {
    if (!spans_.empty() && spans_.back().to > from) served_[site].push_back({from, spans_.back().to});
  }
}

void AskedSlots::add_site(const AskedSlots& node, int site, bool is_dealt_to_it) {
  const auto served = node.served_.find(site);
  if (served == node.served_.end() && !is_dealt_to_it) return;
  is_recorded_ |= node.is_recorded_;
  is_modelled_ |= node.is_modelled_;
  known_from_ = std::max(known_from_, node.known_from_);
  if (served != node.served_.end()) spans_.insert(spans_.end(), served->second.begin(), served->second.end());
  if (is_dealt_to_it) spans_.insert(spans_.end(), node.unshared_.begin(), node.unshared_.end());
}

void AskedSlots::on(const history::Submit& submit) {
  if (spans_.empty() || spans_.back().to != submit.slot + 1)
    known_from_ = std::max(known_from_, submit.slot + 1);
}

// A clock that went back over a restart leaves spans out of order, and overlapping.
void AskedSlots::finish() {
  end_life();
  std::ranges::sort(spans_, {}, &Span::from);
  std::vector<Span> merged;
  for (const Span& span : spans_) {
    if (merged.empty() || span.from > merged.back().to) merged.push_back(span);
    merged.back().to = std::max(merged.back().to, span.to);
  }
  spans_ = std::move(merged);
}

Slot AskedSlots::count() const {
  Slot slots = 0;
  for (const Span& span : spans_) slots += span.to - span.from;
  return slots;
}

Slot AskedSlots::first_missed(Slot from, Slot to) const {
  if (!is_recorded_) return to;
  from = std::max(from, known_from_);
  const auto span = std::ranges::upper_bound(spans_, from, {}, &Span::to);
  return std::min(span != spans_.end() && span->from <= from ? span->to : from, to);
}

}  // namespace ranpool::rig
