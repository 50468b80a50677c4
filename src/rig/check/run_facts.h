#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "history/stream.h"
#include "node/counters.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// A kill, reboot, pause, clock or drain event as it really happened.
struct Fault {
  Event::Action action = Event::Action::kKill;
  NodeId node;         ///< `busiest` resolved
  Life life = 1;       ///< the life that it hit
  Nanos start = 0;     ///< true air time
  Nanos end = kNever;  ///< when the node was started again, continued or put back
};

/// How far one life's clock was ahead of the run's, and was corrected for when its history was gathered.
struct ClockOffset {
  NodeId node;  ///< the first of its process
  Life life = 0;
  Nanos offset = 0;
  Nanos doubt = 0;  ///< either way, even if paths are as unequal as they can be
};

/// A life was heard until `to`, but what it recorded from `from` on went with its machine.
struct HistoryGap {
  NodeId node;
  Life life = 0;
  Nanos from = 0;
  Nanos to = 0;
};

/// What a server held at `given_up` was lost by the operator's act, though its spool is read again at `back`.
struct ReturnedSpool {
  NodeId node;
  Nanos given_up = 0;
  Nanos back = 0;
};

/// The shared link, as the switch saw it.
struct FronthaulFacts {
  /// The width of the intervals below. Interval 0 starts at time 0.
  static constexpr Nanos kInterval = millis(10);

  std::uint64_t uplink_bytes = 0;  ///< over the whole run
  std::uint64_t downlink_bytes = 0;
  std::uint64_t peak_queue_bytes = 0;
  std::uint64_t dropped = 0;  ///< packets that found a queue full
  /// By interval, for a surge's link fill, the causes of misses and the charts. They may stop early.
  std::vector<std::uint64_t> uplink_bytes_by_interval;
  std::vector<std::uint64_t> peak_queue_bytes_by_interval;
  std::vector<std::uint64_t> dropped_by_interval;
};

/// What only the runtime knows about a run. With the scenario and the history, it is all that a check needs.
struct RunFacts {
  bool live = false;
  double time_scale = 1;
  /// Of `ranpool run`: when slot 0 began on CLOCK_MONOTONIC, so that a profile can be laid over the slots.
  std::int64_t monotonic_epoch_ns = 0;
  bool phy_modelled = false;
  /// In wall seconds; a simulation gives the time that it charged, and all of its cores' time as
  /// `pool_cpu_s`.
  double pool_cpu_s = 0;
  double rig_cpu_s = 0;
  std::vector<double> server_busy_s;  ///< by server, over all lives: core time that was not idle polling
  /// Optional: all servers' busy time in wall nanoseconds, by FronthaulFacts::kInterval.
  std::vector<std::uint64_t> pool_busy_ns_by_interval;
  /// Of a live run: the busiest thread of its sites, upper nodes and switch, and its busy share over its
  /// worst 0.2 s.
  std::string busiest_rig_thread;
  double busiest_rig_share = 0;
  FronthaulFacts fronthaul;
  std::vector<Fault> faults;
  std::vector<ClockOffset> clocks;
  std::vector<HistoryGap> history_gaps;
  std::vector<ReturnedSpool> returned_spools;    ///< only the search knows them, and they are not saved
  std::map<std::string, std::int64_t> counters;  ///< by name, summed over nodes and lives
  bool drained = false;                          ///< the pool drained before the runtime gave up waiting
  bool gave_up = false;    ///< it did not, so the devices were told to give up their open blocks
  bool cut_short = false;  ///< by an interrupt or an error, with work in flight
  /// Marks of scenario.yaml and of each node's history, by which another run's are known. Those of releases
  /// up to 0.3.0 have none.
  std::map<std::string, std::uint64_t> files;

  void add_counters(const node::Counters& of_one_node);
  /// 0 for a counter that nobody reported.
  std::int64_t counter(node::Counter which) const;
};

std::string_view action_name(Event::Action action);
/// Replaces a file.
void write_text(const std::filesystem::path& file, std::string_view text);

/// Writes RUN_DIR/scenario.yaml. Call it at the start, so that a run that is cut short can still be read.
void write_scenario(const std::filesystem::path& run_dir, const Scenario& scenario);
/// Writes RUN_DIR/run.json, with the marks of the run's files if it has a history.
void write_run_facts(const std::filesystem::path& run_dir, RunFacts facts);

/// These throw InputError.
Scenario read_scenario(const std::filesystem::path& run_dir);
RunFacts read_run_facts(const std::filesystem::path& run_dir);
void require_files_of_one_run(const std::filesystem::path& run_dir, const RunFacts& facts,
                              std::span<const history::Stream> streams);

}  // namespace ranpool::rig
