#pragma once

#include <algorithm>
#include <utility>

#include "node/counters.h"

namespace ranpool::node {

/// The counters of one part of a server. It counts in its own cache lines, and adds them to the server's
/// now and then.
class PartCounters {
 public:
  explicit PartCounters(Counters& total) : total_(total) {
    for (std::size_t index = 0; index < folded_.size(); ++index) {
      const auto counter = static_cast<Counter>(index);
      if (!is_sum(counter)) own_.set(counter, folded_[index] = total.get(counter));
    }
  }

  Counters& own() { return own_; }
  void fold() {
    for (std::size_t index = 0; index < folded_.size(); ++index) fold(static_cast<Counter>(index));
  }
  void fold(Counter counter) {
    const std::int64_t value = own_.get(counter);
    const std::int64_t folded = std::exchange(folded_[static_cast<std::size_t>(counter)], value);
    if (value == folded) return;
    if (counter == Counter::mismatched_datagrams) total_.set_last_mismatch(own_.last_mismatch());
    is_sum(counter) ? total_.add_shared(counter, value - folded) : total_.set(counter, value);
  }

 private:
  /// The other gauges describe the whole server, and the latest value stands.
  static bool is_sum(Counter counter) {
    return !kCounterInfo[static_cast<std::size_t>(counter)].is_gauge() ||
           std::ranges::count(Counters::kOfOneLife, counter) > 0;
  }

  Counters& total_;
  Counters own_;
  std::array<std::int64_t, kCounterInfo.size()> folded_{};
};

}  // namespace ranpool::node
