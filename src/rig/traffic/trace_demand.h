#pragma once

#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "rig/scenario/trace.h"
#include "rig/traffic/channel.h"
#include "rig/traffic/demand.h"
#include "rig/traffic/link_adaptation.h"

namespace ranpool::rig {

using daemon::SurvivingLayout;
using daemon::UndoLog;

/// One site's rows of a trace, waiting by carrier. Each becomes one block, exactly once across crashes, and a
/// user's rows keep their order.
class TraceDemand {
 public:
  /// Rows from the oldest that waits on a carrier to the newest. Beyond this, new rows are dropped.
  static constexpr std::uint64_t kMostRowsWaiting = 8192;

  /// A ring of rows. One that has been served has no PRBs.
  struct Queue {
    std::uint64_t head;
    std::uint64_t tail;
    std::int64_t prbs;
  };
  struct State {
    State(const Scenario& scenario, SurvivingLayout& layout);
    std::span<std::uint64_t> rows_read;
    std::span<Queue> queues;
    std::span<TraceRow> rows;
  };

  /// The scenario has a trace. The arguments outlive it.
  TraceDemand(const Scenario& scenario, int site, const Channel& channel, const State& state, UndoLog& log);

  /// Takes in the rows up to and including the slot's.
  void advance(Slot slot);
  /// Drops the rows before the slot.
  void skip_to(Slot slot);
  void serve(int carrier, Grid& grid);
  std::int64_t waiting_prbs(int carrier) const { return state_.queues[carrier].prbs; }

 private:
  TraceRow& row_at(int carrier, std::uint64_t position) {
    return state_.rows[carrier * kMostRowsWaiting + position % kMostRowsWaiting];
  }

  const protocol::Settings& settings_;
  UserId first_user_;
  const Channel& channel_;
  std::vector<LinkAdaptation> adaptations_;  ///< by carrier
  State state_;
  UndoLog& log_;
  TraceCursor cursor_;
};

}  // namespace ranpool::rig
