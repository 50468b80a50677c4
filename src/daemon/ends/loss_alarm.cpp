#include "daemon/ends/loss_alarm.h"

#include <fmt/core.h>

#include <utility>

namespace ranpool::daemon {

std::int64_t LossAlarm::losses() const {
  return counters_->get(node::Counter::lost_blocks) + counters_->get(node::Counter::users_cut_short);
}

void LossAlarm::judge_last_gap() {
  if (!unjudged_) return;
  if (losses() != losses_seen_) {
    losers_.insert(unjudged_->user);
    if (!first_loss_) first_loss_ = unjudged_;
  }
  unjudged_.reset();
}

void LossAlarm::on_ignored_gap(UserId user, Seq seq) {
  judge_last_gap();
  losses_seen_ = losses();
  unjudged_ = {user, seq};
}

void LossAlarm::on_call(UserId user) {
  judge_last_gap();
  if (calls_since_ > 0 || losers_.contains(user)) ++calls_since_;
}

void LossAlarm::on_sync(std::size_t unsynced) {
  judge_last_gap();
  if ((slots_synced_ > 0 || unsynced < calls_since_) && ++slots_synced_ > kSlotsToSettle) finish();
}

void LossAlarm::finish() const {
  if (!first_loss_) return;
  throw upper::LossError(
      fmt::format("acknowledged blocks of {} user(s) are LOST or may be, the first of place {} from seq {}. "
                  "Run again to go "
                  "on, or override Application::gap to hear of each loss without stopping",
                  losers_.size(), first_loss_->user, first_loss_->seq));
}

}  // namespace ranpool::daemon
