#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "node/keys.h"

namespace ranpool::node {

/// The keys that a process holds now. Its copies share them. One thread may change them while any others
/// read, and a reader neither waits nor allocates.
class HeldKeys {
 public:
  /// Null where none is held. Equal keys have one address for good, so an address names a key.
  struct Pair {
    const Key* used = nullptr;
    const Key* also_accepted = nullptr;
    /// Rises when a site's keys are replaced outright, as by a revocation. What was said under the earlier
    /// ones then binds nobody.
    std::uint16_t keying = 0;
    /// Nothing is accepted. What is still sent with the key lets the pool show where it is.
    bool is_void = false;
  };

  HeldKeys(const Keyring& used = {});  // NOLINT(google-explicit-constructor): most keys never change

  void replace(const Keyring& used, const Keyring& also_accepted = {}, const std::set<int>& void_sites = {});

  Pair of_pool() const { return table().pool; }
  Pair of_site(std::size_t site) const {
    const Table& now = table();
    return site < now.sites.size() ? now.sites[site] : Pair{};
  }
  bool has_dus() const { return table().has_dus; }
  std::size_t site_count() const { return table().site_count; }

 private:
  struct Table {
    Pair pool;
    std::vector<Pair> sites;
    std::size_t site_count = 0;  ///< of those that have a key
    bool has_dus = false;
  };
  /// Nothing is freed, since a reader may have been paused anywhere. A rotation leaves about 130 bytes a
  /// site.
  struct Shared {
    std::atomic<const Table*> newest = nullptr;
    std::deque<Table> tables;
    std::set<Key> keys;
  };

  const Table& table() const { return *shared_->newest.load(std::memory_order_acquire); }

  std::shared_ptr<Shared> shared_;
};

}  // namespace ranpool::node
