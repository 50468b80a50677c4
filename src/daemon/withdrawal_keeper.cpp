#include "daemon/withdrawal_keeper.h"

#include <fmt/core.h>

#include "history/syncer.h"

namespace ranpool::daemon {
namespace {

using membership::MapStore;
using membership::Millis;
using From = ops::KeyRecord::From;

constexpr Millis kPatienceAtStart(250);
constexpr Millis kBetweenLooks(1000);
// The node may be waiting for the first answer.
constexpr Millis kBetweenFirstTries(100);

/// `all` includes what is `stored`.
void add_to(MapStore& store, const MapStore::Stored& stored, const std::string& all,
            const std::stop_token& stop) try {
  const history::StoppableSyncs syncs(stop);
  if (all != stored.text.value_or("")) store.replace(stored, all, stop);
} catch (const std::exception&) {
  // The next look tries again.
}

}  // namespace

WithdrawalKeeper::WithdrawalKeeper(const std::filesystem::path& folder, ops::KeyWatch& keys, live::News& news,
                                   std::function<void()> on_read)
    : keys_(keys),
      news_(news),
      on_read_(std::move(on_read)),
      stores_(membership::open_withdrawal_stores(folder)) {
  const auto end = std::chrono::steady_clock::now() + kPatienceAtStart;
  for (const auto& store : stores_) {
    std::promise<void> first_try;
    const std::future<void> tried = first_try.get_future();
    threads_.emplace_back(
        [this, &store, promise = std::move(first_try)](const std::stop_token& stop) mutable {
          keep(*store, std::move(promise), stop);
        });
    // A site has cells to put back on the air.
    if (keys_.has_master() || store == stores_.front()) tried.wait_until(end);
  }
  if (keys_.has_master() && !keys_.are_known)
    news_.post({false, "it serves no site until the map's store or a peer has said which keys are revoked"});
}

bool WithdrawalKeeper::learn(MapStore& store, MapStore::Stored& stored, const std::stop_token& stop) try {
  stored = store.read(stop);
  const bool is_old = keys_.learn(stored.text.value_or(""), is_the_maps(store) ? From::kStore : From::kCopy);
  on_read_();
  if (!has_told_.exchange(is_old) && is_old) {
    // While it runs, the newest file is most likely on its way.
    news_.post(
        {!keys_.are_known,
         fmt::format(
             "its key file is old, and it refuses the keys in it that the pool has since revoked or retired. "
             "Copy the newest {} to this host. If the pool is to have this one as a wholly new key, run "
             "`ranpool keys enter`",
             keys_.has_master() ? "`master`" : "file")});
  }
  // Beside etcd, the folder has only what this host has seen.
  if (is_the_maps(store)) keys_.are_known = true;
  return true;
} catch (const std::exception&) {
  // The node tells of a store or a disk that fails in other ways.
  return false;
}

// It never stops looking: a peer may write only later, and the store may be restored.
void WithdrawalKeeper::keep(MapStore& store, std::promise<void> first_try, const std::stop_token& stop) {
  MapStore::Stored stored;
  bool has_read = learn(store, stored, stop);
  first_try.set_value();
  while (!stop.stop_requested()) {
    if (has_read && (keys_.has_master() || !is_the_maps(store)))
      add_to(store, stored, keys_.record(is_the_maps(store)), stop);
    membership::pause_for(keys_.are_known || !keys_.has_master() ? kBetweenLooks : kBetweenFirstTries, stop);
    has_read = !stop.stop_requested() && learn(store, stored, stop);
  }
}

}  // namespace ranpool::daemon
