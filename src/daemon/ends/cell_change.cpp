#include "daemon/ends/cell_change.h"

#include <numeric>
#include <utility>

namespace ranpool::daemon {
namespace {

using protocol::Cells;

std::uint64_t digest_of(const Cells& cells) {
  return cells == Cells{} ? 0 : std::accumulate(cells.ids.begin(), cells.ids.end(), std::uint64_t{0}, mix);
}

}  // namespace

CellChange::CellChange(const protocol::Settings& settings, int site, std::uint64_t& saved, bool has_ues)
    : site_(site),
      users_per_carrier_(settings.users_per_carrier),
      saved_(saved),
      own_(Cells::of(settings, site)),
      // A digest does not say which cell has changed, so that may be any but the pool's first.
      upper_(saved == digest_of(own_) ? own_ : Cells{}),
      is_former_(settings.users_per_site()) {
  if (has_ues) set_former_where_not(upper_);
}

void CellChange::follow(const protocol::Settings& settings) {
  set_former_where_not(std::exchange(own_, Cells::of(settings, site_)));
}

void CellChange::on_upper_cells(const Cells& cells) {
  upper_ = cells;
  save_if_over();
}

void CellChange::set_former_where_not(const Cells& last) {
  for (std::size_t place = 0; place < is_former_.size(); ++place) {
    if (own_.ids[place / users_per_carrier_] != last.ids[place / users_per_carrier_]) set_former(place, true);
  }
}

void CellChange::set_former(std::size_t place, bool is_former) {
  former_ues_ += (is_former ? 1 : 0) - (is_former_[place] ? 1 : 0);
  is_former_[place] = is_former;
  save_if_over();
}

void CellChange::save_if_over() {
  if (former_ues_ == 0 && own_ == upper_) saved_ = digest_of(own_);
}

}  // namespace ranpool::daemon
