#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "live/detours.h"
#include "live/port.h"
#include "node/counters.h"
#include "node/seal.h"

namespace ranpool::live {

/// A port that also finds paths which pass small packets and drop full ones, or unicast and not multicast.
/// Light traffic does not show either, and a crash then would.
///
/// It visits one peer after another, and sends each a few rounds of probes: a full one, as many bytes in
/// small parts, one to a group if there are groups, and a last one. A full queue drops some of the parts too,
/// and a low MTU none. The receiver judges, and tells in its own probes, so both ends know. Nothing is
/// answered, and the node sees none of it.
///
/// The last probe has the sender's settings, of which other datagrams have only a fingerprint.
///
/// A probe is dated by its round, so that a copy which comes much later is known for a replay.
class PathProbe final : public Port {
 public:
  /// So many rounds in a row must show a fault.
  static constexpr int kRounds = 4;

  struct Options {
    NodeId self;
    /// Sorted.
    std::vector<NodeId> peers;
    /// The one that a server's probes come to.
    std::uint8_t server_queue = 0;
    std::size_t full_bytes = 0;
    bool multicast = false;
    /// Between rounds.
    WallNanos interval = 0;
    std::vector<std::uint32_t> settings = {};
    /// For so many more peers, which were added to the pool later, and show themselves by their probes.
    std::size_t room = 0;
    /// Its requests and challenges go as probes too. It asks for each of `hosted`, and challenges from
    /// `socket`, which outlives the probe.
    std::optional<Detours> detours = {};
    std::vector<NodeId> hosted = {};
    const Socket* socket = nullptr;
  };

  enum Fault : std::uint8_t { kNarrow = 1, kNoMulticast = 2, kCongested = 4 };
  struct Path {
    NodeId peer;
    /// Faults, on the way from the peer and to it.
    std::uint8_t from = 0;
    std::uint8_t to = 0;
  };

  struct Stranger {
    NodeId peer;
    std::vector<std::uint32_t> settings;
  };

  /// `port` and `counters` outlive it.
  PathProbe(Port& port, Options options, const node::HeldKeys& keys, node::Counters& counters);

  /// Of peers that have been heard lately. Any thread may call these three.
  std::vector<Path> faulty_paths() const;
  std::int64_t probes_heard() const { return heard_; }
  /// The last peer with other settings, if one has been heard since the last call.
  std::optional<Stranger> take_stranger();

  std::span<const Received> receive() override;
  bool has_more() const override { return port_->has_more(); }
  bool dates_arrivals() const override { return port_->dates_arrivals(); }
  void send(const node::Envelope& envelope, Bytes datagram) override { port_->send(envelope, datagram); }
  void flush() override { port_->flush(); }
  void wait(WallNanos limit) override { port_->wait(limit); }
  void discard() override { port_->discard(); }

 private:
  enum class Kind : std::uint8_t { kLast, kFull, kGroup, kPart, kDetour, kChallenge };
  /// One start of a peer.
  struct Start {
    Boot boot = 0;
    std::int64_t round = 0;  ///< its newest
    WallNanos arrived = 0;   ///< the first of that round
  };
  struct Peer {
    NodeId id;
    /// Rounds without the full probe, in which all parts came, and in which they did not.
    std::atomic<int> since_full = 0;
    std::atomic<int> congested = 0;
    std::atomic<int> since_group = 0;
    std::atomic<std::uint8_t> told = 0;
    /// By our own count of rounds, which stands still while we do.
    std::atomic<std::int64_t> heard_in = 0;

    // Of its newest round.
    int parts = 0;
    bool is_judged = false;
    std::vector<Start> starts;  ///< oldest first

    std::uint8_t faults() const {
      return (since_full >= kRounds ? kNarrow : 0) | (since_group >= kRounds ? kNoMulticast : 0) |
             (congested >= kRounds ? kCongested : 0);
    }
  };

  /// Null if it is new, and there is no room.
  Peer* find(NodeId id);
  node::Envelope envelope_to(NodeId peer) const;
  void send_round();
  void keep_detours();
  void on_detour(Kind kind, const node::Envelope& envelope, Bytes body);
  bool seal_probe(Kind kind, const node::Envelope& envelope, std::uint8_t faults, MutableBytes memory,
                  Bytes body);
  void send_probe(Kind kind, const node::Envelope& envelope, std::uint8_t faults, MutableBytes memory,
                  Bytes body = {});
  /// False if it is no probe.
  bool take(const Received& received);
  /// Whether it is of the round that its sender is in.
  bool is_fresh(Peer& peer, const node::Envelope& envelope, WallNanos arrived);
  void judge(NodeId from, Peer& peer, bool has_all_parts) const;
  void compare_settings(NodeId from, Bytes theirs);

  Port* port_;
  Options options_;
  node::Sealer sealer_;
  node::Counters* counters_;
  std::vector<Peer> peers_;
  std::atomic<std::size_t> count_;      ///< of those that are in use
  std::vector<std::uint8_t> settings_;  ///< as on the wire
  std::vector<std::uint8_t> memory_;
  std::vector<Received> rest_;
  WallNanos next_round_ = 0;
  WallNanos next_detours_ = 0;
  std::atomic<std::int64_t> rounds_ = 0;
  std::atomic<std::int64_t> heard_ = 0;
  std::mutex stranger_lock_;
  std::optional<Stranger> stranger_;
};

}  // namespace ranpool::live
