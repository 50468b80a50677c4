#pragma once

#include <array>
#include <vector>

#include "base/slot_ring.h"
#include "protocol/context.h"

namespace ranpool::server {

/// What work costs on this server, and whether more can be finished in time.
///
/// Uplink work is counted slot by slot from the moment it is admitted, so the first slot of a surge is judged
/// as well as the hundredth. Packets and downlink encoding are a measured rate taken off the cores.
class CoreBudget {
 public:
  enum class Work : std::uint8_t { kFirstTry, kRetry, kEncode };

  CoreBudget(const protocol::Context& context, int lanes);

  /// The cost table's figure, scaled by what such work has lately cost here.
  Nanos cost(Work work, Nanos by_table) const;
  void measured(Work work, Nanos by_table, Nanos spent);

  /// What a block's packets take of turns: twice what the owner pays, since it stands by for as much again.
  Nanos turn_cost(std::int64_t link_bytes) const;
  /// What they take of the cores, in turns and outside them.
  Nanos packet_cost(std::int64_t link_bytes) const;
  /// This much of the measured overhead was counted with its blocks, and is not to be counted again.
  void packets_done(Nanos cost) { packets_ += cost; }
  /// A slot's downlink work so far. A rise counts at once, since more like it will come before the uplink is
  /// done.
  void expect_encoding(Nanos cost);
  /// Admitted work ended after the partner's hedge time, so the estimates are missing something.
  void on_late() { late_ = true; }

  /// How much more decoding for `slot` could be finished by `offset` from its start.
  Nanos room(int lane, Slot slot, Nanos offset) const;
  /// What one slot's downlink may take without making admitted uplink blocks late.
  Nanos encoding_room() const;
  /// How long this much work would take if there were no other decoding.
  Nanos time_alone(int lane, Nanos cost) const {
    return static_cast<Nanos>(static_cast<double>(cost) / rate(lane));
  }
  /// Counts work, or with a negative cost takes it off again.
  void reserve(int lane, Slot slot, Nanos cost);
  /// The cores of a lane that are not busy with packets.
  double cores(int lane) const;

  /// Once a slot.
  void tick();

 private:
  struct Bucket {
    Slot slot = slot_at(kLongAgo);
    Nanos cost = 0;
  };
  struct Ratio {
    double spent;
    double by_table;
  };

  /// The cores that decoding can count on.
  double rate(int lane) const;

  const protocol::Context& context_;
  std::vector<SlotRing<Bucket>> lanes_;
  std::array<Ratio, 3> ratios_{};
  Nanos last_tick_ = kLongAgo;
  Nanos last_overhead_ = 0;
  Nanos encoding_ = 0;  ///< since the last tick
  Nanos packets_ = 0;   ///< the same
  double overhead_cores_ = 0;
  double packet_cores_ = 0;
  double encoding_cores_ = 0;
  bool late_ = false;
  double trust_ = 1;  ///< the share of the free cores that admission counts on
};

}  // namespace ranpool::server
