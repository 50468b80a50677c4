#include "api/pool.h"

#include <fmt/core.h>

#include <thread>

#include "daemon/applied.h"
#include "daemon/ends/own_site.h"
#include "daemon/ends/owning_node.h"
#include "daemon/ends/recorded_application.h"
#include "daemon/folder.h"
#include "daemon/node_process.h"
#include "daemon/visit.h"
#include "phy/ldpc_phy.h"
#include "upper/endpoint.h"

namespace ranpool {
namespace {

namespace fs = std::filesystem;

constexpr int kPollMs = 20;

// The nodes open files for as long as they run, and the program may change its working folder meanwhile.
fs::path anchored(const fs::path& path) { return path.empty() ? path : fs::absolute(path); }

daemon::NodeOptions node_options(const fs::path& folder, NodeKind kind, int index, int count,
                                 const AttachOptions& options) {
  if (index < 0 || index >= count) {
    throw InputError(fmt::format("{}: there is no {}-{}; the pool has {}", folder.string(),
                                 NodeId(kind, 0).kind_name(), index, count));
  }
  return {.folder = folder,
          .node = NodeId(kind, index),
          .polls = options.poll,
          .keys = anchored(options.keys),
          .state = anchored(options.state),
          .spool = anchored(options.spool),
          .dpdk = options.dpdk};
}

Network network_of(const config::Deployment& deployment, std::int64_t epoch) {
  const protocol::Settings& settings = deployment.settings;
  Network network{.sites = settings.sites,
                  .carriers_per_site = settings.carriers_per_site,
                  .users_per_carrier = settings.users_per_carrier,
                  .prbs = settings.prbs,
                  .servers = settings.servers,
                  .uppers = settings.uppers,
                  .antennas = settings.phy.antennas,
                  .epoch = epoch,
                  .tdd_pattern = settings.tdd_pattern};
  for (int site = 0; site < settings.sites; ++site) {
    network.site_names.push_back(deployment.site_name(site));
    network.site_uppers.push_back(settings.upper_of_site(site));
  }
  for (int carrier = 0; carrier < settings.carriers(); ++carrier) {
    network.carrier_prbs.push_back(settings.prbs_of(carrier));
    network.carriers.push_back(settings.carrier(carrier));
  }
  return network;
}

Network network_of(const protocol::Edition& edition, std::int64_t epoch) {
  config::Deployment deployment;
  deployment.settings = edition.exact;
  Network network = network_of(deployment, epoch);
  network.site_names = edition.site_names;
  return network;
}

struct OwnUpperParts {
  OwnUpperParts(const daemon::Role& role, int index, node::Host& host, MutableBytes surviving,
                upper::Application& outside)
      : application(role.deployment, index, host.history(), surviving, outside, role.options.supervised) {
    const protocol::TellProgram tell_both = [this, &role](const protocol::Edition& later) {
      application.follow(later.exact);
      role.tell(later);
    };
    product = upper::make_endpoint(role.deployment.settings, index, host, application,
                                   role.tell ? tell_both : nullptr);
  }

  void after_turn() {}

  daemon::RecordedApplication application;
  std::unique_ptr<node::Node> product;
};

class UpperRole final : public daemon::Role {
 public:
  UpperRole(const daemon::NodeOptions& node, config::Deployment& of, upper::Application& application)
      : Role(node, of), application_(application) {}

  std::size_t surviving_bytes(NodeId node) const override {
    return daemon::RecordedApplication::surviving_bytes(deployment.settings, node.index());
  }
  std::size_t released_surviving_bytes(NodeId node) const override {
    return daemon::UpperState(deployment.settings, node.index(), {}).size;
  }
  std::unique_ptr<node::Node> make_node(NodeId node, node::Host& host,
                                        MutableBytes surviving) const override {
    return std::make_unique<daemon::OwningNode<OwnUpperParts>>(*this, node.index(), host, surviving,
                                                               application_);
  }
  void add_facts(const daemon::NodeMemory& memory, bool /*stopped*/,
                 daemon::ProcessFacts& facts) const override {
    const daemon::UpperState state(deployment.settings, options.node.index(),
                                   daemon::SurvivingLayout(memory.surviving(options.node)));
    facts.blocks_delivered = state.log.totals.front().published;
  }

 private:
  upper::Application& application_;
};

struct OwnSite {
  fapi::Site& site;
  daemon::SiteStop stop = {};
};

class SiteRole final : public daemon::Role {
 public:
  SiteRole(const daemon::NodeOptions& node, config::Deployment& of, OwnSite& own)
      : Role(node, of), own_(own) {}

  std::size_t surviving_bytes(NodeId /*node*/) const override {
    return daemon::own_site_bytes(deployment.settings);
  }
  std::size_t released_surviving_bytes(NodeId /*node*/) const override {
    return daemon::released_own_site_bytes(deployment.settings);
  }
  bool describes_itself(NodeId /*node*/, Bytes surviving) const override {
    return daemon::own_site_describes_itself(deployment.settings, surviving);
  }
  std::unique_ptr<daemon::Attachment> attach(const live::AddressBook& book) const override {
    if (book.hosted_with(options.node).size() > 1) {
      throw InputError(fmt::format("{} shares its address with other sites: give it one of its own in {}",
                                   options.node.name(), daemon::kAddressBookFile));
    }
    return Role::attach(book);
  }
  std::unique_ptr<node::Node> make_node(NodeId node, node::Host& host,
                                        MutableBytes surviving) const override {
    return daemon::make_own_site(deployment, node.index(), host, surviving, own_.site, own_.stop, tell);
  }

 private:
  OwnSite& own_;
};

class ServerRole final : public daemon::Role {
 public:
  ServerRole(const daemon::NodeOptions& node, config::Deployment& of, const MakeDecoder& make_decoder)
      : Role(node, of), make_decoder_(make_decoder) {}

  std::unique_ptr<phy::Phy> make_phy() const override {
    return make_decoder_ ? phy::make_ldpc_phy(deployment.settings.phy, make_decoder_()) : Role::make_phy();
  }

 private:
  const MakeDecoder& make_decoder_;
};

config::Deployment deployment_in(const fs::path& folder, NodeId node) {
  if (!fs::exists(folder / config::kDeploymentFile)) {
    throw InputError(
        fmt::format("{0} has no {1}. If an earlier release configured it, run `ranpool upgrade {0}`",
                    folder.string(), config::kDeploymentFile));
  }
  config::Deployment deployment = config::read_deployment(folder);
  daemon::take_applied(deployment, folder, node);
  return deployment;
}

// An earlier run of the same Pool, or a node that shares its folder, may have saved a later version.
// It may also have taken back what an earlier run `has_told`.
void bring_up_to_date(const Network& known, std::atomic<bool>& has_told, const config::Deployment& deployment,
                      NodeId node, const AttachOptions& options) {
  const Network now = network_of(deployment, known.epoch);
  const auto concerning = [&](const Network& network) {
    const std::span all(network.carriers);
    const std::size_t count = network.carriers_per_site;
    return node.kind() == NodeKind::kSite ? all.subspan(node.index() * count, count) : all;
  };
  if (deployment.settings.version == 0 || node.kind() == NodeKind::kServer) return;
  if (std::ranges::equal(concerning(known), concerning(now)) && !(has_told && options.on_network)) return;
  if (!options.on_network)
    throw std::runtime_error(
        "other sites or carriers have been applied since this Pool was made. Make another");
  has_told = true;
  options.on_network(now);
}

/// A node that polls confines the thread, and the next life needs all of the caller's CPUs again.
class Affinity {
 public:
  Affinity() = default;
  Affinity(const Affinity&) = delete;
  Affinity& operator=(const Affinity&) = delete;
  ~Affinity() {
    try {
      live::run_on(cpus_);
    } catch (const std::exception&) {
      // They have been taken from the process meanwhile.
    }
  }

 private:
  std::vector<int> cpus_ = live::allowed_cpus();
};

void run_process(const daemon::Role& role, const AttachOptions& options) {
  daemon::NodeProcess process(role);
  const auto run = [&] {
    if (!process.run() && options.on_loss) options.on_loss();
  };
  if (!options.lend_clock) return run();
  const live::Timebase timebase(process.book().epoch, process.book().time_scale);
  const node::AirClock& clock = process.memory().control(role.options.node).clock;
  options.lend_clock([&] { return clock.at(timebase.steady()); });
  const std::shared_ptr<void> loan(nullptr, [&](void* /*none*/) { options.lend_clock({}); });
  run();
}

template <typename Role>
void attach(const Network& known, std::atomic<bool>& has_told, daemon::NodeOptions node,
            const AttachOptions& options, auto& part) {
  if (!node.state.empty() && !fs::is_directory(node.state) &&
      (fs::exists(node.state) || !fs::is_directory(fs::absolute(node.state / "..").lexically_normal())))
    throw InputError(
        fmt::format("the state folder {} is not a folder, and cannot be made", node.state.string()));
  const Affinity affinity;
  config::Deployment deployment = deployment_in(node.folder, node.node);
  bring_up_to_date(known, has_told, deployment, node.node, options);
  Role role(node, deployment, part);
  if (options.on_network) {
    role.tell = [&](const protocol::Edition& later) {
      has_told = true;
      options.on_network(network_of(later, known.epoch));
    };
  }
  // Every polling core reads it.
  alignas(64) std::atomic<bool> stop = false;
  const std::stop_callback on_request(options.stop, [&stop] { stop = true; });
  node.stop = &stop;
  node.before_turns = options.before_turns;
  if (!daemon::Visit::has_door(node.folder, node.node)) {
    // Only `ranpool run` leaves the epoch open.
    if (live::read_timing(node.folder / daemon::kAddressBookFile).epoch == 0) {
      throw InputError(fmt::format("{}: the run is over, or was not started with --outside {}",
                                   node.folder.string(), node.node.name()));
    }
    run_process(role, options);
    return;
  }

  const daemon::Visit visit(node.folder, node.node);
  const std::jthread watcher([&](const std::stop_token& done) {
    while (!done.stop_requested() && !stop) {
      if (visit.has_ended(kPollMs)) stop = true;
    }
  });
  node.supervised = true;
  node.handed = visit.handed();
  const live::Descriptor unused(node.handed.wire);
  node.polls = !visit.cpus().empty();
  if (node.polls) live::run_on(visit.cpus());
  run_process(role, options);
}

}  // namespace

Pool::Pool(const fs::path& folder, std::chrono::milliseconds wait)
    : folder_(folder.empty() ? fs::current_path() : fs::absolute(folder)) {
  daemon::furnish(folder_);
  const auto until = std::chrono::steady_clock::now() + wait;
  while (!fs::exists(folder_ / daemon::kAddressBookFile)) {
    if (std::chrono::steady_clock::now() >= until) {
      throw InputError(
          fmt::format("{} has no {}: it should be the --out of `ranpool run` or `ranpool configure`",
                      folder_.string(), daemon::kAddressBookFile));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(kPollMs));
  }
  const config::Deployment deployment = deployment_in(folder_, {});
  network_ = network_of(deployment, live::read_timing(folder_ / daemon::kAddressBookFile).epoch);
  decodes_ = !deployment.settings.phy.samples_carry_payload();
}

void Pool::run_upper(int index, upper::Application& application, const AttachOptions& options) const {
  attach<UpperRole>(network_, *has_told_,
                    node_options(folder_, NodeKind::kUpper, index, network_.uppers, options), options,
                    application);
}

std::size_t Pool::run_site(int index, fapi::Site& site, const AttachOptions& options) const {
  if (!decodes_) throw InputError(folder_.string() + ": a radio of your own needs `decoder.kind: ldpc`");
  OwnSite own{site};
  attach<SiteRole>(network_, *has_told_,
                   node_options(folder_, NodeKind::kSite, index, network_.sites, options), options, own);
  if (own.stop.thrown) std::rethrow_exception(own.stop.thrown);
  return own.stop.unsafe_ues;
}

void Pool::run_server(int index, const MakeDecoder& make_decoder, const AttachOptions& options) const {
  if (!decodes_) throw InputError(folder_.string() + ": a decoder of your own needs `decoder.kind: ldpc`");
  attach<ServerRole>(network_, *has_told_,
                     node_options(folder_, NodeKind::kServer, index, network_.servers, options), options,
                     make_decoder);
}

}  // namespace ranpool
