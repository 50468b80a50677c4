#include "rig/launch/rig_node.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/random.h"
#include "base/shortage.h"
#include "daemon/applied.h"
#include "daemon/node_process.h"
#include "daemon/preflight.h"
#include "rig/air/air.h"
#include "rig/application/application.h"
#include "rig/assembly/assembly.h"
#include "rig/check/facts_json.h"
#include "rig/launch/deployment.h"
#include "rig/launch/run_memory.h"
#include "rig/launch/shared_ledgers.h"
#include "rig/launch/wire_attachment.h"
#include "rig/released/cursors.h"
#include "rig/released/state.h"
#include "rig/switch/switch.h"

namespace ranpool::rig {
namespace {

using daemon::NodeOptions;

/// By the sites that the upper node's earlier lives have heard, as far as their facts are there.
int least_sites(const NodeOptions& options, std::int64_t epoch) {
  int sites = 0;
  std::error_code absent;
  for (const std::filesystem::path& file :
       std::filesystem::directory_iterator(options.folder / daemon::kFactsFolder, absent)) {
    if (!file.filename().string().starts_with(options.node.name() + '.')) continue;
    try {
      const daemon::ProcessFacts facts = daemon::read_facts_file(file);
      for (const live::Senders::Heard& heard : facts.heard) {
        if (facts.epoch == epoch && heard.sender.kind() == NodeKind::kSite)
          sites = std::max(sites, heard.sender.index() + 1);
      }
    } catch (const InputError&) {
      continue;
    }
  }
  throw_if_shortage(daemon::kFactsFolder, absent);
  return sites;
}

class RigRole final : public daemon::Role {
 public:
  RigRole(const NodeOptions& node_options, Scenario& scenario)
      : Role(node_options, scenario),
        scenario_(scenario),
        shared_ledgers_(SharedLedgers::find(node_options, scenario.settings)) {}

  std::size_t surviving_bytes(NodeId node) const override { return rig::surviving_bytes(scenario_, node); }
  std::size_t released_surviving_bytes(NodeId node) const override {
    if (node.kind() == NodeKind::kSite) return released_site_bytes(scenario_);
    return node.kind() == NodeKind::kUpper
               ? ReferenceApplication::released_surviving_bytes(scenario_, node.index())
               : surviving_bytes(node);
  }
  bool describes_itself(NodeId node, Bytes surviving) const override {
    return node.kind() == NodeKind::kSite && site_describes_itself(scenario_, surviving);
  }
  std::vector<daemon::Need> other_needs() const override {
    return is(NodeKind::kSwitch) ? switch_needs(scenario_, 0) : std::vector<daemon::Need>{};
  }

  std::unique_ptr<node::Node> make_node(NodeId node, node::Host& host,
                                        MutableBytes surviving) const override {
    if (uses_own_ledgers()) {
      node::Disk& disk = *host.disk();
      released::date(scenario_.settings, node.index(), least_sites(options, disk.epoch()), disk);
      if (!shared_ledgers_) return make_upper_on_disk(scenario_, node.index(), host, surviving);
      ReferenceApplication own(scenario_, node.index(), host.history(), surviving, disk, host.counters());
      shared_ledgers_->carry_over(own);
    }
    if (!shared_ledgers_) return rig::make_node(scenario_, node, host, surviving);
    return make_sharing_upper(scenario_, node.index(), host, surviving, shared_ledgers_->storage());
  }

  std::unique_ptr<daemon::Attachment> attach(const live::AddressBook& book) const override {
    if (book.switch_uplink.size() + book.switch_downlink.size() > kMaxSwitchPorts)
      throw InputError(fmt::format("{}: the switch has {} ports at most", kAddressBookFile, kMaxSwitchPorts));
    if (!WireAttachment::is_for(options, scenario_)) return Role::attach(book);
    return std::make_unique<WireAttachment>(options, scenario_, book);
  }

  std::optional<live::FileDisk::Options> disk(const live::AddressBook& book) const override {
    if (uses_own_ledgers())
      return live::FileDisk::Options{
          .folder = spool_folder(options), .epoch = book.epoch, .reuses_files = true};
    auto disk = Role::disk(book);
    if (disk) disk->before_sync = misbehaviour({book.epoch, book.time_scale});
    return disk;
  }

  void add_facts(const daemon::NodeMemory& memory, bool stopped, daemon::ProcessFacts& facts) const override {
    for (const NodeId node : facts.nodes) {
      if (is(NodeKind::kUpper)) facts.blocks_delivered += blocks_delivered(memory.surviving(node));
      if (!is(NodeKind::kSite)) continue;
      const SiteProgress progress = site_progress(memory.surviving(node));
      facts.blocks_created += progress.blocks_created;
      facts.blocks_acked += progress.blocks_acked;
    }
    if (!is(NodeKind::kSwitch)) return;
    FronthaulFacts fronthaul;
    NetworkStats total;
    // A port's figures can be read only once its thread has ended.
    for (std::size_t port = 0; stopped && port < kMaxSwitchPorts; ++port)
      port_stats(memory, port).report(fronthaul, total);
    facts.fronthaul = fronthaul;
  }

 private:
  bool is(NodeKind kind) const { return options.node.kind() == kind; }
  /// Under `run` no reboot is real, and a model of a disk serves.
  bool uses_own_ledgers() const {
    return is(NodeKind::kUpper) && !options.supervised && (!shared_ledgers_ || shared_ledgers_->lacks_any());
  }

  std::function<void()> misbehaviour(live::Timebase timebase) const {
    return [delay = timebase.wall_span(scenario_.disk.delay), faults = disk_faults(scenario_, options.node),
            timebase, random = Random(mix(scenario_.seed, options.node.raw()))]() mutable {
      live::sleep_for(delay);
      if (faults.is_full(timebase.now()))
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
      if (random.uniform() < faults.errors)
        throw std::system_error(std::make_error_code(std::errc::io_error));
    };
  }

  const Scenario& scenario_;
  std::optional<SharedLedgers> shared_ledgers_;
};

void run_switch(daemon::NodeProcess& process, const Scenario& scenario) {
  const auto* wired = dynamic_cast<const WireAttachment*>(&process.attachment());
  std::optional<Fabric> fabric;
  std::vector<Switch::Port> ports;
  for (const live::Socket& socket : process.attachment().sockets()) {
    ports.push_back({&socket, ports.size() < process.book().switch_uplink.size(),
                     port_stats(process.memory(), ports.size())});
  }
  process.run([&](const live::NodeSetup& setup) {
    fabric.emplace(scenario, process.book(), *setup.history, *setup.counters,
                   wired != nullptr ? &wired->wire() : nullptr, wired != nullptr ? wired->links() : nullptr);
    if (const CaptureBuffer capture = capture_of(process.memory()); capture.is_on())
      fabric->capture = capture;
    return daemon::make_runtime<Switch>(*fabric, ports, process.cpus(), setup.life);
  });
}

bool has_scenario(const NodeOptions& options) {
  return std::filesystem::exists(options.folder / kScenarioFile);
}

config::Deployment deployment_alone(const NodeOptions& options) {
  daemon::furnish(options.folder);
  if (!std::filesystem::exists(options.folder / config::kDeploymentFile)) {
    throw InputError(fmt::format("{}: no {} or {} there; give the --out folder of `ranpool configure`",
                                 options.folder.string(), config::kDeploymentFile, kScenarioFile));
  }
  if (options.node.kind() != NodeKind::kServer) {
    throw InputError(
        fmt::format("{}: `ranpool {}` is the rig's, and needs a {}. Your own site or upper node is a program "
                    "on the library",
                    options.folder.string(), options.node.kind_name(), kScenarioFile));
  }
  config::Deployment deployment = config::read_deployment(options.folder);
  daemon::take_applied(deployment, options.folder, options.node);
  return deployment;
}

void take_applied_servers(Scenario& scenario, const NodeOptions& options) {
  const config::Shape played = shape_of(scenario);
  daemon::take_applied(scenario, options.folder, options.node);
  if (options.node.kind() != NodeKind::kServer && !have_same_ends(played, shape_of(scenario)))
    throw InputError(fmt::format(
        "the rig plays {}, and other sites, carriers or upper nodes have been applied to this pool",
        kScenarioFile));
}

Scenario scenario_of(const NodeOptions& options) {
  if (options.supervised) return load_scenario(options.folder / kScenarioFile);
  Scenario scenario = read_configured(options.folder);
  refuse_planted_bug(scenario);
  if (options.node.kind() == NodeKind::kUpper) require_first_uppers(options.folder, scenario);
  return scenario;
}

}  // namespace

bool run_node(const NodeOptions& options) {
  if (!has_scenario(options)) {
    config::Deployment deployment = deployment_alone(options);
    const daemon::Role server(options, deployment);
    return daemon::NodeProcess(server).run();
  }
  Scenario scenario = scenario_of(options);
  if (!options.supervised) {
    upgrade_state(options, scenario);
    try {
      refresh_deployment(options.folder, scenario);
    } catch (const std::system_error& error) {
      // This node does not need it, and a full disk must not keep it from starting.
      fmt::print(stderr, "ranpool: {} is out of date: {}\n", config::kDeploymentFile, error.what());
    }
    take_applied_servers(scenario, options);
  }
  const RigRole role(options, scenario);
  daemon::NodeProcess process(role);
  // Nodes are made on another thread than the one that runs them.
  if (options.polls && options.node.kind() == NodeKind::kSite) prepare_thread_for_air(scenario.settings.phy);
  if (options.node.kind() != NodeKind::kSwitch) return process.run();
  run_switch(process, scenario);
  return true;
}

std::string dry_run(const NodeOptions& options) {
  if (!has_scenario(options)) {
    config::Deployment deployment = deployment_alone(options);
    return daemon::dry_run(daemon::Role(options, deployment));
  }
  Scenario scenario = scenario_of(options);
  take_applied_servers(scenario, options);
  std::string text = daemon::dry_run(RigRole(options, scenario));
  if (options.node.kind() == NodeKind::kUpper) {
    live::FileDisk disk(
        {.folder = spool_folder(options), .epoch = scenario.settings.epoch, .is_written = false});
    if (!LedgerFiles::read(scenario.settings, disk))
      released::find_missing_date(scenario.settings, options.node.index(), least_sites(options, disk.epoch()),
                                  disk);
  }
  return text;
}

}  // namespace ranpool::rig
