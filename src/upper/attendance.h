#pragma once

#include <vector>

#include "upper/boots.h"
#include "upper/server_links.h"

namespace ranpool::upper {

/// Which upper nodes are there, as the servers see it. Two that only cannot hear each other take nothing from
/// each other, and neither does one that is itself cut off or stalled.
class Attendance {
 public:
  /// In slots, from when the servers stop vouching for a node.
  static constexpr Slot kGoneAfter = slot_at(millis(16));

  /// The arguments outlive it.
  Attendance(protocol::Context& context, const Boots& boots, ServerLinks& servers);
  void grow();

  /// Whether the message was good.
  bool on_present(NodeId server, Bytes uppers);
  /// Of each site, whenever the map's store has been read.
  void on_stored(const node::Turn& before, const node::Turn& now);
  /// Once a slot. `on_stored` has had all up to that read, as Turns::answered.
  void tick(bool has_read_store, std::uint64_t read);

  bool hears_any() const { return hears_any_; }
  bool hears_most() const { return hears_most_; }
  /// In this slot, to show the other side of a split that this node runs. Never in a whole pool, and ever
  /// more rarely, since etcd keeps every revision.
  bool is_turn_due() const { return is_turn_due_; }
  /// For how many slots it has been fit to take sites.
  Slot fit_for() const { return fit_for_; }
  /// In slots. It counts only while this node is fit.
  Slot absence_of(int upper) const { return uppers_[upper].absence; }
  /// For how long a node must be absent before this one takes its sites.
  Slot patience() const;
  /// Whether the node is known to. No other is ever present, or has a term.
  bool shares_storage(int upper) const { return uppers_[upper].shares_storage; }
  bool is_present(int upper) const { return absence_of(upper) >= 0 && absence_of(upper) < kGoneAfter; }

 private:
  struct Server {
    Slot answered = slot_at(kLongAgo);  ///< as Boots::now
    bool vouches = false;               ///< for this node
  };
  struct Upper {
    Slot absence = 0;      ///< below 0 for one that may still be starting
    Slot apart_until = 0;  ///< it runs, among servers that this node does not hear
    Slot apart_since = 0;
    std::uint64_t awaited_read = UINT64_MAX;  ///< of the store, the first since it fell silent
    bool shares_storage = false;
  };

  bool answers(int server) const;
  /// Returns how many of those in service answer.
  int count_servers();

  protocol::Context& context_;
  const Boots& boots_;
  ServerLinks& links_;
  std::vector<Server> servers_;
  std::vector<Upper> uppers_;
  std::uint64_t last_read_ = 0;
  Slot fit_for_ = 0;
  // The slots in which the pool may have been split: from when it last took a site to its last turn, and
  // since.
  Slot split_for_ = 0;
  Slot since_turn_ = 0;
  bool is_turn_due_ = false;
  bool hears_all_ = false;
  bool hears_any_ = false;
  bool hears_most_ = false;
};

}  // namespace ranpool::upper
