#include "ru/missing_submissions.h"

namespace ranpool::ru {

void MissingSubmissions::on_submitted(Slot slot) {
  std::optional<Slot>& known = submitted_[slot];
  known = std::max(known.value_or(slot), slot);
}

void MissingSubmissions::on_question(const protocol::AskAired& ask) {
  // One from further away would take the places of slots that are still to be judged.
  if (ask.newest < next_ - kWait || ask.newest > next_ + kWait) return;
  for (Slot age = 0; age < protocol::Aired::kSlots; ++age) {
    if ((ask.submitted >> age & 1) != 0) on_submitted(ask.newest - age);
  }
}

void MissingSubmissions::on_gate(Slot slot) {
  // What it was told while it did not run may be lost.
  if (std::exchange(next_, slot + 1) != slot) listens_since_ = std::max<Slot>(slot, 0) + kWait;
  const Slot judged = slot - kWait;
  if (judged < listens_since_ || submitted_[judged] == judged) return;
  const protocol::Settings& settings = context_.settings;
  const CarrierId first = context_.self.index() * settings.carriers_per_site;
  for (int index = 0; index < settings.carriers_per_site; ++index) {
    if (settings.carries(first + index, Direction::kDownlink, judged))
      context_.count(node::Counter::downlink_not_submitted);
  }
}

}  // namespace ranpool::ru
