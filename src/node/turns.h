#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace ranpool::node {

/// Tells one folder of a server or a site from that of its replacement. 0 is none.
using FolderId = std::uint64_t;

/// One life of one boot of a server. It holds no block for an ACK until a ledger or the store has recorded
/// it.
struct Start {
  Boot boot = 0;
  Life life = 0;
  /// The other must then take a higher life, so that it no longer passes for a witness.
  bool outranks(const Start& other) const { return life >= other.life && *this != other; }
  bool operator==(const Start&) const = default;
};
/// By server, the last that has entered the store.
using Starts = std::map<int, Start>;

/// Rises each time that an upper node takes a site. It stays 0 where the application shares no storage.
using Term = std::uint32_t;

/// The start of an upper node that has a site, or is about to claim it.
struct Holder {
  int upper = 0;
  Boot boot = 0;
  Term term = 0;  ///< 0 for none, and the site is then with the node that it is dealt to
  bool operator==(const Holder&) const = default;
};

/// What an upper node pages for until it is mended or accepted. It is an index of PageNames.
enum Page : std::uint8_t { kInDoubtPage, kMissingPage, kBehindPage };
inline constexpr std::array kPages = {kInDoubtPage, kMissingPage, kBehindPage};
/// A name changes with the runs or the gaps that its page is about. 0 is no page.
using PageNames = std::array<std::uint64_t, kPages.size()>;

/// By upper node: a ledger, named by the last value that it drew. An empty one has drawn none, which is 0.
using LedgerNames = std::map<int, std::uint64_t>;

/// `ranpool pool adopt`: these may take the next turn though they are not the latest.
struct Adoption {
  /// In place of a name: whichever ledger the node starts with, and whichever but an empty one.
  static constexpr std::uint64_t kAnyLedger = 0;
  static constexpr std::uint64_t kAnyBackup = 1;

  std::uint64_t id = 0;  ///< random, and 0 for none
  LedgerNames ledgers = {};
  LedgerNames empty_storage = {};  ///< if it names one, kAnyLedger admits no other empty storage
  bool operator==(const Adoption&) const = default;
};

/// The map's store has one for each site, and the ledger that has its value is the site's present one.
struct Turn {
  /// In place of a mark, for the simulator and `ranpool run`, whose stores are made for one trial.
  static constexpr std::uint64_t kAnyMark = 1;

  std::uint32_t number = 0;  ///< 0 until the first
  std::uint64_t value = 0;   ///< random
  Holder holder = {};
  // What the operator can see, and the operator's word on it. None of it outlasts the turn.
  PageNames pages = {};
  PageNames accepted = {};
  /// Beside a page: the servers that are silent or were replaced, if they are most of them. They may serve on
  /// with an old upper node, so the page is accepted only once their hosts are off.
  std::set<int> unheard = {};
  LedgerNames refused = {};
  Adoption adoption = {};
  std::uint32_t warrant = 0;  ///< as protocol::Warrant
  /// Beside `refused`: the mark that the node has left in the storage that it last found empty.
  LedgerNames empty_storage = {};
  /// Before the first turn: the mark of the empty storage that waits to take it, and of the one that may.
  std::uint64_t waiting = 0;
  std::uint64_t admitted = 0;
  /// `ranpool pool advance`: the store has gone back, so it may have forgotten later turns than this one.
  bool is_restored = false;

  /// `ranpool pool init`. It names the mark, so a copy of the store admits no storage that is wiped later.
  /// Returns whether one was waiting.
  bool admit() {
    if (number != 0 || waiting == 0) return false;
    admitted = std::exchange(waiting, 0);
    return true;
  }
  /// Whether `ranpool pool accept` needs --powered-off.
  bool awaits_power_off() const { return !unheard.empty() && pages != PageNames{} && accepted != pages; }
  /// `ranpool pool accept`.
  void accept() { accepted = pages; }
  /// `ranpool pool adopt`. If the node has been refused with a ledger that is not empty, it is about that
  /// one. An empty one may only lack its mount, so it has to be refused first.
  void adopt(int upper, std::uint64_t id) {
    adoption.id = id;
    adoption.ledgers[upper] = refused.contains(upper) ? refused.at(upper) : Adoption::kAnyBackup;
    adoption.empty_storage.erase(upper);
    if (empty_storage.contains(upper) && adoption.ledgers[upper] == Adoption::kAnyLedger)
      adoption.empty_storage[upper] = empty_storage.at(upper);
  }
  bool operator==(const Turn&) const = default;
};

/// What passes between an upper node and the follower of the map, on any threads.
class Turns {
 public:
  using BySite = std::map<int, Turn>;
  struct Swap {
    Turn from;
    Turn to;
  };
  struct Wishes {
    std::map<int, Swap> swaps;        ///< by site
    std::map<int, FolderId> folders;  ///< of the sites that the node has heard last
  };

  // For the upper node.

  /// As last read. Nothing until the store has answered in this life.
  std::optional<Turn> stored(int site) const {
    const std::scoped_lock lock(lock_);
    if (!stored_) return std::nullopt;
    const auto found = stored_->find(site);
    return found == stored_->end() ? Turn{} : found->second;
  }
  /// They are as new as `stored`.
  Starts starts() const {
    const std::scoped_lock lock(lock_);
    return starts_;
  }
  /// Moves with those two, and takes no lock.
  std::uint64_t changes() const { return changes_; }
  /// The follower writes `to` if the store still has `from`. Either way `stored` shows the outcome.
  void swap(int site, const Swap& swap) {
    const std::scoped_lock lock(lock_);
    wishes_.swaps[site] = swap;
    wake_();
  }
  bool has_swap(int site) const {
    const std::scoped_lock lock(lock_);
    return wishes_.swaps.contains(site);
  }
  /// Of a swap with that `from`, which may be carried out all the same.
  void withdraw(int site, const Turn& from) {
    const std::scoped_lock lock(lock_);
    if (const auto wish = wishes_.swaps.find(site); wish != wishes_.swaps.end() && wish->second.from == from)
      wishes_.swaps.erase(wish);
  }
  /// Returns what `answered` will have reached once `stored` is of a read that began after this call.
  std::uint64_t ask_to_read() {
    const std::scoped_lock lock(lock_);
    wake_();
    return ++asked_;
  }
  std::uint64_t answered() const { return answered_; }
  /// A site needs no right to write to the store, so its upper node tells which folder has its place.
  void note_folder(int site, FolderId folder) {
    const std::scoped_lock lock(lock_);
    wishes_.folders[site] = folder;
    wake_();
  }

  // For the follower.

  /// `wake` must not block or call these.
  void on_wish(std::function<void()> wake) {
    const std::scoped_lock lock(lock_);
    wake_ = std::move(wake);
  }
  Wishes wishes() const {
    const std::scoped_lock lock(lock_);
    return wishes_;
  }
  std::uint64_t asked() const {
    const std::scoped_lock lock(lock_);
    return asked_;
  }
  /// After each read and each write, with what `asked` was before the read. A swap is forgotten once the
  /// store no longer has its `from`.
  void set_stored(const BySite& stored, std::uint64_t asked = 0, const Starts& starts = {}) {
    const std::scoped_lock lock(lock_);
    std::erase_if(wishes_.swaps, [&](const auto& wish) {
      const auto found = stored.find(wish.first);
      return (found == stored.end() ? Turn{} : found->second) != wish.second.from;
    });
    if (stored_ != stored || starts_ != starts) {
      stored_ = stored;
      starts_ = starts;
      ++changes_;
    }
    answered_ = asked;
  }

 private:
  mutable std::mutex lock_;
  std::optional<BySite> stored_;
  Starts starts_;
  Wishes wishes_;
  std::function<void()> wake_ = [] {};
  std::atomic<std::uint64_t> changes_ = 0;
  std::uint64_t asked_ = 0;
  std::atomic<std::uint64_t> answered_ = 0;
};

}  // namespace ranpool::node
