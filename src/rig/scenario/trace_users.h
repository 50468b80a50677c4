#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "rig/scenario/trace_row.h"

namespace ranpool::rig {

/// Gives a trace's users, which may be RNTIs, places on their carriers. A number that is a free place keeps
/// it. Any other takes the place that has been idle longest, since RNTIs come and go.
class TraceUsers {
 public:
  explicit TraceUsers(const protocol::Settings& settings)
      : carriers_per_site_(settings.carriers_per_site),
        users_(settings.users_per_carrier),
        carriers_(settings.carriers()) {}

  /// Nothing if every place is taken in the row's slot.
  std::optional<int> place_of(const TraceRow& row, std::uint32_t user);

 private:
  struct Occupant {
    std::int64_t user = -1;
    std::int64_t last_slot = -1;
  };
  struct Carrier {
    std::vector<Occupant> places;
    std::unordered_map<std::int64_t, std::size_t> moved;  ///< users that are not at their own number
  };

  int carriers_per_site_;
  std::size_t users_;
  std::vector<Carrier> carriers_;
};

}  // namespace ranpool::rig
