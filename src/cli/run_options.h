#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>
#include <vector>

namespace ranpool::cli {

/// `SCENARIO --out DIR [--set key=value]... [--force]`, for every command that plays a scenario.
struct RunOptions {
  std::filesystem::path scenario;
  std::filesystem::path out;
  std::vector<std::string> overrides;
  bool force = false;

  void add_to(CLI::App& command);
  /// SCENARIO and --set alone.
  void add_scenario_to(CLI::App& command);
  /// --out and --force only.
  void add_out_to(CLI::App& command);
  /// Makes `out`. Throws InputError if an earlier run is there, unless `force` lets that run's files, and
  /// no others, be removed. A deployment is never replaced, but for one that `is_configuring` and in which no
  /// node has run. Call it after loading the scenario, so that a typing error costs no results.
  void prepare_out(bool is_configuring = false) const;
};

}  // namespace ranpool::cli
