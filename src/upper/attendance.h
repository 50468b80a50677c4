#pragma once

#include <set>
#include <vector>

#include "upper/boots.h"
#include "upper/server_links.h"

namespace ranpool::upper {

/// Which upper nodes are there, as most servers see it. Two that only cannot hear each other take nothing
/// from each other, and neither does one that is itself cut off or stalled.
class Attendance {
 public:
  /// In slots, from when the servers stop vouching for a node.
  static constexpr Slot kGoneAfter = slot_at(millis(16));

  /// The arguments outlive it.
  Attendance(protocol::Context& context, const Boots& boots, ServerLinks& servers);
  void grow();

  /// Whether the message was good.
  bool on_present(NodeId server, Bytes uppers);
  /// Once a slot.
  void tick(bool has_read_store);

  bool hears_any() const { return hears_any_; }
  /// For how many slots it has heard most servers.
  Slot fit_for() const { return fit_for_; }
  /// In slots. It counts only while this node is fit.
  Slot absence_of(int upper) const { return absences_[upper]; }
  /// For how long a node must be absent before its sites are taken.
  Slot patience() const { return kGoneAfter; }
  /// Only such a node is ever present, or holds a site by a term.
  bool shares_storage(int upper) const { return sharing_.contains(upper); }
  void note_sharing(int upper) { sharing_.insert(upper); }
  bool is_present(int upper) const { return absences_[upper] >= 0 && absences_[upper] < kGoneAfter; }

 private:
  void count_servers();

  protocol::Context& context_;
  const Boots& boots_;
  ServerLinks& servers_;
  std::vector<Slot> answered_;  ///< by server, as Boots::now
  std::vector<Slot> absences_;  ///< below 0 for one that may still be starting
  std::set<int> sharing_;
  Slot fit_for_ = 0;
  bool hears_any_ = false;
};

}  // namespace ranpool::upper
