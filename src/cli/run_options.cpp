#include "cli/run_options.h"

#include <fmt/core.h>

#include <array>

#include "base/error.h"
#include "cli/scenario_argument.h"

namespace ranpool::cli {
namespace {

constexpr std::array kRunFiles = {"report.json",   "report.html",   "run.json",       "history",
                                  "scenario.yaml", "scenario.rows", "network.yaml",   "node-keys",
                                  "node-state",    "facts",         "ranpool.log",    "prometheus.yml",
                                  "alerts.yml",    "pool-map.json", "fronthaul.pcap", "scenario.upload",
                                  "outside",       "pool.yaml",     "joined.json"};

}  // namespace

void RunOptions::add_scenario_to(CLI::App& command) {
  add_scenario_argument(command, scenario);
  command.add_option("--set", overrides, "Change one value of the scenario; may be repeated")
      ->type_name("KEY.PATH=VALUE")
      ->allow_extra_args(false);
}

void RunOptions::add_to(CLI::App& command) {
  add_scenario_to(command);
  add_out_to(command);
}

void RunOptions::add_out_to(CLI::App& command) {
  command.add_option("--out", out, "The folder for the results")->required()->type_name("DIR");
  command.add_flag("--force", force, "Replace an earlier run in DIR");
}

void RunOptions::prepare_out() const {
  std::error_code error;
  std::filesystem::create_directories(out, error);
  if (error) throw InputError(fmt::format("--out {}: {}", out.string(), error.message()));
  for (const char* name : kRunFiles) {
    if (!std::filesystem::exists(out / name)) continue;
    if (!force) {
      throw InputError(fmt::format("{} is already there: choose another --out, or add --force to replace it",
                                   (out / name).string()));
    }
    std::filesystem::remove_all(out / name);
  }
}

}  // namespace ranpool::cli
