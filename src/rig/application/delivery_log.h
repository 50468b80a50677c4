#pragma once

#include <deque>
#include <functional>

#include "protocol/messages.h"
#include "protocol/settings.h"
#include "rig/surviving/layout.h"
#include "rig/surviving/undo_log.h"

namespace ranpool::rig {

/// Records each thing that an application is told and moves the place's cursor in one step, which is all
/// that exactly-once delivery asks. It also has each cursor as it was last synced, which is all that
/// outlives a reboot.
class DeliveryLog {
 public:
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
  void start_from(const std::function<Seq(UserId)>& cursor);
  /// The same, from its own.
  void start();
  /// The same, from what was synced: by place, to a disk, or by its own account if that is further.
  void start_from_disk(std::span<const Seq> saved);
  /// The history will be told where every cursor starts, since its files may be ahead of this state or
  /// behind.
  void record_start() { records_start_ = true; }

  Seq handed_over(UserId user) const { return state_.cursors[place_of(user)]; }
  Seq synced(UserId user) const { return state_.synced[place_of(user)]; }

  void deliver(UserId user, Seq seq, Bytes block, Nanos now, bool in_doubt);
  void gap(UserId user, Seq seq, Seq next, Nanos now);
  void end(UserId user, Seq next, Nanos now);

  /// Of this life's deliveries, gaps and ends.
  std::size_t unsynced() const { return unsynced_.size(); }
  /// All but this many of the latest are synced.
  void sync(std::size_t but, Nanos now);

 private:
  std::size_t place_of(UserId user) const;
  UserId user_at(std::size_t place) const;
  void rewind(Nanos now);
  void move(UserId user, Seq cursor, Nanos now);

  const protocol::Settings& settings_;
  int upper_;
  State state_;
  UndoLog log_;
  std::deque<protocol::BlockId> unsynced_;
  bool records_start_ = false;
};

}  // namespace ranpool::rig
