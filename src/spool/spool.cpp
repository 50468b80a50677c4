#include "spool/spool.h"

namespace ranpool::spool {
namespace {

// Between the steps through a backlog.
constexpr Nanos kStepInterval = micros(100);

}  // namespace

Spool::Spool(protocol::Context& context, HostSpool& host)
    : context_(context),
      host_(host),
      wait_slots_(1 + context.settings.spool.after / kSlotTime),
      waiting_(2 * wait_slots_),
      timer_(0, waiting_.size()) {}

void Spool::collect() {
  timer_.advance(context_.now, [&](Slot slot) {
    due_.splice(due_.end(), waiting_[slot]);
    next_step_ = context_.now;
  });
}

// By its slot and not by its arrival here, so that being copied onward does not make a block young again.
void Spool::track(Entry& entry) {
  if (!host_.is_on()) return;
  if (context_.settings.acks_after_disk()) {
    entry.spool_due = context_.now;
    return due_.push_back(entry);
  }
  collect();
  const Slot due = std::min(entry.attempt.slot, slot_at(context_.now)) + wait_slots_;
  entry.spool_due = std::max(slot_start(due), context_.now);
  (timer_.passed(due) ? due_ : waiting_[due]).push_back(entry);
}

Nanos Spool::on_time(std::size_t held_bytes) {
  const Nanos now = context_.now;
  collect();
  const bool is_urgent = context_.settings.acks_after_disk();
  if (now < next_step_ && !is_urgent) return next_step_;
  host_.take(due_);
  if (now >= next_step_) held_by_others_ = host_.note_held(context_.shard, held_bytes);
  if (context_.shard == 0 || is_urgent) progress_ = host_.step(now);
  next_step_ = progress_.has_more ? now + (is_urgent ? 0 : kStepInterval) : kNever;
  return next_step_;
}

}  // namespace ranpool::spool
