#pragma once

#include <deque>

#include "site/uplink.h"

namespace ranpool::site {

/// Asks the MAC for each slot's plan, and deals it to the site's groups of carriers (protocol/groups.h).
/// They share the site's own link and its upper node's intake, which go first to the one that has waited
/// longest.
class Planner {
 public:
  struct Group {
    Group(protocol::Context& context, int number, Mac& mac, Radio& radio, Custody& custody);

    Examiner examiner;
    PairChooser chooser;
    Uplink uplink;
    std::vector<PlannedBlock> blocks;  ///< of the plan that is being made
    int waited = 0;                    ///< the longest of those
    int antenna_prbs = 0;
  };

  /// The arguments outlive it.
  Planner(protocol::Context& context, Mac& mac, Radio& radio, Custody& custody);
  void grow(const protocol::Placement& placement);

  /// The one that a server's datagram is about, if any.
  Group* group_at(int shard);
  /// A downlink slot lacked a part, and any group's may be to blame.
  void on_lost_part();
  Nanos on_time();

 private:
  void add_groups();
  void plan(Slot slot);
  void report(Slot slot);
  /// Tells each group how much all have been granted of the open slots.
  void share_link();

  protocol::Context& context_;
  Mac& mac_;
  Radio& radio_;
  Custody& custody_;
  std::deque<Group> groups_;
  std::vector<Group*> in_turn_;
  SlotTimer plans_;
  std::optional<Slot> next_plan_;
  SlotTimer reports_;
};

}  // namespace ranpool::site
