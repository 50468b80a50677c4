#pragma once

#include <span>

#include "rig/gather/process_facts.h"

namespace ranpool::rig {

/// How far each process's clock was ahead of the first server's, from the datagrams that they exchanged
/// anyway. As in NTP, the quickest trip each way bounds an offset, whatever the two paths are. Each life is
/// measured by itself, since a machine may have rebooted between two.
///
/// A sender that has stepped its clock back seems slower by the step, so a pair that first spoke after one
/// gives a loose bound. Trips to sites always came before it, but would seem looser still if the switch
/// emulator's `fibre_delay`, which is known, were counted as doubt.
///
/// The middle of a loose bound can date an ACK before it was sent, and so can drift. So no site is then left
/// further ahead than any server's datagrams allow, nor any upper node than any site's.
class ClockOffsets {
 public:
  ClockOffsets(std::span<const ProcessFacts> processes, Nanos fibre_delay);

  /// Of that life, or else of the node's next or last life that was measured. Nothing if none was.
  std::optional<ClockOffset> of(NodeId node, Life life) const;
  /// One for each life of each process that was measured.
  std::vector<ClockOffset> all() const;

 private:
  using Clock = std::pair<NodeId, Life>;
  using Offsets = std::map<Clock, ClockOffset>;
  using Delays = std::map<Clock, std::map<Clock, Nanos>>;  ///< by receiver, then by sender

  static Offsets relative_to(Clock reference, const Delays& delays);
  void join(const Offsets& group);
  void keep_arrivals_after_sending(NodeKind from, NodeKind to, std::span<const ProcessFacts> processes,
                                   const Delays& delays);

  std::map<NodeId, NodeId> first_of_process_;
  Offsets offsets_;
};

}  // namespace ranpool::rig
