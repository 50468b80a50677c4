#include <fmt/core.h>

#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/run_options.h"
#include "rig/launch/deployment.h"
#include "rig/launch/node_process.h"

namespace ranpool::cli {
namespace {

void add_configure_command(CLI::App& app) {
  struct Options {
    RunOptions run;
    int first_port = 21'000;
    double start_in_s = 30;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("configure", "Write the addresses and keys for nodes that are started by hand");
  command->footer("Example:\n  ranpool configure scenarios/small.yaml --out /dev/shm/pool --start-in 60");
  options->run.add_to(*command);
  command->add_option("--first-port", options->first_port, "Nodes listen on loopback, from this port up")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str();
  command->add_option("--start-in", options->start_in_s, "Seconds from now to slot 0")->capture_default_str();
  command->callback([options] {
    if (!(options->start_in_s >= 0 && options->start_in_s <= 86'400)) {
      throw InputError("--start-in is 0 to 86400 seconds");
    }
    const rig::Scenario scenario = rig::load_scenario(options->run.scenario, options->run.overrides);
    options->run.prepare_out();
    rig::configure(scenario, options->run.out, options->first_port, options->start_in_s);
    fmt::print("Slot 0 starts in {} s. Addresses are in {}.\n", options->start_in_s,
               (options->run.out / rig::kAddressBookFile).string());
  });
}

void add_node_command(CLI::App& app, NodeKind kind, const std::string& name, const std::string& what) {
  struct Options {
    rig::NodeOptions node;
    int index = 0;
  };
  const auto options = std::make_shared<Options>();
  const bool numbered = kind != NodeKind::kSwitch;
  CLI::App* command = app.add_subcommand(name, "Run " + what + ", until interrupted");
  command->footer(fmt::format("Example:\n  ranpool {} /dev/shm/pool{}", name, numbered ? " 0" : ""));
  command->add_option("DIR", options->node.folder, "The folder that `ranpool configure` wrote")->required();
  if (numbered) {
    command->add_option("N", options->index, "Its number")
        ->required()
        ->check(CLI::Range(0, NodeId::kMaxIndex));
  }
  command->add_flag("--poll", options->node.polls,
                    "Pin each thread to a CPU that this process may use (see taskset), and never sleep");
  command->add_flag("--supervised", options->node.supervised)->group("");
  command->callback([options, kind] {
    options->node.node = NodeId(kind, options->index);
    rig::run_node(options->node);
  });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_configure_command(app);
  add_node_command(app, NodeKind::kServer, "server", "one pool server");
  add_node_command(app, NodeKind::kSite, "site", "one site, and any that share its address");
  add_node_command(app, NodeKind::kUpper, "upper", "one node of the upper layers");
  add_node_command(app, NodeKind::kSwitch, "switch", "the fronthaul switch");
}

}  // namespace ranpool::cli
