#pragma once

#include <array>
#include <span>
#include <vector>

#include "rig/scenario/scenario.h"
#include "server/admission/work.h"

/// What a network's MACs would ask of a pool that refused nothing, at the prices that admission books.
namespace ranpool::rig::sizing {

/// An uplink block, a few small ones, or a carrier's downlink slot.
struct Pdu {
  server::Work work = {};
  Nanos serial = 0;  ///< the part that cannot be spread over cores
  std::int32_t link_bytes = 0;
  std::int32_t payload_bytes = 0;
  std::int32_t prbs = 0;
  std::int32_t blocks = 0;

  Pdu& operator+=(const Pdu& other);
};

Pdu sum_of(std::span<const Pdu> pdus);

/// One direction of one site, tick by tick.
class Flow {
 public:
  void add(const Pdu& pdu) { pdus_.push_back(pdu); }
  /// The same, but small blocks are kept together, so that memory follows the PRBs.
  void add_block(const Pdu& pdu);
  void end_tick() { starts_.push_back(pdus_.size()); }

  std::span<const Pdu> all() const { return pdus_; }
  /// `tick` counts from the first that was drawn.
  std::span<const Pdu> at(Slot tick) const {
    return all().subspan(starts_[tick], starts_[tick + 1] - starts_[tick]);
  }

 private:
  std::vector<Pdu> pdus_;
  std::vector<std::size_t> starts_ = {0};
};

struct Load {
  Slot first = 0;
  Slot ticks = 0;
  std::vector<std::array<Flow, 2>> sites;

  const Flow& of(int site, Direction direction) const {
    return sites[site].at(static_cast<std::size_t>(direction));
  }
  /// Nothing for a slot that was not drawn.
  std::span<const Pdu> at(int site, Direction direction, Slot slot) const {
    return slot >= first && slot < first + ticks ? of(site, direction).at(slot - first)
                                                 : std::span<const Pdu>();
  }
  double length() const { return static_cast<double>(ticks * kSlotTime); }
};

/// From the same arrivals as a run with the scenario's seed. If the scenario is longer than `most_ticks`,
/// they are those in which its surges and its trace ask for the most.
Load draw_load(const Scenario& scenario, Slot most_ticks);

}  // namespace ranpool::rig::sizing
