#pragma once

#include <boost/container/static_vector.hpp>
#include <functional>

#include "base/slot_ring.h"
#include "protocol/pool_map.h"
#include "server/cost_line.h"
#include "server/peers.h"

namespace ranpool::server {

/// Limits a slot's packets to what this server and its partners can handle. Turns are taken one at a time, so
/// on a server with many cores, or with a cheap decoder, they run out before the cores do.
///
/// A block's packets load both servers of its pair, whichever grants it. So each counts what its partners'
/// plans ask for, until it is told what they granted, and sets a limit for a partner that asks too much.
class PacketBudget {
 public:
  /// Packet handling by a fixed table, which only has to get the proportions right.
  using Work = std::int64_t;

  PacketBudget(const protocol::Context& context, Peers& peers);

  Work uplink_work(std::size_t sample_bytes, std::size_t block_bytes) const;
  Work downlink_work(std::int64_t link_bytes) const;

  /// A plan for `owner` to decide, which may be this server.
  void expect(Slot slot, NodeId owner, Work work, std::size_t entries = 0);
  /// This server decides it after all.
  void take_over(Slot slot, NodeId owner, Work work);
  /// Brings the limits up to date, before a run of `has_room` and `take`.
  void open(Slot slot);
  bool has_room(Slot slot, NodeId partner, Work work);
  void take(Slot slot, NodeId partner, Work work);
  /// After that run: tells the partners by this time, and how much core time is spare.
  void announce(Slot slot, Nanos by, const std::function<Nanos(NodeId)>& spare_for);
  void take_downlink(Slot slot, Work work);

  void on_granted(NodeId partner, const protocol::Granted& granted);
  void on_limit(NodeId partner, const protocol::GrantLimit& limit);

  /// The cores that packets will take while this slot's samples come.
  double cores_in(Slot slot) const;
  /// How much later than usual the slot's results will be, with `more` granted.
  Nanos delay_in(Slot slot, Work more) const;
  /// With no uplink.
  double idle_cores() const { return cores_.time_of(static_cast<double>(downlink_)) / kSlotTime; }
  double recent_cores() const { return recent_cores_; }
  /// What more work adds to the cores' time.
  Nanos core_time(Work work) const { return static_cast<Nanos>(cores_.slope() * static_cast<double>(work)); }
  Work recent_downlink() const { return downlink_; }
  /// Whether the last slots left the turn no time for work that can be done without.
  bool is_full() const { return full_slots_ > 1; }

  /// Once a slot.
  void tick();
  Nanos on_time();

 private:
  /// What passes between this server and one partner in one slot.
  struct Flow {
    NodeId partner;
    int plans = 0;
    Work asked = 0;   ///< of the partner, by those plans
    Work theirs = 0;  ///< granted by the partner; an estimate until `told`
    Work ours = 0;
    Work most = kNever;  ///< the partner's limit on `ours`
    bool told = false;
    bool to_announce = false;
  };
  struct Row {
    Slot slot = slot_at(kLongAgo);
    boost::container::static_vector<Flow, 24> flows;
    Work asked = 0;  ///< by all plans
    double entries = 0;
    Work ours = 0;
    Work theirs = 0;
    Work most = 0;  ///< for `ours`
    Work downlink = 0;

    const Flow* find(NodeId partner) const;
    /// Any block in flight keeps up a stream of small sends to its partner, which is outside the turn.
    Work heartbeats() const;
  };

  /// Null for a slot that is too old or too far ahead.
  Row* row(Slot slot);
  Flow* flow(Slot slot, NodeId partner);
  /// An empty one if there is none.
  const Row& seen(Slot slot) const { return rows_[slot].slot == slot ? rows_[slot] : empty_; }
  Work estimate(Slot slot, const Flow& flow) const;
  /// The max-min fair share of a party that wants more. `party` is a partner, or null for this server.
  Work fair_share(const Row& row, const Flow* party) const;
  void limit_partners(Slot slot);

  const protocol::Context& context_;
  Peers& peers_;
  SlotRing<Row> rows_;
  Row empty_;
  SlotTimer limits_;
  CostLine turns_;
  CostLine cores_;
  Work budget_ = 0;     ///< for the uplink of one slot
  Work downlink_ = 0;   ///< of one slot, lately
  double entries_ = 0;  ///< in one slot's plans, lately
  double recent_cores_ = 0;
  Nanos last_tick_ = kLongAgo;
  Nanos last_turns_ = 0;
  Nanos last_overhead_ = 0;
  std::uint64_t full_slots_ = 0;
};

}  // namespace ranpool::server
