#include "daemon/applied.h"

#include <fmt/core.h>

#include <thread>

#include "base/error.h"
#include "base/shortage.h"
#include "config/reading.h"
#include "daemon/folder.h"
#include "daemon/state/node_memory.h"
#include "live/durable_file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;
using membership::Configuration;

constexpr membership::Millis kBriefly(2000);

std::int64_t epoch_in(const fs::path& folder) {
  return live::read_epoch(folder / kAddressBookFile).value_or(0);
}

// Nodes that share the folder may write at once, and a DU is two of them in one process.
void write(const fs::path& file, const std::string& text) {
  live::replace_file(file, text, live::unique_writer());
}

/// Nothing unless the map names a later one than `known`.
std::optional<Configuration> later_in_store(const fs::path& folder, const std::optional<Configuration>& known,
                                            const std::stop_token& stop = {}) {
  const std::int64_t epoch = epoch_in(folder);
  if (epoch == 0) return std::nullopt;
  const protocol::Revision named =
      membership::configuration_named(membership::open_store(folder)->read(stop), epoch);
  if (named <= (known ? known->revision() : protocol::Revision{})) return std::nullopt;
  Configuration later = fetch_configuration(folder, epoch, named, stop);
  if (known) later.require_descent_from(*known);
  return later;
}

// It may have been changed and put back, with a stop each time.
bool has_newer_file(const fs::path& folder) {
  std::error_code unknown;
  return fs::last_write_time(folder / config::kDeploymentFile, unknown) >
         fs::last_write_time(folder / kAppliedFile, unknown);
}

// A node that starts too far behind is safe, since its fingerprint differs. Its follower says what is wrong.
std::optional<Configuration> later_if_at_hand(const fs::path& folder,
                                              const std::optional<Configuration>& known) {
  std::stop_source enough;
  const std::jthread timer([&](const std::stop_token& answered) {
    membership::pause_for(kBriefly, answered);
    enough.request_stop();
  });
  try {
    return later_in_store(folder, known, enough.get_token());
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void try_to_save(const fs::path& folder, const Configuration& configuration) {
  try {
    save_applied(folder, configuration);
  } catch (const std::system_error&) {
    // A full disk must not keep a node from starting. The next start asks again.
  }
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

std::optional<Configuration> try_applied(const fs::path& folder) try {
  return read_applied(folder);
} catch (const std::runtime_error& error) {
  rethrow_if_shortage(error);
  return std::nullopt;
}

void save_applied(const fs::path& folder, const Configuration& configuration) {
  const std::optional<Configuration> saved = try_applied(folder);
  if (!saved || (saved->revision() <= configuration.revision() && *saved != configuration))
    write(folder / kAppliedFile, configuration.json());
}

Configuration fetch_configuration(const fs::path& folder, std::int64_t epoch, protocol::Revision least,
                                  const std::stop_token& stop) {
  const auto store = membership::open_configuration_store(folder);
  std::optional<Configuration> stored = configuration_of(*store, store->read(stop), epoch);
  if (stored && stored->revision() >= least) return std::move(*stored);
  throw InputError(
      fmt::format("{} lacks version {} of the configuration: run `ranpool pool apply` in a folder that the "
                  "pool runs from",
                  store->name(), least.version));
}

void take_applied(config::Deployment& deployment, const fs::path& folder, NodeId node) {
  const std::optional<Configuration> saved = try_applied(folder);
  const bool fits = !saved || saved->base == membership::base_of(deployment.settings);
  config::Deployment by_copy = deployment;
  if (saved && saved->version > 0 && fits) saved->lay_over(by_copy);
  const bool may_do = fits && (!node || std::ranges::binary_search(all_nodes(by_copy.settings), node));
  std::optional<Configuration> later;
  if (!may_do || !saved || saved->pool_yaml != deployment_yaml(deployment) || has_newer_file(folder))
    later = may_do ? later_if_at_hand(folder, saved) : later_in_store(folder, saved);
  if (!later) {
    // These say what is wrong with the copy, if anything.
    if (const auto copy = saved ? saved : read_applied(folder); copy && copy->version > 0)
      copy->lay_over(deployment);
    return;
  }
  later->lay_over(deployment);
  try_to_save(folder, *later);
}

void refresh_applied(const fs::path& folder) {
  if (std::error_code unknown; !fs::exists(folder / kAddressBookFile, unknown)) return;
  // Without a copy, `take_applied` asks.
  const std::optional<Configuration> saved = try_applied(folder);
  if (const auto later = saved ? later_if_at_hand(folder, saved) : std::nullopt) try_to_save(folder, *later);
}

void take_newest(config::Deployment& deployment, const fs::path& folder) {
  const std::optional<Configuration> later = later_in_store(folder, try_applied(folder));
  if (const auto newest = later ? later : read_applied(folder); newest && newest->version > 0)
    newest->lay_over(deployment);
}

void furnish(const fs::path& folder) {
  if (std::error_code unknown;
      !fs::exists(folder / membership::kEtcdFile, unknown) || fs::exists(folder / kAddressBookFile))
    return;
  const Configuration stored = fetch_configuration(folder, 0, {.version = 1});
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
