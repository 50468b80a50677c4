#pragma once

#include <string>
#include <vector>

#include "node/carrier_counters.h"
#include "node/counters.h"

namespace ranpool::ops {

struct WatchedCarrier {
  const node::CarrierCounters* counters = nullptr;
  std::string site;
  std::string cell;
  std::array<double, 2> prbs_a_second = {};  ///< that it has, by Direction
};

/// A node as metrics and logs see it. They only read its counters, from threads of their own, so neither a
/// slow scraper nor a blocked log can hold up a slot.
struct Watched {
  NodeId id;
  const node::Counters* counters = nullptr;
  std::string site = {};  ///< its name in the inventory, if any
  std::vector<WatchedCarrier> carriers = {};
};

}  // namespace ranpool::ops
