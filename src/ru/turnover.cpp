#include "ru/turnover.h"

namespace ranpool::ru {

Turnover::Turnover(const protocol::Context& context, Mac& mac)
    : context_(context),
      mac_(mac),
      first_user_(context.self.index() * context.settings.users_per_site()),
      is_in_doubt_(context.settings.users_per_site()) {
  doubt_all();
}

void Turnover::doubt_all() {
  in_doubt_ = is_in_doubt_.size();
  is_in_doubt_.assign(in_doubt_, true);
  informed_from_ = slot_at(kNever);
}

void Turnover::hand_over(Slot first) { last_ = {upper_, informed_from_, first}; }

void Turnover::on_upper(const node::Envelope& envelope) {
  handed_in_ = slot_at(envelope.sent - context_.timing.submitted);
  upper_ = envelope.boot;
}

void Turnover::on_reached(const protocol::BlockId& block) {
  if (in_doubt_ == 0 || !is_in_doubt_[block.user - first_user_] ||
      generation_of(block.seq) != generation_of(mac_.mark(block.user)))
    return;
  is_in_doubt_[block.user - first_user_] = false;
  if (--in_doubt_ == 0) informed_from_ = handed_in_ + 1;
}

void Turnover::on_vacancy(const protocol::BlockId& first) {
  // A slot has passed the gate before the plan that is made at its start.
  mac_.on_vacancy(first.user, first.seq,
                  std::max(handed_in_, last_.until - 1) + context_.settings.plan_lead_slots);
}

}  // namespace ranpool::ru
