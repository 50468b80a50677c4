#include "daemon/ends/cell_change.h"

#include <utility>

#include "node/carrier_counters.h"

namespace ranpool::daemon {

using protocol::Cells;

CellChange::CellChange(const protocol::Settings& settings, int site, node::Host* host, bool has_ues)
    : site_(site),
      users_per_carrier_(settings.users_per_carrier),
      host_(host),
      own_(Cells::of(settings, site)),
      is_former_(settings.users_per_site()),
      former_ues_(settings.carriers_per_site) {
  for (std::size_t eaxc = 0; eaxc < former_ues_.size(); ++eaxc) {
    if (const node::CarrierCounters* its = saved(eaxc))
      upper_.ids[eaxc] = static_cast<protocol::CellId>(its->get(node::CarrierCounters::kCell));
  }
  if (has_ues) set_former_where_not(upper_);
}

node::CarrierCounters* CellChange::saved(std::size_t eaxc) const {
  return host_ == nullptr
             ? nullptr
             : host_->carrier_counters(static_cast<CarrierId>(site_ * former_ues_.size() + eaxc));
}

void CellChange::follow(const protocol::Settings& settings) {
  set_former_where_not(std::exchange(own_, Cells::of(settings, site_)));
}

void CellChange::on_upper_cells(const Cells& cells) {
  upper_ = cells;
  for (std::size_t eaxc = 0; eaxc < former_ues_.size(); ++eaxc) save_if_over(eaxc);
}

void CellChange::set_former_where_not(const Cells& last) {
  for (std::size_t place = 0; place < is_former_.size(); ++place) {
    if (own_.ids[place / users_per_carrier_] != last.ids[place / users_per_carrier_]) set_former(place, true);
  }
}

void CellChange::set_former(std::size_t place, bool is_former) {
  former_ues_[place / users_per_carrier_] += (is_former ? 1 : 0) - (is_former_[place] ? 1 : 0);
  is_former_[place] = is_former;
  save_if_over(place / users_per_carrier_);
}

void CellChange::save_if_over(std::size_t eaxc) {
  node::CarrierCounters* its = saved(eaxc);
  if (its != nullptr && former_ues_[eaxc] == 0 && own_.ids[eaxc] == upper_.ids[eaxc])
    its->set(node::CarrierCounters::kCell, own_.ids[eaxc]);
}

}  // namespace ranpool::daemon
