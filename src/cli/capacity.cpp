#include "rig/capacity/capacity.h"

#include <fmt/core.h>

#include <map>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/run_options.h"

namespace ranpool::cli {
namespace {

namespace capacity = rig::capacity;

struct Arguments {
  RunOptions run;
  rig::LaunchOptions launch;
  int seeds = 1;
  bool simulated = false;
};

ExitStatus find_capacity(Arguments& arguments) {
  const rig::Scenario scenario = rig::load_playable_scenario(arguments.run.scenario, arguments.run.overrides);
  std::filesystem::path& out = arguments.launch.out;
  if (!arguments.simulated && std::filesystem::exists(out) && !std::filesystem::is_empty(out)) {
    throw InputError(fmt::format("{} is not empty: choose another --out", out.string()));
  }
  arguments.launch.quiet = true;
  std::map<int, rig::Report::Json> reports;
  bool safe = true;
  const auto sites = capacity::most_sites(scenario.settings.sites, [&](int count) {
    for (int index = 0; index < arguments.seeds; ++index) {
      const rig::Scenario trial = capacity::with_sites(scenario, count, scenario.seed + index);
      const rig::Report report = arguments.simulated ? capacity::play_simulated(trial)
                                                     : capacity::play_live(trial, arguments.launch);
      fmt::print(stderr, "{:5} sites, seed {}: {:5}  {}\n", count, trial.seed,
                 report.held ? "holds" : "fails", report.held_figures());
      safe &= report.safe;
      if (!report.held) return false;
      reports[count] = report.json;
    }
    return true;
  });
  if (!sites) {
    fmt::print(stderr, "Not even one site held.\n");
    return kBroken;
  }
  const rig::Report::Json& report = reports.at(*sites);
  rig::Report::Json answer = {
      {"mode", report.at("mode")}, {"time_scale", report.at("time_scale")}, {"sites", *sites}};
  for (const char* key : {"carriers", "pool_cores", "carriers_per_core"}) answer[key] = report.at(key);
  answer["offered_load"] = report.at("uplink").at("offered_load");
  answer["p99_us"] = report.at("uplink").at("latency_us").at("p99");
  fmt::print("{}\n", answer.dump(2));
  return safe ? kOk : kBroken;
}

}  // namespace

void add_capacity(CLI::App& app, ExitStatus& status) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "capacity",
      "Find by live runs the most sites that a scenario's pool holds, scaling the fronthaul with them");
  command->footer(
      "Example:\n  ranpool capacity scenarios/capacity.yaml --set duration_s=5 --out runs/capacity-5s");
  arguments->run.add_scenario_to(*command);
  arguments->launch.out = "runs/capacity";
  command->add_option("--out", arguments->launch.out, "The folder for each trial's report")
      ->type_name("DIR")
      ->capture_default_str();
  command->add_option("--seeds", arguments->seeds, "Consecutive seeds that must all hold")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command->add_flag("--simulated", arguments->simulated, "Search in the simulator instead");
  command->callback([arguments, &status] { status = find_capacity(*arguments); });
}

}  // namespace ranpool::cli
