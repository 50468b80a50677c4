#include "membership/map_store.h"

#include <condition_variable>

#include "base/error.h"
#include "live/durable_file.h"
#include "membership/document.h"
#include "membership/etcd_store.h"
#include "membership/file_store.h"

namespace ranpool::membership {
namespace {
// Each lost race means that another writer succeeded, so this is more than any number of operators and nodes
// need.
constexpr int kMaxTries = 10'000;

bool has_etcd(const std::filesystem::path& folder) {
  return is_symlink(folder / kEtcdFile) || exists(folder / kEtcdFile);
}

// A process logs in once, and finds out once that a member has gone, however many keys it opens.
std::unique_ptr<MapStore> open_etcd(const std::filesystem::path& folder, const std::string& below_key) {
  using Account = std::tuple<std::vector<std::string>, std::string, std::string>;
  static std::mutex lock;
  static std::map<Account, std::shared_ptr<EtcdSession>> sessions;
  EtcdConfig config = read_etcd_config(folder / kEtcdFile);
  config.key += below_key;
  const std::scoped_lock locked(lock);
  const auto session =
      sessions.try_emplace({config.endpoints, config.user, config.password}, std::make_shared<EtcdSession>());
  return std::make_unique<EtcdStore>(std::move(config), session.first->second);
}

/// An empty etcd is no new pool if the folder has a map: that would bring its removed nodes back.
class EtcdBesideAFile final : public MapStore {
 public:
  explicit EtcdBesideAFile(const std::filesystem::path& folder)
      : etcd_(open_etcd(folder, "")), file_(folder / kMapFile) {}

  std::string name() const override { return etcd_->name(); }
  Stored read(const std::stop_token& stop) override {
    Stored stored = etcd_->read(stop);
    if (!stored.text && exists(file_)) {
      throw InputError(name() + " is empty, but " + file_.string() +
                       " has a map. Move it into etcd, as deployment.md says");
    }
    return stored;
  }
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override {
    return etcd_->replace(expected, text, stop);
  }
  void wait(const Stored& known, Millis limit, const std::stop_token& stop) override {
    etcd_->wait(known, limit, stop);
  }

 private:
  std::unique_ptr<MapStore> etcd_;
  std::filesystem::path file_;
};

template <typename Parse>
auto naming(const MapStore& store, Parse&& parse) {
  try {
    return parse();
  } catch (const InputError& error) {
    throw InputError(store.name() + ": " + error.what());
  }
}

/// `text_for` returns nothing if there is nothing to write.
void swap_in(MapStore& store,
             const std::function<std::optional<std::string>(const MapStore::Stored&)>& text_for) {
  for (int tries = 0; tries < kMaxTries; ++tries) {
    const MapStore::Stored stored = store.read({});
    const std::optional<std::string> text = text_for(stored);
    if (!text || store.replace(stored, *text, {})) return;
  }
  throw std::runtime_error(store.name() + " keeps being changed by others");
}

}  // namespace

std::unique_ptr<MapStore> open_store(const std::filesystem::path& folder) {
  if (has_etcd(folder)) return std::make_unique<EtcdBesideAFile>(folder);
  return std::make_unique<FileStore>(folder / kMapFile);
}

std::unique_ptr<MapStore> open_turn_store(const std::filesystem::path& folder,
                                          const protocol::Settings& settings) {
  // An upper node must be able to restart on a full disk.
  if (!has_etcd(folder)) return std::make_unique<FileStore>(folder / kTurnsFile, true);
  // A key outlives its pool, and nobody need have written the map.
  return open_etcd(folder, "/turns/" + std::to_string(settings.epoch));
}

std::unique_ptr<MapStore> open_configuration_store(const std::filesystem::path& folder) {
  if (!has_etcd(folder)) return std::make_unique<FileStore>(folder / kConfigurationFile);
  return open_etcd(folder, "/config");
}

std::vector<std::unique_ptr<MapStore>> open_withdrawal_stores(const std::filesystem::path& folder) {
  std::vector<std::unique_ptr<MapStore>> stores;
  stores.push_back(std::make_unique<FileStore>(folder / "withdrawn-keys.txt"));
  if (has_etcd(folder)) stores.push_back(open_etcd(folder, "/withdrawn-keys"));
  return stores;
}

Stores open_stores(const std::filesystem::path& folder, const protocol::Settings& settings, NodeId node) {
  const auto own = [&](const char* extension) {
    return node ? std::make_shared<FileStore>(folder / (node.name() + extension)) : nullptr;
  };
  const auto long_retired = [folder, epoch = settings.epoch](NodeId of,
                                                             node::FolderId id) -> std::unique_ptr<MapStore> {
    const std::string name = std::to_string(epoch) + '-' + of.name() + '-' + text_of_id(id);
    if (has_etcd(folder)) return open_etcd(folder, "/retired/" + name);
    if (create_directory(folder / kRetiredFolder)) live::sync_folder(folder);
    return std::make_unique<FileStore>(folder / kRetiredFolder / name);
  };
  return {open_store(folder), open_turn_store(folder, settings), own(kKnownFoldersExtension),
          own(".adoptions"), long_retired};
}

protocol::Revision configuration_named(const MapStore::Stored& map, std::int64_t epoch) try {
  if (!map.text || map.text->find("\"configuration\"") == std::string::npos) return {};
  return revision_named(parse_document(*map.text, UINT32_MAX, {.epoch = epoch}));
} catch (const InputError&) {
  return {};
}

TurnBook turn_book_of(const MapStore& store, const MapStore::Stored& stored,
                      const protocol::Settings& settings) {
  return naming(store, [&] { return stored.text ? TurnBook(settings, *stored.text) : TurnBook(); });
}

PoolMap pool_map_of(const MapStore& store, const MapStore::Stored& stored,
                    const protocol::Settings& settings) {
  return naming(store, [&] { return stored.text ? PoolMap(settings, *stored.text) : PoolMap(settings); });
}

PoolMap update(MapStore& store, const protocol::Settings& settings,
               const std::function<void(PoolMap&)>& change) {
  PoolMap after(settings);
  swap_in(store, [&](const MapStore::Stored& stored) -> std::optional<std::string> {
    const PoolMap before = after = pool_map_of(store, stored, settings);
    change(after);
    if (after == before) return std::nullopt;
    if (after.version() == before.version()) after.next_version();
    return after.json();
  });
  return after;
}

TurnBook update_turns(MapStore& store, const protocol::Settings& settings,
                      const std::function<void(TurnBook&)>& change) {
  TurnBook after;
  swap_in(store, [&](const MapStore::Stored& stored) {
    const TurnBook before = after = turn_book_of(store, stored, settings);
    change(after);
    return after == before ? std::nullopt : std::optional(after.json(settings));
  });
  return after;
}

void pause_for(Millis span, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
}

}  // namespace ranpool::membership
