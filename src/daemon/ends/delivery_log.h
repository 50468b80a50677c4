#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "protocol/messages.h"
#include "protocol/settings.h"

namespace ranpool::daemon {

/// Records each thing that an application is told and moves the place's cursor in one step, which is all
/// that exactly-once delivery asks. It also has each cursor as it was last synced, which is all that
/// outlives a reboot.
///
/// Cursors lie in rows of one for each place. The first row has the places' own. In the others, a user that
/// is set aside has its cursor plus one, and 0 is free.
class DeliveryLog {
 public:
  static constexpr std::size_t kMostAside = 7;

  struct Totals {
    std::atomic<std::uint64_t> published;  ///< `delivered`, once it is committed
    std::uint64_t delivered;
    std::atomic<bool> rewinding;  ///< the cursors must go back to the synced ones
  };
  struct State {
    State(const protocol::Settings& settings, int upper, SurvivingLayout& layout);
    std::span<Totals> totals;
    std::span<UndoLog::State> log;
    std::span<Seq> cursors;
    std::span<Seq> synced;
  };

  /// The arguments outlive it. This life must not have recorded anything yet.
  DeliveryLog(const protocol::Settings& settings, int upper, const State& state, history::Recorder& history);

  /// Before anything else is called but `handed_over` and `synced`: this life starts from these cursors.
  void start_from(const std::function<Seq(UserId)>& cursor,
                  const std::function<std::vector<Seq>(UserId)>& aside);
  /// The same, from its own.
  void start();
  /// The same, from what was synced: to a disk, or by its own account if that is further.
  void start_from_disk(std::span<const Seq> saved);
  /// The history will be told where every cursor starts, since its files may be ahead of this state or
  /// behind.
  void record_start() { records_start_ = true; }

  Seq handed_over(UserId user) const { return state_.cursors[place_of(user)]; }
  Seq synced(UserId user) const { return state_.synced[place_of(user)]; }
  std::vector<Seq> synced_aside(UserId user) const { return aside_in(state_.synced, user); }
  std::size_t places() const { return places_; }

  void deliver(UserId user, Seq seq, Bytes block, Nanos now, bool in_doubt);
  void gap(UserId user, Seq seq, Seq next, Nanos now);
  void end(UserId user, Seq next, Nanos now);
  void set_aside(UserId user, Seq seq, Seq next, Nanos now);
  /// Whether any row but the first has changed since the last call.
  bool take_aside_changed() { return std::exchange(aside_changed_, false); }

  /// Of this life's deliveries, gaps, ends and settings aside.
  std::size_t unsynced() const { return unsynced_.size(); }
  /// All but this many of the latest are synced.
  void sync(std::size_t but, Nanos now);

 private:
  std::size_t place_of(UserId user) const;
  UserId user_at(std::size_t place) const;
  std::vector<Seq> aside_in(std::span<const Seq> cursors, UserId user) const;
  /// Where the cursor of the block's user lies.
  std::size_t index_of(UserId user, Seq seq) const;
  void rewind(Nanos now);
  /// Moves the cursor of the user that `seq` belongs to, and returns where it was.
  Seq move(UserId user, Seq seq, Seq next, Nanos now);

  /// One call's change to one cursor, and to a second if it set a user aside.
  struct Change {
    std::size_t index = 0;
    Seq word = 0;
    std::size_t aside_index = 0;
    Seq aside_word = 0;
  };

  const protocol::Settings& settings_;
  int upper_;
  State state_;
  std::size_t places_;
  UndoLog log_;
  std::deque<Change> unsynced_;
  bool aside_changed_ = false;
  bool records_start_ = false;
};

/// What outlives an upper node's crashes.
struct UpperState {
  UpperState(const protocol::Settings& settings, int upper, SurvivingLayout&& layout);
  /// Whether a life that began at `first` may hand in the slot, which it then is taken to have done. An
  /// earlier life may have handed in other bytes for the slots before.
  bool begin_slot(Slot first, Slot slot, Nanos end_of_traffic) const;

  DeliveryLog::State log;
  std::span<std::atomic<Slot>> next_slot;  ///< no downlink slot from here on has been begun
  std::size_t size;
};

int sites_of_upper(const protocol::Settings& settings, int upper);

}  // namespace ranpool::daemon
