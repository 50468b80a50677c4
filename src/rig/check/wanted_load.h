#pragma once

#include <functional>
#include <set>
#include <span>

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// What the scenario offers the pool in one direction, to hold against what was played. It draws the very
/// arrivals that the devices draw, since the mean load says little of a short, bursty run. Then it sends them
/// over each carrier's air as if the pool took everything, since a burst may wait for the air alone.
class WantedLoad {
 public:
  WantedLoad(const Scenario& scenario, Direction direction);

  /// An attempt that the channel made necessary, and not the pool: its block had been decoded, and had
  /// failed.
  struct Retransmission {
    Slot slot = 0;
    int user = 0;  ///< within the carrier
    int prbs = 0;
  };
  struct OfCarrier {
    std::uint64_t prbs = 0;
    bool surged = false;  ///< more than `prbs` may have been played, and says nothing of other carriers
  };
  /// `retransmissions` are in the order of their slots. `new_draws` is as in NodeNotes, of the node that
  /// sends.
  OfCarrier of(CarrierId carrier, std::span<const Retransmission> retransmissions = {},
               const std::set<Slot>& new_draws = {}) const;

  /// The PRBs a slot that all devices want in the mean, whatever the pool makes of them: in a period, and
  /// outside surges.
  double demand(Nanos from, Nanos to) const;
  double usual_demand() const;

  /// Of the traffic model's slots in the range, those that would have had data.
  void for_each_slot_with_data(CarrierId carrier, Slot from, Slot to,
                               const std::function<void(Slot)>& take) const;

 private:
  bool is_traced() const { return direction_ == Direction::kUplink && scenario_.traffic.trace_rows; }
  std::uint64_t traced_prbs(CarrierId carrier, Slot from, Slot to) const;
  double usual_load(CarrierId carrier) const;

  const Scenario& scenario_;
  Direction direction_;
  std::vector<double> site_loads_;
  Slot end_;  ///< what arrives from here on may fairly still be waiting when the traffic ends
};

}  // namespace ranpool::rig
