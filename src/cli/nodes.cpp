#include <fmt/core.h>

#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/run_options.h"
#include "daemon/preflight.h"
#include "rig/launch/configure.h"
#include "rig/launch/deployment.h"
#include "rig/launch/rig_node.h"
#include "rig/released/state.h"

namespace ranpool::cli {
namespace {

void add_configure_command(CLI::App& app) {
  struct Options {
    RunOptions run;
    rig::Hosts hosts;
    int first_port = 21'000;
    std::optional<std::int64_t> start_at;
    double start_in_s = 30;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("configure", "Write the addresses and keys for nodes that are started by hand");
  command->footer(
      "Example:\n  ranpool configure scenarios/small.yaml --out /dev/shm/pool --start-in 60\n"
      "  ranpool configure scenarios/small.yaml --out pool --servers pool-{0..2} --sites roof --uppers cu "
      "--no-switch");
  options->run.add_to(*command);
  command->add_option("--first-port", options->first_port, "Processes listen on ports from this one up")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str();
  CLI::Option* start_in = command->add_option("--start-in", options->start_in_s, "Seconds from now to slot 0")
                              ->capture_default_str();
  command->add_option("--start-at", options->start_at, "Slot 0 in seconds since 1970, as from `date +%s`")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{9'000'000'000}))
      ->excludes(start_in);
  rig::Hosts& hosts = options->hosts;
  const auto add_hosts = [&](const char* name, std::vector<std::string>& list, const char* help) {
    command->add_option(name, list, help)->delimiter(',')->type_name("HOST");
  };
  add_hosts("--servers", hosts.servers,
            "The servers' hosts, dealt in turn. Without hosts, all is on loopback");
  add_hosts("--sites", hosts.sites,
            "A host for each process of sites; the sites are split evenly among them");
  add_hosts("--uppers", hosts.uppers, "The upper nodes' hosts, dealt in turn");
  CLI::Option* with_switch =
      command->add_option("--switch", hosts.the_switch, "The switch emulator's host")->type_name("HOST");
  CLI::Option* no_switch = command
                               ->add_flag("--no-switch", hosts.no_switch,
                                          "No switch emulator: a site sends to both of its servers")
                               ->excludes(with_switch);
  command
      ->add_option("--multicast", hosts.multicast,
                   "Send once to both instead, by groups from this one up, such as 239.192.0.0:20000")
      ->type_name("GROUP:PORT")
      ->needs(no_switch);
  const auto add_spares = [&](const char* name, int& count, const char* help) {
    command->add_option(name, count, help)->check(CLI::Range(0, 10'000))->needs(no_switch);
  };
  add_spares("--spare-servers", hosts.spare_servers,
             "The last of pool.servers have no address yet, and join through the pool map");
  add_spares("--spare-sites", hosts.spare_sites, "The same for the last sites");
  command->callback([options] {
    if (!(options->start_in_s >= 0 && options->start_in_s <= 86'400)) {
      throw InputError("--start-in is 0 to 86400 seconds");
    }
    const rig::Scenario scenario = rig::load_users_scenario(options->run.scenario, options->run.overrides);
    options->run.prepare_out(true);
    const live::WallNanos now = live::wall_now();
    const live::WallNanos epoch =
        options->start_at ? *options->start_at * live::kWallSecond
                          : now + static_cast<live::WallNanos>(options->start_in_s * live::kWallSecond);
    rig::configure(scenario, options->run.out, options->hosts, options->first_port, epoch);
    fmt::print("Slot 0 {} {:.1f} s{}. Traffic lasts {}.\nAddresses are in {}.\n",
               epoch < now ? "was" : "starts in",
               std::abs(static_cast<double>(epoch - now)) / live::kWallSecond, epoch < now ? " ago" : "",
               daemon::describe_duration(scenario), (options->run.out / rig::kAddressBookFile).string());
  });
}

// A new machine lacks the folder itself, which is then made. More than that is a slip, or a disk not mounted.
std::string check_parent(const std::string& folder) {
  const std::filesystem::path parent = std::filesystem::absolute(folder + "/..").lexically_normal();
  // A disk that fails is for the node to judge.
  std::error_code failed;
  if (std::filesystem::is_regular_file(folder, failed)) return folder + " is not a folder";
  const std::filesystem::file_status status = std::filesystem::status(parent, failed);
  return is_directory(status) || !status_known(status) ? "" : "there is no folder " + parent.string();
}

void add_upgrade_command(CLI::App& app) {
  const auto options = std::make_shared<daemon::NodeOptions>();
  CLI::App* command =
      app.add_subcommand("upgrade", "Bring a host's folder up to this release, for the library");
  command->footer(
      "The program's own nodes do this as they start.\n\nExample:\n  ranpool upgrade /var/lib/ranpool "
      "--state "
      "/run/ranpool");
  command->add_option("DIR", options->folder, "The folder that `ranpool configure` wrote")->required();
  command->add_option("--state", options->state, "The nodes' --state, if they had one. It may be gone");
  command->callback([options] {
    // It is in memory, so a reboot takes it, and maybe the folders above it.
    const std::filesystem::file_status found = std::filesystem::status(options->state);
    if (exists(found) && !is_directory(found))
      throw InputError(fmt::format("--state: {} is not a folder", options->state.string()));
    if (!options->state.empty() && !exists(found))
      fmt::print("There is no folder {}, as after a reboot.\n", options->state.string());
    bool state = false;
    bool deployment = false;
    if (exists(options->folder / rig::kScenarioFile) || rig::has_released_state(*options)) {
      const rig::Scenario scenario = rig::read_configured(options->folder);
      state = rig::upgrade_state(*options, scenario);
      deployment = rig::refresh_deployment(options->folder, scenario);
    } else {
      // Programs on the library need no scenario. This says what is wrong with the folder, if anything.
      config::read_deployment(options->folder);
    }
    fmt::print("{}: {}\n{}: {}\n", config::kDeploymentFile, deployment ? "written" : "up to date",
               daemon::kStateFile, state ? "upgraded" : "nothing to upgrade");
  });
}

void add_node_command(CLI::App& app, ExitStatus& status, NodeKind kind, const std::string& name,
                      const std::string& what) {
  struct Options {
    daemon::NodeOptions node;
    int index = 0;
    bool dry_run = false;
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
  command->add_option("--keys", options->node.keys, "A folder from `ranpool keygen`; needed beyond loopback")
      ->check(CLI::ExistingDirectory);
  command
      ->add_option("--state", options->node.state,
                   "A folder in memory, such as /run/ranpool, for what outlives a crash; by default DIR")
      ->check(check_parent);
  // Any node takes it, since a host's units share their options, and histories leave the spools their room.
  command
      ->add_option("--spool", options->node.spool,
                   "A folder on a disk, for servers' unconfirmed blocks and upper nodes' ledgers; by default "
                   "DIR/spool")
      ->check(check_parent);
  if (numbered) {
    command->add_option_function<std::string>(
        "--dpdk", [options](const std::string& text) { options->node.dpdk = CLI::detail::split_up(text); },
        "With fronthaul.transport=dpdk, DPDK's arguments as one word, such as --dpdk='-a 0000:3b:00.0'");
  }
  command->add_flag("!--no-metrics", options->node.metrics,
                    "Do not serve metrics on the node's port over TCP");
  command->add_flag("--dry-run", options->dry_run, "Check the configuration and the keys, and start nothing");
  command->add_flag("--supervised", options->node.supervised)->group("");
  command->callback([options, kind, &status] {
    options->node.node = NodeId(kind, options->index);
    if (options->dry_run) return fmt::print("{}", rig::dry_run(options->node));
    if (!rig::run_node(options->node)) status = kBroken;
  });
}

}  // namespace

void add_node_commands(CLI::App& app, ExitStatus& status) {
  add_configure_command(app);
  add_upgrade_command(app);
  add_node_command(app, status, NodeKind::kServer, "server", "one pool server");
  add_node_command(app, status, NodeKind::kSite, "site", "one site, and any that share its address");
  add_node_command(app, status, NodeKind::kUpper, "upper", "one node of the upper layers");
  add_node_command(app, status, NodeKind::kSwitch, "switch", "the fronthaul switch");
}

}  // namespace ranpool::cli
