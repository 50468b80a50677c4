#include "rig/capacity/capacity.h"

#include <fmt/core.h>

#include <algorithm>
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
  int trials = 3;
  double trial_s = 5;
  bool simulated = false;
};

using Json = rig::Report::Json;

/// Plays each trial once, however many searches ask for it.
class Search {
 public:
  Search(const rig::Scenario& scenario, const Arguments& arguments)
      : scenario_(scenario), arguments_(arguments), trials_(arguments.simulated ? 1 : arguments.trials) {}

  /// The figures of the most sites that pass, or null.
  Json most(int start, const std::function<bool(const rig::Report&)>& passes) {
    std::map<int, Json> figures;
    std::map<int, bool> lacks_link;
    const auto holds = [&](int count) {
      for (int group = 0; group < arguments_.seeds; ++group) {
        const bool passed = capacity::by_majority(trials_, [&](int trial) {
          const std::optional<rig::Report>& report = play(count, group + trial * arguments_.seeds);
          if (!report || !passes(*report)) {
            lacks_link[count] = report && capacity::lacks_only_link(*report);
            return false;
          }
          figures[count] = figures_of(report->json, count);
          return true;
        });
        if (!passed) return false;
      }
      return true;
    };
    const auto sites = capacity::most_sites(start, holds, [&](int count) { return lacks_link.at(count); });
    return sites ? figures.at(*sites) : Json();
  }
  std::optional<int> most_seen_to_hold() const {
    std::optional<int> sites;
    for (const auto& [trial, report] : reports_) {
      if (report && report->held) sites = trial.first;
    }
    return sites;
  }
  bool any_report(const std::function<bool(const rig::Report&)>& test) const {
    return std::ranges::any_of(reports_,
                               [&](const auto& entry) { return entry.second && test(*entry.second); });
  }

 private:
  static Json figures_of(const Json& report, int sites) {
    Json figures = {{"mode", report.at("mode")}, {"time_scale", report.at("time_scale")}, {"sites", sites}};
    for (const char* key : {"carriers", "pool_cores", "carriers_per_core"}) figures[key] = report.at(key);
    figures["offered_load"] = report.at("uplink").at("offered_load");
    figures["p99_us"] = report.at("uplink").at("latency_us").at("p99");
    return figures;
  }

  /// Nothing if the pool refuses that many sites.
  std::optional<rig::Report> try_out(int sites, int index) const {
    rig::Scenario trial;
    try {
      trial = capacity::with_sites(scenario_, sites, scenario_.seed + index);
    } catch (const InputError& impossible) {
      fmt::print(stderr, "{:5} sites are refused: {}\n", sites, impossible.what());
      return std::nullopt;
    }
    rig::Report report = arguments_.simulated ? capacity::play_simulated(trial)
                                              : capacity::play_live(trial, arguments_.launch);
    const char* unheld = !report.complete                          ? "unknown"
                         : capacity::is_carried(report, scenario_) ? "carries"
                                                                   : "fails";
    fmt::print(stderr, "{:5} sites, seed {}: {:7}  {}\n", sites, trial.seed, report.held ? "holds" : unheld,
               report.held_figures());
    return report;
  }

  const std::optional<rig::Report>& play(int sites, int index) {
    const auto [entry, is_new] = reports_.try_emplace({sites, index});
    if (is_new) entry->second = try_out(sites, index);
    return entry->second;
  }

  const rig::Scenario& scenario_;
  const Arguments& arguments_;
  int trials_;
  std::map<std::pair<int, int>, std::optional<rig::Report>> reports_;
};

ExitStatus find_capacity(Arguments& arguments) {
  rig::Scenario scenario = rig::load_playable_scenario(arguments.run.scenario, arguments.run.overrides);
  capacity::check_scalable(scenario);
  std::filesystem::path& out = arguments.launch.out;
  if (!arguments.simulated && std::filesystem::exists(out) && !std::filesystem::is_empty(out)) {
    throw InputError(fmt::format("{} is not empty: choose another --out", out.string()));
  }
  arguments.launch.quiet = true;
  if (!arguments.simulated && scenario.events.empty())
    scenario.duration = std::min(scenario.duration, static_cast<Nanos>(arguments.trial_s * millis(1000)));
  Search search(scenario, arguments);
  Json carried = search.most(scenario.settings.sites, [&](const rig::Report& report) {
    return capacity::is_carried(report, scenario);
  });
  // Near the limit a size can fail below one that holds, so this goes on from the best that has been seen.
  const Json held =
      search.most(search.most_seen_to_hold().value_or(scenario.settings.sites), &rig::Report::held);
  if (!held.is_null() && (carried.is_null() || held.at("sites") > carried.at("sites"))) carried = held;
  const bool is_unsure = search.any_report([](const rig::Report& report) { return !report.complete; });
  if (is_unsure) {
    fmt::print(stderr, "Not every trial could be judged, so the pool may hold more than this.\n");
  } else if (held.is_null()) {
    fmt::print(stderr, "Not even one site held.\n");
  }
  Json answer = held;
  answer["held"] = held;
  answer["carried"] = carried;
  fmt::print("{}\n", answer.dump(2));
  if (search.any_report([](const rig::Report& report) { return report.complete && !report.safe; }))
    return kBroken;
  return is_unsure ? kCouldNotRun : held.is_null() ? kBroken : kOk;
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
  command->add_option("--trials", arguments->trials, "Live runs for each seed, most of which must pass")
      ->check(CLI::Range(1, 99))
      ->capture_default_str();
  command->add_option("--trial-s", arguments->trial_s, "The longest live run, unless the scenario has events")
      ->check(CLI::Range(0.01, 3600.0))
      ->capture_default_str();
  command->add_flag("--simulated", arguments->simulated, "Search in the simulator instead");
  command->callback([arguments, &status] { status = find_capacity(*arguments); });
}

}  // namespace ranpool::cli
