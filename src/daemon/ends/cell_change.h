#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "node/node.h"
#include "protocol/cells.h"

namespace ranpool::daemon {

/// Keeps each of a site's UEs to one cell. It knows the places whose UEs are of a cell that has gone, and
/// the cells that the application does not know yet. Places count from the site's first.
class CellChange {
 public:
  /// `host` outlives it, and its carriers' counters outlive the node's crashes. A site that `has_ues` may
  /// have had other cells in its last life.
  CellChange(const protocol::Settings& settings, int site, node::Host* host, bool has_ues);

  void follow(const protocol::Settings& settings);
  void on_upper_cells(const protocol::Cells& cells);

  /// Whether the application has the same cell at that place.
  bool is_agreed(std::size_t place) const {
    return own_.ids[place / users_per_carrier_] == upper_.ids[place / users_per_carrier_];
  }
  bool has_former_ues() const { return std::ranges::any_of(former_ues_, std::identity()); }
  bool is_former(std::size_t place) const { return is_former_[place]; }
  void set_former(std::size_t place, bool is_former);

 private:
  void set_former_where_not(const protocol::Cells& last);
  node::CarrierCounters* saved(std::size_t eaxc) const;
  void save_if_over(std::size_t eaxc);

  int site_;
  std::size_t users_per_carrier_;
  node::Host* host_;
  protocol::Cells own_;
  protocol::Cells upper_;
  std::vector<bool> is_former_;
  std::vector<int> former_ues_;  ///< by carrier
};

}  // namespace ranpool::daemon
