#include "daemon/joined.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/reading.h"
#include "daemon/folder.h"
#include "live/durable_file.h"
#include "membership/map_store.h"

namespace ranpool::daemon {

namespace fs = std::filesystem;

namespace {

/// Without addresses if an earlier pool has left the file.
membership::PoolMap read_joined(const fs::path& file, const protocol::Settings& settings) {
  const std::string text = config::read_file(file, "saved pool map");
  const nlohmann::json document = nlohmann::json::parse(text, nullptr, false);
  if (document.contains("epoch_ns") && document["epoch_ns"] != settings.epoch)
    return membership::PoolMap(settings);
  try {
    return {settings, text};
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{}: {}. It is only a copy, which can be removed while the pool map is there",
                    file.string(), error.what()));
  }
}

}  // namespace

protocol::Settings largest_like(const protocol::Settings& settings) {
  using protocol::Settings;
  return {.epoch = settings.epoch,
          .sites = Settings::kMaxSites,
          .servers = Settings::kMaxServers,
          .uppers = Settings::kMaxUppers};
}

std::map<NodeId, live::Address> saved_addresses(const fs::path& folder, const protocol::Settings& settings) {
  if (!fs::exists(folder / kJoinedFile)) return {};
  return read_joined(folder / kJoinedFile, largest_like(settings)).addresses();
}

void add_joined(live::AddressBook& book, const fs::path& folder, const protocol::Settings& settings,
                NodeId self, const std::function<bool(live::Address)>& is_likely) {
  if (book.spares.empty()) return;
  const auto add = [&](const std::map<NodeId, live::Address>& addresses) {
    for (const NodeId spare : book.spares) {
      if (addresses.contains(spare)) book.nodes[spare] = addresses.at(spare);
    }
  };
  add(saved_addresses(folder, settings));
  const bool has_address = book.nodes.contains(self);
  if (has_address && (std::ranges::count(book.spares, self) == 0 || is_likely(book.nodes.at(self)))) return;
  try {
    const auto store = membership::open_store(folder);
    add(pool_map_of(*store, store->read({}), largest_like(settings)).addresses());
  } catch (const std::runtime_error&) {
    if (!has_address) throw;
  }
  if (book.nodes.contains(self)) return;
  throw InputError(
      fmt::format("{0} is a spare: first give it an address, with `ranpool pool add {1} {0}=HOST:PORT`",
                  self.name(), folder.string()));
}

std::vector<NodeId> never_joined(const live::AddressBook& book) {
  std::vector<NodeId> spares = book.spares;
  std::erase_if(spares, [&](NodeId spare) { return book.nodes.contains(spare); });
  return spares;
}

void save_joined(const fs::path& folder, NodeId self, const membership::PoolMap& pool_map) {
  live::replace_file(folder / kJoinedFile, pool_map.json(), self.name());
}

}  // namespace ranpool::daemon
