#include <memory>

#include "cli/capture_options.h"
#include "cli/commands.h"
#include "cli/run_options.h"
#include "protocol/planted.h"
#include "rig/launch/deployment.h"
#include "rig/launch/door.h"
#include "rig/launch/launcher.h"
#include "rig/report/report.h"

namespace ranpool::cli {

void add_run_command(CLI::App& app, ExitStatus& status) {
  struct Options {
    RunOptions run;
    CaptureFlags capture;
    rig::LaunchOptions launch;
    std::vector<std::string> outside;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("run", "Play a scenario on real processes, and check the promises");
  command->footer("Example:\n  ranpool run scenarios/small.yaml --out out/small --set time_scale=auto");
  options->run.add_to(*command);
  options->capture.add_to(*command);
  command->add_flag("--quiet", options->launch.quiet, "Print the summary only");
  CLI::Option* metrics =
      command
          ->add_option("--metrics", options->launch.metrics_port,
                       "Serve metrics on this loopback port (0: any), and write DIR/prometheus.yml")
          ->type_name("PORT");
  command
      ->add_option("--metrics-wait", options->launch.last_scrape_s,
                   "Seconds to wait for a scrape of the final totals")
      ->check(CLI::Range(0, 3600))
      ->needs(metrics)
      ->capture_default_str();
  command->add_flag_callback(
      "--no-bundles", [options] { options->launch.bundle = false; },
      "Give servers UDP packets as a network would, to measure what bundles save");
  command
      ->add_option("--outside", options->outside,
                   "Leave this server or upper node to a program of your own; may be repeated")
      ->type_name("NODE")
      ->allow_extra_args(false);
  command->callback([options, &status] {
    const rig::Scenario scenario = rig::load_playable_scenario(options->run.scenario, options->run.overrides);
    protocol::require_plantable(scenario.settings, false);
    rig::refuse_map_events(scenario);
    options->launch.capture = options->capture.for_scenario(scenario);
    options->launch.outside = rig::outside_nodes(scenario, options->outside);
    options->run.prepare_out();
    options->launch.out = options->run.out;
    rig::launch(scenario, options->launch);
    status = static_cast<ExitStatus>(rig::report_run(options->run.out));
  });
}

}  // namespace ranpool::cli
