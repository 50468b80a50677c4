#pragma once

#include <optional>
#include <set>

#include "node/counters.h"
#include "upper/application.h"

namespace ranpool::daemon {

/// Tells an application that ignores gaps of a loss in the one way that it cannot miss: by an exception. That
/// waits until the application has synced a cursor beyond the loss, or each later life would end the same
/// way.
class LossAlarm {
 public:
  /// A site's users are lost together. A life that ended among them would leave the next to end them all
  /// again.
  static constexpr Slot kSlotsToSettle = slot_at(millis(100));

  /// Before the endpoint's first call. The counters are the node's.
  void watch(const node::Counters& counters) { counters_ = &counters; }
  /// After a gap that came to the default `gap`.
  void on_ignored_gap(UserId user, Seq seq);
  /// After a delivery or an end, with which the application saves its cursor.
  void on_call(UserId user);
  /// Once a slot, with the application's answer to `unsynced`. Throws upper::LossError.
  void on_sync(std::size_t unsynced);
  /// When the life has ended, so that a stop does not look like success. Throws upper::LossError.
  void finish() const;

 private:
  struct Gap {
    UserId user = 0;
    Seq seq = 0;
  };

  std::int64_t losses() const;
  void judge_last_gap();

  const node::Counters* counters_ = nullptr;
  std::int64_t losses_seen_ = 0;
  /// The endpoint counts a loss only after it has named it.
  std::optional<Gap> unjudged_;
  std::optional<Gap> first_loss_;
  std::set<UserId> losers_;
  /// From the first call that took a cursor beyond a loss, and counting that one.
  std::size_t calls_since_ = 0;
  Slot slots_synced_ = 0;  ///< since that call was
};

}  // namespace ranpool::daemon
