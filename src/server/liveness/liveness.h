#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/spin_lock.h"
#include "node/node.h"
#include "protocol/context.h"
#include "protocol/messages.h"
#include "protocol/placement.h"
#include "protocol/recovery_messages.h"

namespace ranpool::server {

/// What one host knows of the other servers, and says of itself. Its heartbeats keep it, and all of its
/// shards use it, from any threads at once.
///
/// Nothing here is a fence. A *suspect* has missed two heartbeats and is covered for, which is harmless if it
/// was only slow. So is one shard of it, if its heartbeats say that the shard has stalled. One that is
/// *lost*, by long silence or a new life, no longer counts as holding anything.
class Liveness {
 public:
  struct State {
    std::uint32_t epoch = 1;  ///< changes whenever the peer is lost
    std::uint32_t restarts = 0;
    bool down = true;
    bool suspect = false;
    bool hears_me = false;
    std::uint64_t stalled = 0;  ///< as Hello::stalled
    bool operator==(const State&) const = default;
  };
  /// In the order in which a shard goes through them.
  enum class Stage : std::uint8_t { kStarting, kServing, kRetiring, kLeft };

  /// `hurry(part)` gives a shard, or after the last of them the heartbeats, a turn at once.
  Liveness(const protocol::Settings& settings, NodeId self, std::function<void(int)> hurry);

  /// That of the start.
  const protocol::Placement& placement() const { return placement_; }
  /// Makes contacts of the dealers and the standbys.
  void meet(const protocol::Settings& settings, const protocol::Placement& placement);

  /// The servers that get beacons: this one's partners and dealers, and any other that it has dealt with.
  std::span<const NodeId> contacts() const { return {contacts_.data(), contact_count_.load()}; }
  bool is_contact(NodeId server) const { return peer(server).is_contact.load(std::memory_order_relaxed); }
  void add_contact(NodeId server);

  /// Changes with any peer's state.
  std::uint64_t version() const { return version_.load(std::memory_order_acquire); }
  State state(NodeId server) const;
  Life life(NodeId server) const { return peer(server).life; }
  /// That life, and the start that was first heard in it.
  std::pair<Life, Boot> newest(NodeId server) const;
  Nanos heard(NodeId server) const { return peer(server).heard.load(std::memory_order_relaxed); }
  /// When that datagram is thought to have come. It is earlier where arrivals are dated by polling.
  Nanos came(NodeId server) const { return peer(server).came.load(std::memory_order_relaxed); }
  /// Returns whether to read the datagram: not if it is from a life known to be dead.
  bool hear(const node::Datagram& datagram, Nanos now);
  void on_hello(NodeId server, const protocol::Hello& hello);
  /// These do nothing if the server has been heard after `since`. They return whether anything changed.
  bool suspect(NodeId server, Nanos since);
  bool lose(NodeId server, Nanos since);

  /// The other server may have to take over from this one until then, and so gets heartbeats.
  void assure(NodeId server, Nanos until);
  Nanos assured_until(NodeId server) const {
    return peer(server).assured_until.load(std::memory_order_relaxed);
  }

  /// A shard's batch has left, or has been read. It can stand in for a heartbeat.
  void note_sent(NodeId server, Nanos now) { peer(server).batch_sent.store(now, std::memory_order_relaxed); }
  void note_read(const node::Datagram& datagram, Nanos now);
  Nanos batch_sent(NodeId server) const { return peer(server).batch_sent.load(std::memory_order_relaxed); }
  /// When a batch last lay unread for too long to do so.
  Nanos lagged() const { return lagged_.load(std::memory_order_relaxed); }
  void note_lag(Nanos now) { lagged_.store(now, std::memory_order_relaxed); }
  /// The shard has been handed all that arrived before this time.
  void note_read_until(int shard, Nanos time) {
    progress_[shard].read_until.store(time, std::memory_order_relaxed);
  }
  /// The shard has had a turn, and wants the next then.
  void note_wake(int shard, Nanos time) { progress_[shard].wake.store(time, std::memory_order_relaxed); }
  /// A bit for each shard that has wanted a turn since before `time`.
  std::uint64_t waiting_since(Nanos time) const;
  /// Whether all shards that the server sends to have read as far as `time`. Any that has not is hurried.
  bool have_read(NodeId server, Nanos time);

  void add_load(int more) { load_ += more; }
  void set_sickness(std::uint8_t signs) { sickness_.store(signs, std::memory_order_relaxed); }
  /// As Presence::signs.
  std::uint8_t signs() const {
    constexpr int kShift = protocol::Presence::kLoadShift;
    return static_cast<std::uint8_t>(sickness_ | std::min(load_.load(), UINT8_MAX >> kShift) << kShift);
  }

  void set_stage(int shard, Stage stage);
  /// Takes a shard that has left back into service, if another still serves. Once all have left, none
  /// returns.
  bool rejoin(int shard);
  /// The earliest of the shards'.
  Stage stage() const;

 private:
  struct Peer {
    alignas(64) std::atomic<Nanos> newest_sent =
        kLongAgo;  ///< by its clock, so that a replay is no sign of life
    std::atomic<Nanos> heard = kLongAgo;
    std::atomic<Nanos> came = kLongAgo;
    std::atomic<Nanos> delay = kNever;  ///< from its clock to this one's: see arrival_of
    std::atomic<Nanos> assured_until = kLongAgo;
    std::atomic<Nanos> batch_sent = kLongAgo;
    std::atomic<std::uint64_t> readers = 0;  ///< a bit for each shard
    std::atomic<Life> life = 0;
    std::atomic<Boot> boot = 0;
    std::atomic<bool> is_absent = true;
    std::atomic<bool> is_contact = false;
    State state;  ///< under the lock
  };

  struct alignas(64) ShardProgress {
    std::atomic<Nanos> read_until = kLongAgo;
    std::atomic<Nanos> wake = kNever;
  };

  Peer& peer(NodeId server) { return peers_[server.index()]; }
  const Peer& peer(NodeId server) const { return peers_[server.index()]; }
  Nanos arrival_of(const node::Datagram& datagram);
  /// Calls `edit(state)` under the lock, and tells the shards if that changed it.
  template <typename Edit>
  bool change(Peer& other, Edit&& edit);

  const protocol::Settings& settings_;
  NodeId self_;
  protocol::Placement placement_;
  std::function<void(int)> hurry_;
  std::vector<Peer> peers_;
  std::vector<NodeId> contacts_;
  std::vector<std::atomic<Stage>> stages_;
  std::vector<ShardProgress> progress_;  ///< by shard
  std::atomic<std::size_t> contact_count_ = 0;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<Nanos> lagged_ = kLongAgo;
  std::atomic<std::uint8_t> sickness_ = 0;
  std::atomic<int> load_ = 0;
  alignas(64) mutable SpinLock lock_;
};

}  // namespace ranpool::server
