#include "membership/map_store.h"

#include <condition_variable>

#include "base/error.h"
#include "membership/etcd_store.h"
#include "membership/file_store.h"

namespace ranpool::membership {
namespace {
// Each lost race means that another writer succeeded, so this is more than any number of operators and nodes
// need.
constexpr int kMaxTries = 10'000;
}  // namespace

std::unique_ptr<MapStore> open_store(const std::filesystem::path& folder) {
  if (is_symlink(folder / kEtcdFile) || exists(folder / kEtcdFile)) {
    return std::make_unique<EtcdStore>(read_etcd_config(folder / kEtcdFile));
  }
  return std::make_unique<FileStore>(folder / kMapFile);
}

Roster roster_of(const MapStore& store, const MapStore::Stored& stored, const protocol::Settings& settings) {
  try {
    return stored.text ? Roster(settings, *stored.text) : Roster(settings);
  } catch (const InputError& error) {
    throw InputError(store.name() + ": " + error.what());
  }
}

Roster update(MapStore& store, const protocol::Settings& settings,
              const std::function<void(Roster&)>& change) {
  for (int tries = 0; tries < kMaxTries; ++tries) {
    MapStore::Stored stored = store.read({});
    const Roster before = roster_of(store, stored, settings);
    Roster after = before;
    change(after);
    // A command is the operator's word that this is the store, even if it changes nothing.
    if (!std::exchange(stored.is_copy, false) && after == before) return after;
    if (after != before && after.version() == before.version()) after.next_version();
    if (store.replace(stored, after.json(), {})) return after;
  }
  throw std::runtime_error(store.name() + " keeps being changed by others");
}

void pause_for(Millis span, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
}

}  // namespace ranpool::membership
