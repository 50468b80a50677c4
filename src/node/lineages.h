#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"

namespace ranpool::node {

/// One start of a node. Its *lineage* is the life in which the node first ran from that host and folder, so a
/// replacement has a higher one than what it replaced, however often either restarts. 0 is none.
struct Start {
  Life lineage = 0;
  Life life = 0;
  Boot boot = 0;
  constexpr auto fields() { return std::tie(lineage, life, boot); }
  auto operator<=>(const Start&) const = default;
};

/// What outlives a node's reboot: its own lineage, and the latest start that it knows of each peer. The
/// node's parts write it, and its process saves it, on any threads.
class Lineages {
 public:
  struct Record {
    Life own = 0;
    bool is_known = false;  ///< as for server::Newcomer
    std::map<NodeId, Start> peers = {};
    bool operator==(const Record&) const = default;
  };

  /// `nodes` is how many peers it keeps of each kind.
  Lineages(const std::array<int, 3>& nodes, const Record& saved)
      : own_(saved.own), own_on_disk_(saved.own), is_known_(saved.is_known), is_inherited_(saved.own != 0) {
    for (std::size_t kind = 0; kind < nodes.size(); ++kind) peers_[kind].resize(nodes[kind]);
    for (const auto& [peer, start] : saved.peers) note(peer, start);
    changes_ = fences_ = 0;
  }

  Life own() const { return own_.load(std::memory_order_relaxed); }
  /// From an earlier start, and so never raised.
  bool is_inherited() const { return is_inherited_; }
  void raise_own(Life to) {
    const std::scoped_lock lock(lock_);
    if (to <= own_) return;
    own_ = to;
    ++changes_;
  }

  /// Whether a reboot would find `own`. If not, the next start may pass for a replacement.
  bool is_own_on_disk() const { return own_on_disk_ == own(); }
  void note_on_disk(Life own) { own_on_disk_ = own; }

  bool is_known() const { return is_known_; }
  void set_known() {
    if (!is_known_.exchange(true)) ++changes_;
  }

  Start of(NodeId peer) const {
    const std::scoped_lock lock(lock_);
    return keeps(peer) ? of_kind(peer)[peer.index()] : Start{};
  }
  /// Keeps the later of the two.
  void note(NodeId peer, const Start& start) {
    const std::scoped_lock lock(lock_);
    if (!keeps(peer)) return;
    Start& known = peers_[static_cast<std::size_t>(peer.kind())][peer.index()];
    if (std::pair(start.lineage, start.life) <= std::pair(known.lineage, known.life)) return;
    const bool is_replaced = start.lineage > known.lineage;
    known = start;
    ++changes_;
    if (is_replaced) fences_ = changes_.load();
  }

  /// Moves with `record`.
  std::uint64_t changes() const { return changes_; }
  /// Moves with any peer's lineage.
  std::uint64_t fences() const { return fences_.load(std::memory_order_relaxed); }
  Record record() const {
    Record all{own(), is_known()};
    for (std::size_t kind = 0; kind < peers_.size(); ++kind) {
      for (int index = 0; index < std::ssize(peers_[kind]); ++index) {
        const NodeId peer(static_cast<NodeKind>(kind), index);
        if (const Start start = of(peer); start.life != 0) all.peers[peer] = start;
      }
    }
    return all;
  }
  /// The disk has that many changes, or has refused them.
  void note_saved(std::uint64_t changes) { saved_ = changes; }
  /// Whether a reboot would still forget that some peer has been replaced.
  bool owes_a_save() const { return saved_ < fences_; }

 private:
  const std::vector<Start>& of_kind(NodeId peer) const {
    return peers_[static_cast<std::size_t>(peer.kind())];
  }
  bool keeps(NodeId peer) const {
    return peer.kind() <= NodeKind::kUpper && peer.index() < std::ssize(of_kind(peer));
  }

  mutable SpinLock lock_;
  std::atomic<Life> own_;
  std::atomic<Life> own_on_disk_;
  std::atomic<bool> is_known_;
  bool is_inherited_;
  std::array<std::vector<Start>, 3> peers_;
  std::atomic<std::uint64_t> changes_ = 0;
  std::atomic<std::uint64_t> fences_ = 0;  ///< the last change that brought a new lineage
  std::atomic<std::uint64_t> saved_ = 0;
};

}  // namespace ranpool::node
