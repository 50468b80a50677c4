#include <fmt/core.h>

#include <cstdio>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/scenario_argument.h"
#include "rig/sizing/sizing.h"

namespace ranpool::cli {
namespace {

namespace sizing = rig::sizing;

struct Arguments {
  std::filesystem::path scenario;
  std::vector<std::string> overrides;
  sizing::Options options;
};

void show(const sizing::Trial& trial) {
  fmt::print(stderr, "{:4} servers x {:3} cores, {:7.4g} Gbit/s: {:6}  {}\n", trial.size.servers,
             trial.size.cores_per_server, trial.size.gbps, trial.held ? "holds" : "fails", trial.note);
}

ExitStatus run_size(Arguments& arguments) {
  const rig::Scenario scenario = rig::load_playable_scenario(arguments.scenario, arguments.overrides);
  const protocol::Settings& settings = scenario.settings;
  arguments.options.on_trial = show;
  const auto size = sizing::smallest_size(
      {settings.servers, settings.cores_per_server, settings.link_gbps},
      [&](const sizing::Size& tried) { return sizing::try_size(scenario, tried); }, arguments.options);
  if (!size) {
    fmt::print(stderr, "No size held, so something other than cores and link rate is in the way.\n");
    return kBroken;
  }
  const nlohmann::ordered_json answer = {
      {"mode", "simulated"},
      {"carriers", settings.carriers()},
      {"servers", size->servers},
      {"cores_per_server", size->cores_per_server},
      {"pool_cores", size->cores()},
      {"carriers_per_core", static_cast<double>(settings.carriers()) / size->cores()},
      {"fronthaul_gbps", size->gbps}};
  fmt::print("{}\n", answer.dump(2));
  return kOk;
}

}  // namespace

void add_size(CLI::App& app, ExitStatus& status) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "size",
      "Find by simulation the fewest cores and least fronthaul that hold a scenario with one server lost");
  add_scenario_argument(*command, arguments->scenario);
  command->add_option("--set", arguments->overrides, "key.path=value")->allow_extra_args(false);
  command->add_option("--jobs", arguments->options.threads, "Sizes to try at once, each with its own memory")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command->add_flag("--keep-servers", arguments->options.keep_servers, "Do not try fewer servers");
  command->footer("Example:\n  ranpool size scenarios/kestrel.yaml --set duration_s=0.2 --jobs 3");
  command->callback([arguments, &status] { status = run_size(*arguments); });
}

}  // namespace ranpool::cli
