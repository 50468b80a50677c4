#include "daemon/applied.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/error.h"
#include "config/reading.h"
#include "daemon/folder.h"
#include "daemon/state/node_memory.h"
#include "live/durable_file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;
using membership::Configuration;

std::int64_t epoch_in(const fs::path& folder) {
  return live::read_epoch(folder / kAddressBookFile).value_or(0);
}

// Nodes that share the folder may write at once, and a DU is two of them in one process.
void write(const fs::path& file, const std::string& text) {
  live::replace_file(file, text, std::to_string(gettid()));
}

/// Nothing unless the map names a later one than `known`.
std::optional<Configuration> later_in_store(const fs::path& folder,
                                            const std::optional<Configuration>& known) {
  const std::int64_t epoch = epoch_in(folder);
  if (epoch == 0) return std::nullopt;
  const std::uint32_t named =
      membership::configuration_named(membership::open_store(folder)->read({}), epoch);
  if (named <= (known ? known->version : 0)) return std::nullopt;
  return fetch_configuration(folder, epoch, named);
}

}  // namespace

std::optional<Configuration> read_applied(const fs::path& folder) {
  const fs::path file = folder / kAppliedFile;
  if (std::error_code unknown; !fs::exists(file, unknown)) return std::nullopt;
  const std::string text = config::read_file(file, "saved configuration");
  try {
    Configuration saved = Configuration::parse(text, 0);
    return saved.epoch == epoch_in(folder) ? std::optional(std::move(saved)) : std::nullopt;
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{}: {}. It is only a copy, so take another host's", file.string(), error.what()));
  }
}

void save_applied(const fs::path& folder, const Configuration& configuration) {
  const std::optional<Configuration> saved = read_applied(folder);
  if (!saved || saved->version < configuration.version) write(folder / kAppliedFile, configuration.json());
}

Configuration fetch_configuration(const fs::path& folder, std::int64_t epoch, std::uint32_t version,
                                  const std::stop_token& stop) {
  const auto store = membership::open_configuration_store(folder);
  std::optional<Configuration> stored = configuration_of(*store, store->read(stop), epoch);
  if (stored && stored->version >= version) return std::move(*stored);
  throw InputError(
      fmt::format("{} lacks version {} of the configuration: run `ranpool pool apply` in a folder that the "
                  "pool runs from",
                  store->name(), version));
}

void take_applied(config::Deployment& deployment, const fs::path& folder, NodeId node) {
  const std::optional<Configuration> saved = read_applied(folder);
  const bool fits = !saved || saved->base == membership::base_of(deployment.settings);
  if (saved && fits) saved->lay_over(deployment);
  if (fits && (!node || std::ranges::binary_search(all_nodes(deployment.settings), node))) return;
  if (const std::optional<Configuration> later = later_in_store(folder, saved)) {
    later->lay_over(deployment);
    save_applied(folder, *later);
  } else if (saved) {
    saved->lay_over(deployment);
  }
}

void take_newest(config::Deployment& deployment, const fs::path& folder) {
  const std::optional<Configuration> saved = read_applied(folder);
  const std::optional<Configuration> later = later_in_store(folder, saved);
  if (const auto& newest = later ? later : saved) newest->lay_over(deployment);
}

void furnish(const fs::path& folder) {
  if (std::error_code unknown;
      fs::exists(folder / kAddressBookFile, unknown) || !fs::exists(folder / membership::kEtcdFile, unknown))
    return;
  const Configuration stored = fetch_configuration(folder, 0, 1);
  write(folder / kAppliedFile, stored.json());
  if (!fs::exists(folder / config::kDeploymentFile))
    write(folder / config::kDeploymentFile, stored.pool_yaml);
  // Last, so that a start which is cut short does it all again.
  write(folder / kAddressBookFile, stored.network_yaml);
}

void add_spares(live::AddressBook& book, const protocol::Settings& settings) {
  if (settings.version == 0) return;
  const std::set<NodeId> listed(book.spares.begin(), book.spares.end());
  for (const NodeId node : all_nodes(settings)) {
    if (node.kind() != NodeKind::kSwitch && !book.nodes.contains(node) && !book.unresolved.contains(node) &&
        !listed.contains(node))
      book.spares.push_back(node);
  }
}

}  // namespace ranpool::daemon
