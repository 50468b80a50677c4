#include "rig/scenario/trace_users.h"

#include <algorithm>

namespace ranpool::rig {

std::optional<int> TraceUsers::place_of(const TraceRow& row, std::uint32_t user) {
  auto& [places, moved] = carriers_[row.site * carriers_per_site_ + row.carrier];
  places.resize(users_);
  std::size_t place = user;
  if (const auto known = moved.find(user); known != moved.end()) {
    place = known->second;
  } else if (place >= users_ || (places[place].user >= 0 && places[place].user != user)) {
    place = std::ranges::min_element(places, {}, &Occupant::last_slot) - places.begin();
    if (places[place].last_slot == row.slot) return std::nullopt;
    moved.erase(places[place].user);
    moved[user] = place;
  }
  places[place] = {user, row.slot};
  return static_cast<int>(place);
}

}  // namespace ranpool::rig
