#pragma once

#include <future>
#include <thread>

#include "membership/map_store.h"
#include "ops/key_watch.h"

namespace ranpool::daemon {

/// Gives a node the ops::KeyRecord of its folder and of the map's store, and keeps both up to date. So an old
/// key file lets no revoked or retired key back in. Only a node that has the master writes to the store.
class WithdrawalKeeper {
 public:
  /// It waits for the stores, but only briefly, since a peer can tell the node too. `keys` and `news` outlive
  /// it. `on_read` is called from other threads, as soon as `keys` has what a store has said.
  WithdrawalKeeper(const std::filesystem::path& folder, ops::KeyWatch& keys, live::News& news,
                   std::function<void()> on_read);

 private:
  void keep(membership::MapStore& store, std::promise<void> first_try, const std::stop_token& stop);
  bool is_the_maps(const membership::MapStore& store) const { return &store == stores_.back().get(); }
  /// Returns whether the store has answered.
  bool learn(membership::MapStore& store, membership::MapStore::Stored& stored, const std::stop_token& stop);

  ops::KeyWatch& keys_;
  live::News& news_;
  std::function<void()> on_read_;
  std::atomic<bool> has_told_ = false;
  std::vector<std::unique_ptr<membership::MapStore>> stores_;
  std::vector<std::jthread> threads_;  ///< one for each, since either may hang
};

}  // namespace ranpool::daemon
