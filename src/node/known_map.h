#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "node/petitions.h"
#include "node/turns.h"

namespace ranpool::protocol {
struct Edition;
}

namespace ranpool::node {

/// Rises with each change of the pool map. 0 is the pool as it was configured.
using MapVersion = std::uint32_t;

/// A boot of a server that a drain has handed blocks to.
struct Heir {
  std::uint16_t server = 0;
  std::uint32_t boot = 0;  ///< as protocol::boot_tag
  constexpr auto fields() { return std::tie(server, boot); }
  auto operator<=>(const Heir&) const = default;
};

/// A server's own word of its drain.
struct Drained {
  std::uint32_t boot = 0;  ///< as protocol::boot_tag, and 0 for no word
  std::set<Heir> heirs = {};
  bool operator==(const Drained&) const = default;
};

/// Who is in the pool at one version of its map. A node that is draining or drained is still in.
struct Members {
  struct Term {
    bool is_out = false;
    MapVersion since = 0;  ///< the version that last added or removed it
    bool is_drained = false;
    MapVersion called = 0;  ///< the version that last put it back into service
    Drained drained = {};   ///< since then
    /// It may be stopped at any time, so nothing new may rest on it.
    bool is_idle() const { return is_out || is_drained; }
    bool operator==(const Term&) const = default;
  };

  Term of(NodeId node) const {
    const auto found = terms.find(node);
    return found == terms.end() ? Term{} : found->second;
  }
  bool operator==(const Members&) const = default;

  MapVersion version = 0;
  std::map<NodeId, Term> terms;   ///< of all but those that have always been in
  std::map<int, int> homes = {};  ///< by site, the upper node of each that has been moved
};

/// What a server tells its follower of itself.
struct OwnStart {
  Start start;
  bool is_awaited = false;  ///< some site cannot be served until the store has it
};

/// The newest pool map that one process has read. Its follower writes, and its nodes read, on any threads.
class KnownMap {
 public:
  /// Starts at version 0, which has the spares out.
  explicit KnownMap(std::span<const NodeId> spares = {}) {
    for (const NodeId spare : spares) members_.terms[spare].is_out = true;
  }

  /// What the store has answered. An older version than the known one changes nothing.
  void learn(const Members& members) {
    const std::scoped_lock lock(lock_);
    if (members.version < members_.version || members == members_) return;
    members_ = members;
    version_ = members.version;
    ++changes_;
  }

  /// A later configuration than the process started with. It comes before any map or turn that rests on it.
  void publish(const protocol::Edition& edition) { edition_ = &edition; }
  const protocol::Edition* edition() const { return edition_; }

  /// Another folder has taken that one's place, by the map or by the word of a peer that has read it.
  void retire(NodeId node, FolderId folder) {
    const std::scoped_lock lock(lock_);
    std::vector<FolderId>& folders = retired_[node];
    if (std::ranges::count(folders, folder) != 0) return;
    if (folders.size() == kMostRetired) folders.erase(folders.begin());
    folders.push_back(folder);
  }
  std::vector<FolderId> retired_of(NodeId node) const {
    const std::scoped_lock lock(lock_);
    const auto found = retired_.find(node);
    return found == retired_.end() ? std::vector<FolderId>{} : found->second;
  }

  bool is_retired(NodeId node, FolderId folder) const {
    return std::ranges::count(retired_of(node), folder) > 0;
  }

  /// As a server's shard leaves, for the upper nodes and the map.
  void note_drained(int shard, const Drained& drained) {
    const std::scoped_lock lock(lock_);
    drained_[shard] = drained;
  }
  /// Of all shards.
  Drained drained() const {
    const std::scoped_lock lock(lock_);
    Drained all;
    for (const auto& [shard, its] : drained_) {
      all.boot = its.boot;
      all.heirs.insert(its.heirs.begin(), its.heirs.end());
    }
    return all;
  }

  struct Warrants {
    std::map<int, std::uint32_t> by_site;  ///< as protocol::Warrant, of the sites that have had a turn
    std::optional<Starts> starts;          ///< none in a pool with no store
    bool operator==(const Warrants&) const = default;
  };
  /// Those of the store. A server's follower gives nothing until it has read them.
  void learn_warrants(std::optional<Warrants> warrants) {
    const std::scoped_lock lock(lock_);
    if (warrants == warrants_) return;
    warrants_ = std::move(warrants);
    ++changes_;
  }
  std::optional<Warrants> warrants() const {
    const std::scoped_lock lock(lock_);
    return warrants_;
  }

  /// Each shard's word adds to the others'.
  void note_own_start(const OwnStart& said) {
    const std::scoped_lock lock(lock_);
    if (said.start.life < own_.start.life) return;
    own_.is_awaited = said.is_awaited || (own_.is_awaited && own_.start == said.start);
    own_.start = said.start;
  }
  OwnStart own_start() const {
    const std::scoped_lock lock(lock_);
    return own_;
  }

  /// Whether the store has ever entered this server's folder. No ACK rests on a new one.
  void set_folder_entered(bool is_entered) { is_folder_entered_ = is_entered; }
  bool is_folder_entered() const { return is_folder_entered_; }
  /// An upper node serves the site, though the store had no turn for it. The follower looks again.
  void expect_turn(int site) {
    const std::scoped_lock lock(lock_);
    expected_turns_.insert(site);
    wake_();
  }
  std::set<int> take_expected_turns() {
    const std::scoped_lock lock(lock_);
    return std::exchange(expected_turns_, {});
  }

  /// A server has the follower read them again. Times are on the server's steady clock.
  void ask_for_warrants(Nanos now) {
    const std::scoped_lock lock(lock_);
    warrants_asked_ = now;
    wake_();
  }
  Nanos warrants_asked() const { return warrants_asked_; }
  /// With what `warrants_asked` was before the read.
  void date_warrants(Nanos asked) { warrants_date_ = asked; }
  Nanos warrants_date() const { return warrants_date_; }
  /// `wake` must not block or call these.
  void on_question(std::function<void()> wake) {
    const std::scoped_lock lock(lock_);
    wake_ = std::move(wake);
  }

  Petitions& petitions() { return petitions_; }

  /// Moves with `members` and `warrants`, and takes no lock.
  std::uint64_t changes() const { return changes_; }
  MapVersion version() const { return version_; }
  Members members() const {
    const std::scoped_lock lock(lock_);
    return members_;
  }

 private:
  /// Of one node, since a site can name folders without end. It is more than the map keeps.
  static constexpr std::size_t kMostRetired = 64;

  mutable std::mutex lock_;
  Members members_;
  Petitions petitions_;
  std::map<int, Drained> drained_;
  std::map<NodeId, std::vector<FolderId>> retired_;
  std::optional<Warrants> warrants_ = Warrants{};
  OwnStart own_;
  std::set<int> expected_turns_;
  std::function<void()> wake_ = [] {};
  std::atomic<Nanos> warrants_asked_ = kLongAgo;
  std::atomic<Nanos> warrants_date_ = kNever;   ///< a pool with no store can give nothing up
  std::atomic<bool> is_folder_entered_ = true;  ///< nor need one be, in such a pool
  std::atomic<MapVersion> version_ = 0;
  std::atomic<const protocol::Edition*> edition_ = nullptr;
  std::atomic<std::uint64_t> changes_ = 0;
};

}  // namespace ranpool::node
