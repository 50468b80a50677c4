#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "history/stream.h"
#include "rig/check/run_facts.h"

namespace ranpool::rig {

/// Of admitted slots, for promise 5.
inline constexpr double kOnTimeShare = 0.999;

/// The verdict on a run, and its figures.
struct Report {  // NOLINT(bugprone-exception-escape): the JSON library allocates in its destructor
  using Json = nlohmann::ordered_json;

  bool safe = false;  ///< promises 1 to 4 held
  bool on_time = false;
  bool held = false;
  bool complete = false;          ///< no event was lost; otherwise every finding in `json` is null
  std::uint64_t lost_blocks = 0;  ///< acknowledged and not delivered, for whatever reason
  /// Users with a block that was never acknowledged, or that went and were never ended.
  std::uint64_t stuck_users = 0;
  /// 0 if the promises held, 1 if one broke or a user is stuck, 3 if the history is not complete.
  int exit_status = 0;
  Json json;    ///< report.json
  Json charts;  ///< the series that report.html draws

  /// A screen of text for a person, with the first few violations of each promise.
  std::string summary() const;
  /// One line with the figures that decide `held`, or why there are none.
  std::string held_figures() const;
};

/// Checks histories in files or in memory (history::BufferRecorder::finish), and writes nothing. There is one
/// stream for each server, site and upper node, and the switch may have one. `threads` of 0 means all cores,
/// and 1 starts none.
Report check_run(const Scenario& scenario, const RunFacts& facts, std::span<const history::Stream> streams,
                 int threads = 0);

/// Checks RUN_DIR from its scenario.yaml, run.json and history, and writes report.json and report.html there.
/// Throws InputError.
Report write_report(const std::filesystem::path& run_dir);
/// The same, and prints the summary and returns the exit status.
int report_run(const std::filesystem::path& run_dir);

}  // namespace ranpool::rig
