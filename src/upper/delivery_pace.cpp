#include "upper/delivery_pace.h"

namespace ranpool::upper {
namespace {

constexpr Nanos kSlowCall = kSlotTime * 3 / 4;
// To hold a block costs a copy. IntakeLimit alone keeps shorter calls from the downlink.
constexpr Nanos kShortCall = kSlotTime / 16;
// A submission that is this late still airs.
constexpr Nanos kHarmless = kSlotTime / 2;
// A call that is no longer, and begins just after a submission, lets the node skip none.
constexpr Nanos kFreeCall = kSlotTime * 9 / 4;
constexpr int kRestFactor = 10;
// Only the next call shows whether the application has recovered, and the uplink is refused until then.
constexpr Nanos kLongestRest = millis(50);

}  // namespace

Nanos DeliveryPace::rest() const {
  return std::clamp<Nanos>(kRestFactor * (call() - kFreeCall), 0, kLongestRest);
}

void DeliveryPace::on_delivered() {
  const Nanos turn = context_.steady(context_.now);
  const Nanos began = std::max(turn, returned_);
  returned_ = turn + context_.host.time_in_turn();
  calls_ = {returned_ - began, calls_[0], calls_[1]};
  if (call() < kShortCall || slots_without_data_ >= kQuietSlots) return;
  if (call() < kSlowCall && returned_ + call() / 2 < next_submission_) return;
  state_ = State::kResting;
  rests_until_ = call() < kSlowCall ? kLongAgo : returned_ + rest() - kHarmless;
}

void DeliveryPace::hold(const User& user) {
  if (held_.empty()) held_since_ = context_.steady(context_.now);
  held_.push_back(user);
}

void DeliveryPace::on_submission(Nanos due) {
  next_submission_ = context_.steady(due) + kSlotTime;
  const bool is_quiet = ++slots_without_data_ >= kQuietSlots;
  if (state_ == State::kResting && (is_quiet || context_.steady(due) >= rests_until_)) state_ = State::kReady;
}

std::optional<double> DeliveryPace::capacity() const {
  if (held_.empty() || call() < kSlowCall) return std::nullopt;
  return static_cast<double>(kSlotTime) / static_cast<double>(call() + rest() - kHarmless + kSlotTime);
}

}  // namespace ranpool::upper
