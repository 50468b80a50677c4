#include "daemon/configuration_keeper.h"

#include "config/reading.h"
#include "daemon/applied.h"
#include "daemon/folder.h"

namespace ranpool::daemon {
namespace {

using membership::Configuration;

// The document is far larger than the map.
constexpr std::chrono::seconds kBetweenLooks(10);

// A DU may only read, as a site does, and the servers write for it.
NodeKind part_among_dus(NodeKind kind) {
  return kind == NodeKind::kServer ? NodeKind::kUpper : NodeKind::kSite;
}

}  // namespace

ConfigurationKeeper::ConfigurationKeeper(const std::filesystem::path& folder, NodeKind kind, bool has_dus)
    : folder_(folder), kind_(has_dus ? part_among_dus(kind) : kind) {}

void ConfigurationKeeper::look(const config::Deployment& running, protocol::Revision named, bool has_turn,
                               const std::stop_token& stop) try {
  const protocol::Revision own = running.settings.revision();
  const auto now = std::chrono::steady_clock::now();
  if (own.version > 0 && (named >= own || kind_ == NodeKind::kSite)) {
    next_look_ = {};
    return;
  }
  if (now < next_look_ && (own.version > 0 || !has_turn || has_corrected_)) return;
  if (own.version == 0) {
    keep_founding(running, has_turn, stop);
  } else if (const std::optional<Configuration> saved = read_applied(folder_)) {
    offer(*saved, true, false, stop);
  }
  next_look_ = now + kBetweenLooks;
} catch (const std::runtime_error&) {
  // The node needs none of this, and the follower tells of a store that is away.
}

void ConfigurationKeeper::keep_founding(const config::Deployment& founding, bool has_turn,
                                        const std::stop_token& stop) {
  const bool is_upper = kind_ == NodeKind::kUpper;
  if (is_saved_ && !is_upper) return;
  const auto own =
      Configuration::founded_as(founding, config::read_file(folder_ / kAddressBookFile, "address book"));
  const std::optional<Configuration> saved = read_applied(folder_);
  // This start may be the mistake, so only an upper node with its turn overrules an earlier one.
  const bool differs = saved && saved->pool_yaml != own.pool_yaml;
  if (is_upper || differs) {
    const auto stored = offer(own, is_upper, has_turn && !has_corrected_, stop);
    has_corrected_ |= has_turn;
    if (differs && stored && stored->pool_yaml != own.pool_yaml) return;
  }
  if (!std::exchange(is_saved_, true)) save_applied(folder_, own);
}

std::optional<Configuration> ConfigurationKeeper::offer(const Configuration& own, bool may_write,
                                                        bool wins_a_tie, const std::stop_token& stop) const {
  const auto store = membership::open_configuration_store(folder_);
  const auto rank = [](const Configuration& of) { return std::pair(of.epoch, of.revision()); };
  while (true) {
    const membership::MapStore::Stored text = store->read(stop);
    const std::optional<Configuration> stored = configuration_of(*store, text, 0);
    const bool is_behind = !stored || rank(*stored) < rank(own) ||
                           (wins_a_tie && rank(*stored) == rank(own) && stored->pool_yaml != own.pool_yaml);
    if (!may_write || !is_behind) return stored && stored->epoch == own.epoch ? stored : std::nullopt;
    if (store->replace(text, own.json(), stop)) return own;
  }
}

}  // namespace ranpool::daemon
