#include "cli/pool_apply.h"

#include <fmt/core.h>

#include "base/error.h"
#include "config/reading.h"
#include "daemon/applied.h"
#include "daemon/folder.h"
#include "live/network_check.h"
#include "rig/check/run_facts.h"

namespace ranpool::cli {
namespace {

namespace fs = std::filesystem;
using config::Shape;
using membership::Configuration;

void require_network_for(const Shape& last, const Shape& next, const config::Deployment& founding,
                         live::AddressBook book) {
  for (int server = 0; server < next.servers; ++server) book.spares.push_back(NodeId::server(server));
  if (founding.transport == config::Transport::kUdp) {
    live::check_multicast(book, daemon::queues_of(founding.settings, NodeId::server(0)));
  } else if (book.multicast && next.servers > last.servers) {
    throw InputError(
        fmt::format("under DPDK, running servers cannot join the multicast groups of new ones. {}",
                    config::kWhileStopped));
  }
  if (!book.switch_uplink.empty() && (next.servers > last.servers || !have_same_ends(last, next)))
    throw InputError("the switch emulator follows no change: configure the pool with --no-switch");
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
  for (std::size_t site = 0; site < last.sites.size(); ++site) {
    const std::vector<Shape::Cell>& cells = last.sites[site].cells;
    for (std::size_t cell = 0; cell < next.sites[site].cells.size(); ++cell) {
      const int before = cell < cells.size() ? cells[cell].prbs : 0;
      if (const int after = next.sites[site].cells[cell].prbs; after != before)
        fmt::print("Carrier {} of site-{}: from {} to {} PRBs\n", cell, site, before, after);
    }
  }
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
    // The running nodes have the file as it was, and nothing else says how that was.
    if (fs::equivalent(options.file, folder / config::kDeploymentFile) != options.is_stopped) {
      throw InputError(options.is_stopped ? "with --stopped, FILE is the folder's own pool.yaml"
                                          : "the folder's pool.yaml must stay as the nodes started with it: "
                                            "change a copy, and apply that");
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
    std::optional<Configuration> newest = daemon::read_applied(folder_);
    if (!newest || (in_store && in_store->version >= newest->version)) newest = in_store;
    if (const std::uint32_t named = configuration_named(pool_map, book_.epoch);
        named > (newest ? newest->version : 0)) {
      throw InputError(
          fmt::format("the pool has version {} of the configuration, which {} has lost. Copy a node's {} "
                      "into {}, and apply again",
                      named, store->name(), daemon::kAppliedFile, folder_.string()));
    }
    const Shape last = newest ? newest->shape : shape_of(founding_);
    const Configuration next = following(newest, last);
    const std::string text = next.json();
    config::Deployment applied = founding_;
    next.lay_over(applied);
    pool_map_of(*map, pool_map, applied.settings);
    if (!options_.dry_run) {
      // Nodes take it once the map names it. A command that is cut short between the two is given again.
      if (next != in_store && !store->replace(stored, text, {})) return false;
      update(*map, applied.settings, std::mem_fn(&membership::PoolMap::name_configuration));
      daemon::save_applied(folder_, next);
    }
    print_changes(last, next.shape);
    fmt::print("The configuration {} at version {}.\n", options_.dry_run ? "would be" : "is", next.version);
    return true;
  }

 private:
  // A key outlives its pool. The map shows whether that still uses the store.
  std::optional<Configuration> of_this_pool(const std::optional<Configuration>& stored) const {
    return stored && stored->epoch == book_.epoch ? stored : std::nullopt;
  }

  Configuration following(const std::optional<Configuration>& newest, const Shape& last) const {
    if (config::Deployment present = founding_; newest && !options_.is_stopped) newest->lay_over(present);
    Configuration next{
        book_.epoch,
        newest ? newest->version : 0,
        membership::base_of(founding_.settings),
        options_.is_stopped ? refounded_shape(last, founding_) : next_shape(last, founding_, wanted_),
        deployment_yaml(founding_),
        config::read_file(folder_ / daemon::kAddressBookFile, "address book")};
    if (!options_.is_stopped) require_network_for(last, next.shape, founding_, book_);
    if (exists(folder_ / rig::kScenarioFile) && !have_same_ends(shape_of(founding_), next.shape)) {
      throw InputError(
          fmt::format("the rig's sites and upper nodes play {}, so only servers can be added. If none of "
                      "those runs, delete that file",
                      (folder_ / rig::kScenarioFile).string()));
    }
    if (next != newest) ++next.version;
    return next;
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
