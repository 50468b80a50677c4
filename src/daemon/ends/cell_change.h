#pragma once

#include <vector>

#include "protocol/cells.h"

namespace ranpool::daemon {

/// Keeps each of a site's UEs to one cell. It knows the places whose UEs are of a cell that has gone, and
/// the cells that the application does not know yet. Places count from the site's first.
class CellChange {
 public:
  /// `saved` outlives the node's crashes, and is 0 at first. A site that `has_ues` may have had other cells
  /// in its last life.
  CellChange(const protocol::Settings& settings, int site, std::uint64_t& saved, bool has_ues);

  void follow(const protocol::Settings& settings);
  void on_upper_cells(const protocol::Cells& cells);

  /// Whether the application has the same cell at that place.
  bool is_agreed(std::size_t place) const {
    return own_.ids[place / users_per_carrier_] == upper_.ids[place / users_per_carrier_];
  }
  bool has_former_ues() const { return former_ues_ > 0; }
  bool is_former(std::size_t place) const { return is_former_[place]; }
  void set_former(std::size_t place, bool is_former);

 private:
  void set_former_where_not(const protocol::Cells& last);
  void save_if_over();

  int site_;
  std::size_t users_per_carrier_;
  std::uint64_t& saved_;  ///< a digest of the cells when their last change was over
  protocol::Cells own_;
  protocol::Cells upper_;
  std::vector<bool> is_former_;
  int former_ues_ = 0;
};

}  // namespace ranpool::daemon
