#include "rig/scenario/scenario.h"

#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/run_options.h"
#include "rig/scenario/carrier_mix.h"
#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"

namespace ranpool::cli {
namespace {

void describe_trace(const rig::Trace& trace, int sites) {
  std::uint64_t rows = 0;
  std::uint64_t prbs = 0;
  std::uint64_t mcs_sum = 0;
  for (int site = 0; site < sites; ++site) {
    for (rig::TraceCursor cursor = trace.rows(site); const rig::TraceRow* row = cursor.peek(); cursor.pop()) {
      ++rows;
      prbs += row->prbs;
      mcs_sum += row->mcs;
    }
  }
  fmt::print("# the trace has {} rows in slots {} to {}, with {} PRBs and a mean MCS of {:.2f}\n", rows,
             trace.first_slot(), trace.last_slot(), prbs,
             static_cast<double>(mcs_sum) / static_cast<double>(rows));
}

void describe(const rig::Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  fmt::print("# {} carriers on {} pool cores\n", settings.real_carriers(),
             settings.servers * settings.cores_per_server);
  fmt::print("# carriers: {}\n", rig::carriers_in_words(settings));
  if (scenario.traffic.trace_rows) {
    describe_trace(*scenario.traffic.trace_rows, settings.sites);
  } else if (scenario.inventory.sites.empty()) {
    const std::vector<double> loads = rig::site_loads(scenario, Direction::kUplink);
    const auto busiest = std::ranges::max_element(loads);
    fmt::print("# the busiest site is site-{}, with an uplink load of {:.3f}\n", busiest - loads.begin(),
               *busiest);
  }
  fmt::print("{}", rig::to_yaml(scenario));
}

}  // namespace

void add_scenario_command(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App* command = app.add_subcommand(
      "scenario", "Check a scenario and print it with every key spelt out, without running it");
  command->footer("Example:\n  ranpool scenario scenarios/small.yaml --set pool.servers=4");
  options->add_scenario_to(*command);
  command->callback([options] { describe(rig::load_users_scenario(options->scenario, options->overrides)); });
}

}  // namespace ranpool::cli
