#include "cli/pool_apply.h"

#include <fmt/core.h>
#include <sys/utsname.h>

#include "base/error.h"
#include "config/cell_changes.h"
#include "config/reading.h"
#include "config/text.h"
#include "daemon/applied.h"
#include "daemon/folder.h"
#include "live/listeners.h"
#include "live/network_check.h"
#include "protocol/fingerprint.h"
#include "rig/check/run_facts.h"
#include "rig/launch/deployment.h"

namespace ranpool::cli {
namespace {

namespace fs = std::filesystem;
using config::Shape;
using membership::Configuration;

constexpr std::size_t kChangesRemembered = 2048;
constexpr std::chrono::milliseconds kForNodesToAnswer(2000);

/// What each node checks at its start, as far as that is the same on every host.
void require_start(config::Deployment& applied, live::AddressBook book, const fs::path& folder) {
  daemon::add_spares(book, applied.settings);
  if (!book.spares.empty() && !book.switch_uplink.empty())
    throw InputError(fmt::format("{} cannot join through the switch emulator: give it an address in every {}",
                                 book.spares.front().name(), daemon::kAddressBookFile));
  if (applied.transport == config::Transport::kUdp) {
    live::check_multicast(book, daemon::queues_of(applied.settings, NodeId::server(0)));
  } else if (!book.switch_uplink.empty()) {
    throw InputError("DPDK needs a real switch, and this pool was configured with the emulator");
  }
  daemon::take_from_book(applied.settings, book, daemon::read_dealing(folder, book.epoch));
}

void require_network_to_follow(const Shape& last, const Shape& next, const config::Deployment& founding,
                               const live::AddressBook& book) {
  if (founding.transport == config::Transport::kDpdk && book.multicast && next.servers > last.servers) {
    throw InputError(
        fmt::format("under DPDK, running servers cannot join the multicast groups of new ones. {}",
                    config::kWhileStopped));
  }
  if (!book.switch_uplink.empty() && (next.servers > last.servers || !have_same_ends(last, next)))
    throw InputError("the switch emulator follows no change: configure the pool with --no-switch");
}

// Unless storage is shared, a site never leaves the upper node that it is dealt to.
void deal_past_removed_uppers(const Shape& last, Shape& next, const membership::PoolMap& nodes) {
  std::vector<int> uppers;
  for (int upper = 0; upper < next.uppers; ++upper) {
    if (nodes.state(NodeId::upper(upper)) == membership::State::kIn) uppers.push_back(upper);
  }
  for (std::size_t site = last.sites.size(); site < next.sites.size(); ++site) {
    if (!uppers.empty() && std::ranges::count(uppers, next.sites[site].upper) == 0)
      next.sites[site].upper = uppers[site % uppers.size()];
  }
}

// A sheet that has lost its last site and gained another looks the same as one with a new name.
void require_same_sites(const Shape& last, const Shape& next, const membership::PoolMap& nodes) {
  for (int site = 0; site < std::ssize(last.sites); ++site) {
    if (!config::are_other_names(last.sites[site].name, next.sites[site].name) ||
        nodes.state(NodeId::site(site)) != membership::State::kIn)
      continue;
    throw InputError(fmt::format(
        "site-{} is in service as {}, and would become {}. Keep its rows, and put new sites last. To give it "
        "another name, drain it first",
        site, config::text::quote(last.sites[site].name), config::text::quote(next.sites[site].name)));
  }
}

void require_stopped(const membership::PoolMap& pool_map, const live::AddressBook& book) {
  std::map<NodeId, live::Address> nodes = book.nodes;
  nodes.insert(pool_map.addresses().begin(), pool_map.addresses().end());
  std::erase_if(nodes,
                [&](const auto& node) { return pool_map.state(node.first) == membership::State::kOut; });
  std::set<live::Address> addresses;
  for (const auto& [node, address] : nodes) addresses.insert(address);
  addresses = live::with_listeners(addresses, kForNodesToAnswer);
  for (const auto& [node, address] : nodes) {
    if (addresses.contains(address))
      throw InputError(
          fmt::format("{} still runs, at {}. Stop every node first", node.name(), address.text()));
  }
}

std::uint64_t digest_of_name(const fs::path& file) {
  utsname host{};
  uname(&host);
  return config::text::digest(fmt::format("{}:{}", &host.nodename[0], fs::weakly_canonical(file).string()));
}

void print_changes(const Shape& last, const Shape& next) {
  for (const auto& [kind, before, after] :
       {std::tuple{"server", last.servers, next.servers},
        {"site", static_cast<int>(last.sites.size()), static_cast<int>(next.sites.size())},
        {"upper", last.uppers, next.uppers}}) {
    if (after == before) continue;
    fmt::print("New: {0}-{1}{2}, out until `ranpool pool add DIR {0}-{1}=HOST:PORT`\n", kind, before,
               after == before + 1 ? "" : fmt::format(" to {}-{}", kind, after - 1));
  }
  for (const config::CellChange& change : cell_changes(last, next)) fmt::print("{}\n", change.words);
}

class Change {
 public:
  Change(const fs::path& folder, const ApplyOptions& options)
      : folder_(folder),
        options_(options),
        founding_(config::read_deployment(folder)),
        wanted_(config::read_deployment_file(options.file)),
        book_(live::read_address_book(folder / daemon::kAddressBookFile)) {
    if (book_.epoch == 0)
      throw InputError("a `ranpool run` keeps its configuration: use `ranpool configure`");
    // Running nodes restart from the file as it was.
    if (fs::equivalent(options.file, folder / config::kDeploymentFile) != options.is_stopped) {
      throw InputError(options.is_stopped ? "with --stopped, FILE is the folder's own pool.yaml"
                                          : "the folder's pool.yaml must stay as the nodes started with it: "
                                            "undo any edit of it, change a copy, and apply that");
    }
    founding_.settings.epoch = book_.epoch;
  }

  /// False if another writer came first.
  bool make() const {
    const auto map = membership::open_store(folder_);
    const auto store = membership::open_configuration_store(folder_);
    const membership::MapStore::Stored pool_map = map->read({});
    const membership::MapStore::Stored stored = store->read({});
    const std::optional<Configuration> in_store = of_this_pool(configuration_of(*store, stored, 0));
    const Configuration newest = newest_of(in_store, *store, configuration_named(pool_map, book_.epoch));
    const Shape last = shape_to_follow(newest);
    const protocol::Settings counts{
        .epoch = book_.epoch,
        .sites = std::max(static_cast<int>(last.sites.size()), wanted_.settings.sites),
        .servers = std::max(last.servers, wanted_.settings.servers),
        .uppers = std::max(last.uppers, wanted_.settings.uppers)};
    const membership::PoolMap nodes = pool_map_of(*map, pool_map, counts);
    const Configuration next = following(newest, last, in_store, nodes);
    const std::string text = next.json();
    config::Deployment applied = founding_;
    next.lay_over(applied);
    require_start(applied, book_, folder_);
    if (next.stops != newest.stops &&
        pool_map_of(*map, pool_map, applied.settings).domains_in_service().value_or(2) < 2)
      throw InputError(
          "the servers in service would all be in one failure domain, and could acknowledge nothing");
    if (!options_.dry_run) {
      if (next.stops != newest.stops) require_stopped(nodes, book_);
      // Nodes take it once the map names it. A command that is cut short between the two is given again.
      if (next != in_store && !store->replace(stored, text, {})) return false;
      update(*map, applied.settings, std::mem_fn(&membership::PoolMap::name_configuration));
      daemon::save_applied(folder_, next);
    }
    print_changes(last, next.shape);
    if (options_.is_stopped && next.shape.sites.size() > last.sites.size())
      fmt::print("Run `ranpool pool init DIR` for the new sites, once their upper nodes have started.\n");
    fmt::print("The configuration {} at version {}.\n", options_.dry_run ? "would be" : "is", next.version);
    return true;
  }

 private:
  // A key outlives its pool. The map shows whether that still uses the store.
  std::optional<Configuration> of_this_pool(const std::optional<Configuration>& stored) const {
    return stored && stored->epoch == book_.epoch ? stored : std::nullopt;
  }

  bool has_run() const {
    const auto turns = membership::open_turn_store(folder_, founding_.settings);
    return std::ranges::any_of(turn_book_of(*turns, turns->read({}), founding_.settings).turns,
                               [](const auto& entry) { return entry.second.number != 0; });
  }

  Configuration founded() const {
    return Configuration::founded_as(founding_,
                                     config::read_file(folder_ / daemon::kAddressBookFile, "address book"));
  }

  /// Of the store's and the folder's, the one that the nodes have.
  Configuration newest_of(const std::optional<Configuration>& in_store, const membership::MapStore& store,
                          protocol::Revision named) const {
    const std::optional<Configuration> saved =
        in_store ? daemon::try_applied(folder_) : daemon::read_applied(folder_);
    const auto& newest = !saved || (in_store && in_store->revision() >= saved->revision()) ? in_store : saved;
    if (named > (newest ? newest->revision() : protocol::Revision{})) {
      throw InputError(
          fmt::format("the pool has version {} of the configuration, which {} has lost. Copy a node's {} "
                      "into {}, and apply again",
                      named.version, store.name(), daemon::kAppliedFile, folder_.string()));
    }
    if (!newest) {
      if (options_.is_stopped && !options_.may_renumber && has_run())
        throw InputError(
            "nothing tells how this pool has numbered its cells and users. Put the last pool.yaml back, and "
            "start an upper node once. Or give --renumber, if the sites, cells, upper nodes and "
            "carrier.users are as they were");
      return founded();
    }
    try {
      if (saved) newest->require_descent_from(*saved);
      return *newest;
    } catch (const InputError&) {
      // The nodes refuse the store's for the same cause.
      return *saved;
    }
  }

  Shape shape_to_follow(const Configuration& newest) const {
    const protocol::Settings before = newest.founding().settings;
    protocol::Settings present = founding_.settings;
    present.epoch = before.epoch;
    if (!options_.is_stopped) {
      config::Deployment running = founding_;
      newest.lay_over(running);
      if (fingerprint_of(before) != fingerprint_of(present))
        throw InputError(
            fmt::format("this folder's pool.yaml is not the pool's: {}. Put that file back, or use --stopped",
                        explain_values(present, values_to_compare(before))));
    }
    Shape last = newest.shape;
    if (options_.may_renumber) {
      last.carriers_per_site = present.carriers_per_site;
      for (Shape::Site& site : last.sites)
        site.cells.resize(std::min<std::size_t>(site.cells.size(), last.carriers_per_site));
      // 0.7.0 numbered the cells by the rows of the file that never ran.
      const Shape as_run = shape_of(founding_);
      for (std::size_t site = 0;
           newest.applied_ns == 0 && site < std::min(last.sites.size(), as_run.sites.size()); ++site)
        last.sites[site].cells = as_run.sites[site].cells;
    } else if (const int users = wanted_.settings.users_per_carrier; users != before.users_per_carrier) {
      throw InputError(fmt::format(
          "carrier.users cannot change from {} to {}, since every ledger and stored block goes by the users' "
          "numbers. That takes a new pool. If the ledgers are of {} already, give --stopped and --renumber",
          before.users_per_carrier, users, users));
    }
    if (last.carriers_per_site == 0) last.carriers_per_site = before.carriers_per_site;
    return last;
  }

  Configuration following(const Configuration& newest, const Shape& last,
                          const std::optional<Configuration>& in_store,
                          const membership::PoolMap& nodes) const {
    Configuration next = founded();
    // Nodes that find their pool.yaml as it was start without asking, and take the change as they run.
    const bool takes_stop = options_.is_stopped && (next.pool_yaml != newest.pool_yaml ||
                                                    (options_.may_renumber && last != newest.shape));
    next.shape = takes_stop ? refounded_shape(last, founding_) : next_shape(last, founding_, wanted_);
    require_same_sites(last, next.shape, nodes);
    deal_past_removed_uppers(last, next.shape, nodes);
    if (!takes_stop) require_network_to_follow(last, next.shape, founding_, book_);
    require_rig_to_play(next);
    next.version = newest.version;
    next.applied_ns = newest.applied_ns;
    next.stops = newest.stops + (takes_stop ? 1 : 0);
    next.changed = newest.changed;
    note_changes(last, next);
    const protocol::Revision latest = std::max(newest.revision(), in_store.value_or(newest).revision());
    if (next == newest && next.version > 0 && next.revision() == latest) return next;
    next.version = std::max(newest.version, latest.version) + 1;
    next.applied_ns = std::max(latest.applied_ns + 1, live::wall_now());
    return next;
  }

  void require_rig_to_play(const Configuration& next) const {
    const fs::path scenario = folder_ / rig::kScenarioFile;
    if (!exists(scenario)) return;
    if (!have_same_ends(shape_of(founding_), next.shape)) {
      throw InputError(
          fmt::format("the rig's sites and upper nodes play {}, so only servers can be added. If none of "
                      "those runs, delete that file",
                      scenario.string()));
    }
    if (options_.is_stopped && deployment_yaml(rig::read_configured(folder_)) != next.pool_yaml)
      throw InputError(fmt::format("the nodes start from {}, which has changed: run `ranpool upgrade` first",
                                   scenario.string()));
  }

  // A file describes the whole pool, so one that lacks another's change would take it back.
  void note_changes(const Shape& last, Configuration& next) const {
    const std::uint64_t file = digest_of_name(options_.file);
    const auto earlier = next.changed;
    for (const config::CellChange& change : cell_changes(last, next.shape)) {
      if (change.from == change.to) continue;
      const auto undone =
          std::ranges::find(earlier, change.to, [](const auto& entry) { return entry.first; });
      if (undone != earlier.end() && undone->second != file && !options_.may_undo) {
        throw InputError(
            fmt::format("this would undo a change that was applied from another file. {}. Bring {} up to "
                        "date, or give --undo",
                        change.words, options_.file.string()));
      }
      std::erase_if(next.changed, [&](const auto& entry) {
        return entry.first == change.to || entry.first == change.from;
      });
      next.changed.emplace_back(change.from, file);
    }
    if (next.changed.size() > kChangesRemembered)
      next.changed.erase(next.changed.begin(), next.changed.end() - kChangesRemembered);
  }

  const fs::path& folder_;
  const ApplyOptions& options_;
  config::Deployment founding_;
  config::Deployment wanted_;
  live::AddressBook book_;
};

}  // namespace

void apply_configuration(const fs::path& folder, const ApplyOptions& options) {
  if (!Change(folder, options).make())
    throw InputError("another `ranpool pool apply` came first, so this one has changed nothing");
}

}  // namespace ranpool::cli
