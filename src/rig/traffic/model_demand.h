#pragma once

#include "daemon/state/undo_log.h"
#include "rig/traffic/arrivals.h"
#include "rig/traffic/channel.h"
#include "rig/traffic/demand.h"
#include "rig/traffic/link_adaptation.h"

namespace ranpool::rig {

using daemon::UndoLog;

/// One carrier's data from the traffic model, waiting by user. Users are served in the order that they began
/// to wait, each with all that it has in one block, or as much as fits.
class ModelDemand {
 public:
  struct Backlog {
    std::int64_t prbs;
    Slot oldest;
    Slot newest;
  };

  /// `backlogs` has one entry a user, and is edited through `log`. Arrivals go on from slot `first`. The
  /// arguments outlive it.
  ModelDemand(const Scenario& scenario, const TrafficModel& model, const Channel& channel, CarrierId carrier,
              Slot first, std::span<Backlog> backlogs, UndoLog& log);

  /// Takes in the arrivals up to and including the slot's.
  void advance(Slot slot);
  /// Leaves out the arrivals before the slot.
  void skip_to(Slot slot) { arrivals_.skip_to(slot); }
  void serve(Grid& grid);
  std::int64_t waiting_prbs() const { return waiting_prbs_; }

 private:
  struct Adapted {
    int user = 0;
    int prbs = 0;
    LinkAdaptation::Choice choice;
  };

  Adapted& adapted(int user, int prbs);
  void add(const Arrivals::Arrival& arrival, Slot slot);
  void place(int user, Grid& grid);

  std::vector<std::uint16_t> queue_;  ///< users with a backlog
  std::int64_t waiting_prbs_ = 0;
  std::int64_t most_waiting_prbs_;
  int most_block_prbs_;
  /// PRBs that widening added. Later small arrivals pay them back, so that the load is as stated.
  int widened_prbs_ = 0;
  UserId first_user_;
  std::span<Backlog> backlogs_;
  UndoLog& log_;
  const Channel& channel_;
  LinkAdaptation adaptation_;
  std::vector<std::uint8_t> layers_;  ///< by user, and 0 until its first block
  /// A user's mean SNR never changes and its widths repeat, so most searches for an MCS have been made
  /// before.
  std::vector<Adapted> adapted_;
  Random random_;
  Arrivals arrivals_;
};

}  // namespace ranpool::rig
