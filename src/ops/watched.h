#pragma once

#include <string>

#include "node/counters.h"

namespace ranpool::ops {

/// A node as metrics and logs see it. They only read its counters, from threads of their own, so neither a
/// slow scraper nor a blocked log can hold up a slot.
struct Watched {
  NodeId id;
  const node::Counters* counters = nullptr;
  std::string site = {};  ///< its name in the inventory, if any
};

}  // namespace ranpool::ops
