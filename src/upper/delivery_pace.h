#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "protocol/context.h"
#include "upper/application.h"

namespace ranpool::upper {

/// Keeps an application that is slow over every block from blanking the downlink, which it cannot be asked
/// for during a call. Such an application gets one block just after a slot's downlink has left. A call that
/// spans slots is followed by a rest, so that about a tenth of them are lost. A run of shorter calls breaks
/// off for each slot's downlink. See journal/slow-application.md.
class DeliveryPace {
 public:
  /// `context` outlives it.
  explicit DeliveryPace(const protocol::Context& context) : context_(context) {}

  bool may_deliver() const { return state_ == State::kOpen; }
  /// After each call that hands over a block.
  void on_delivered();
  /// The user's next block is there, and waits for its turn.
  void hold(const User& user);

  /// A slot's downlink is handed in, which was `due` then.
  void on_submission(Nanos due);
  void on_downlink_data() { slots_without_data_ = 0; }
  /// Whether to `resume`, in a turn of its own: what a turn sends leaves only at its end.
  bool is_ready() const { return state_ == State::kReady; }
  template <typename Visit>
  void resume(Visit visit) {
    for (state_ = State::kOpen; may_deliver() && !held_.empty(); held_.pop_front()) visit(held_.front());
  }

  /// In blocks a slot, while any is held for slow calls.
  std::optional<double> capacity() const;
  /// For how long blocks have been held without a break.
  Nanos queued_for() const { return held_.empty() ? 0 : context_.steady(context_.now) - held_since_; }

 private:
  enum class State : std::uint8_t { kOpen, kResting, kReady };
  /// After these there is no downlink to spare.
  static constexpr Slot kQuietSlots = slot_at(millis(32));

  /// A stall of the host, or one long call, says nothing of the next.
  Nanos call() const { return std::ranges::min(calls_); }
  Nanos rest() const;

  const protocol::Context& context_;
  State state_ = State::kOpen;
  std::array<Nanos, 3> calls_{};  ///< how long the latest took
  // As Context::steady.
  Nanos returned_ = kLongAgo;
  Nanos rests_until_ = kLongAgo;
  Nanos next_submission_ = kNever;
  Nanos held_since_ = 0;
  Slot slots_without_data_ = kQuietSlots;
  std::deque<User> held_;
};

}  // namespace ranpool::upper
