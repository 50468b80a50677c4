#pragma once

#include <vector>

#include "protocol/outbox.h"

namespace ranpool::protocol {

/// Measures this node's clock against a few others', and answers when they measure theirs.
///
/// The air sets the time, and only sites are tied to the air. So a server or an upper node steps its clock to
/// that of its sites, while a site only reports how it differs from its servers. One round trip gives two
/// bounds on the offset that hold whatever the delays, and a step needs most of the bounds to exclude 0: a
/// queue, a replay or one wrong site moves nothing.
class ClockCheck {
 public:
  /// Between two rounds of a node that corrects its clock.
  static constexpr Nanos kPeriod = millis(20);
  /// A clock that is stepped back stands still for as long. One that is further out is left alone, and a
  /// server then stands aside, since every plan is outside its window.
  static constexpr Nanos kMostCorrection = millis(20);

  explicit ClockCheck(Context& context);

  /// Once a slot.
  void tick();
  /// Whether it was a good datagram of pings or pongs, which travel alone.
  bool on_datagram(const node::Datagram& datagram);

 private:
  static constexpr std::size_t kWitnesses = 5;
  /// How far this node's clock is ahead of the witness's, at least and at most.
  struct Witness {
    NodeId id;
    Nanos least = kLongAgo;
    Nanos most = kNever;
  };

  template <typename Entry>
  void send(NodeId to, const Entry& entry);
  void ask();
  void on_pong(const node::Datagram& datagram, const Pong& pong);
  void judge();

  Context& context_;
  bool corrects_;
  std::vector<NodeId> peers_;
  std::vector<Witness> witnesses_;
  std::size_t next_peer_ = 0;
  Outbox outbox_;
  Slot period_ticks_;
  Slot wait_ticks_;
  Slot ticks_;
  Nanos asked_ = kNever;
};

}  // namespace ranpool::protocol
