#pragma once

#include <utility>

#include "node/counters.h"

namespace ranpool::upper {

/// One site's share of one of the node's gauges.
class Share {
 public:
  Share(node::Counters& counters, node::Counter gauge) : counters_(counters), gauge_(gauge) {}

  std::int64_t get() const { return value_; }
  /// Returns whether it changed.
  bool set(std::int64_t value) {
    if (value == value_) return false;
    counters_.add(gauge_, value - std::exchange(value_, value));
    return true;
  }

 private:
  node::Counters& counters_;
  node::Counter gauge_;
  std::int64_t value_ = 0;
};

}  // namespace ranpool::upper
