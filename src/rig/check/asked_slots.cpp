#include "rig/check/asked_slots.h"

#include <algorithm>

namespace ranpool::rig {

void AskedSlots::on(const history::Asked& asked) {
  is_recorded_ = true;
  if (asked.slot == history::Asked::kFromNowOn) {
    is_modelled_ = true;
    return;
  }
  if (spans_.empty() || spans_.back().to != asked.slot) spans_.push_back({asked.slot, asked.slot});
  ++spans_.back().to;
}

void AskedSlots::on(const history::Submit& submit) {
  if (spans_.empty() || spans_.back().to != submit.slot + 1)
    known_from_ = std::max(known_from_, submit.slot + 1);
}

// A clock that went back over a restart leaves spans out of order, and overlapping.
void AskedSlots::finish() {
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
