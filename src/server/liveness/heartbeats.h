#pragma once

#include "protocol/outbox.h"
#include "server/liveness/liveness.h"
#include "server/liveness/self_exam.h"

namespace ranpool::server {

/// Sends a host's heartbeats and beacons, reads those of the others, and finds who has fallen silent. It has
/// a queue of its own and does nothing else, so a shard's backlog neither delays a heartbeat nor looks like
/// another's silence.
///
/// A heartbeat costs a small server a few hundredths of its cores for each partner. So there the shards'
/// batches stand in for them, for as long as the receiver's shards read promptly.
class Heartbeats final : public node::Node {
 public:
  /// `overhead` is kept at the core time that it has taken so far.
  Heartbeats(const protocol::Settings& settings, NodeId self, node::Host& host, Liveness& liveness,
             std::atomic<Nanos>& overhead);

  void on_datagram(const node::Datagram& datagram, Nanos now) override;
  Nanos on_time(Nanos now) override;

 private:
  struct Contact {
    Liveness::State state;
    Nanos newest_sent = kLongAgo;  ///< of its Hellos, by its clock
    bool promised = false;         ///< that its next comes within a heartbeat
    bool wants_own = false;
    Nanos has_own_from = kNever;    ///< when it has had time to answer this server's `wants_own`
    Nanos trusted_from = kLongAgo;  ///< when its wrong suspicions are forgotten
    Nanos greeted = kLongAgo;
    protocol::Hello said;
  };

  bool is_silent() const;
  void update();
  Nanos silent_for_longer(NodeId server, Nanos heard, Nanos patience) const;
  /// These return when there is more to do.
  Nanos watch();
  Nanos judge(NodeId server, Nanos heard, Nanos patience);
  Nanos greet();
  void greet_a_stranger();
  void examine_self();
  void say(NodeId server, protocol::Hello hello);

  protocol::Context context_;
  Liveness& liveness_;
  std::atomic<Nanos>& overhead_;
  std::vector<Contact> contacts_;  ///< by server
  protocol::Outbox outbox_;
  SelfExam exam_;
  std::vector<NodeId> up_;
  Nanos examined_ = kLongAgo;
  std::uint64_t version_ = 0;
  int stranger_;
  Nanos watch_due_ = kLongAgo;
  Nanos grace_ends_ = kLongAgo;
};

}  // namespace ranpool::server
