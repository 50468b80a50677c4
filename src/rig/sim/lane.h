#pragma once

#include <vector>

#include "rig/sim/fabric.h"

namespace ranpool::rig::sim {

/// How some of the machines reach the agenda and the network. A lane can also play its machines *ahead* of
/// the agenda, on any thread. It then only notes what they ask for, and passes that on when the agenda comes
/// to the happening that asked.
class alignas(64) Lane {
 public:
  Lane(Agenda& agenda, Fabric& fabric) : agenda_(agenda), fabric_(fabric) {}

  Nanos now() const { return ahead_ ? now_ : agenda_.now(); }
  /// Only for an actor of this lane.
  void add(Nanos at, Actor* actor, std::uint64_t tag);
  void send(const PacketRef& packet);

  /// Takes the happening's packet.
  void assign(const Agenda::Due& due);
  bool has_work() const { return !assigned_.empty(); }
  /// Plays what was assigned, and all that follows from it before `end`.
  void play_ahead(Nanos end);
  /// Starts bringing what was asked for into this core's cache.
  void prefetch() const;
  /// Passes on what the lane's next happening asked for.
  void catch_up();

 private:
  struct Pending {
    Happening happening;
    std::uint64_t order = 0;

    bool operator>(const Pending& other) const {
      return std::tie(happening.at, order) > std::tie(other.happening.at, other.order);
    }
  };

  Agenda& agenda_;
  Fabric& fabric_;

  bool ahead_ = false;
  Nanos now_ = 0;
  Nanos end_ = 0;
  std::uint64_t next_order_ = 0;
  std::vector<Pending> heap_;
  /// One with an actor is to be added, one with a packet is to be sent, and one with neither ends those of a
  /// happening.
  std::vector<Happening> asked_;

  alignas(64) std::vector<Pending> assigned_;
  std::size_t passed_on_ = 0;
};

}  // namespace ranpool::rig::sim
