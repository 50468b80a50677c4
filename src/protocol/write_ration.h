#pragma once

#include <algorithm>

#include "protocol/settings.h"

namespace ranpool::protocol {

/// Bounds how often one site's word makes its upper node write to the map's store, which all nodes need. No
/// run of ordinary faults uses up the burst.
class WriteRation {
 public:
  static constexpr int kBurst = 32;
  /// In wall time, as the store's work is.
  static constexpr Nanos kInterval = millis(5000);

  /// Whether one more is allowed. `steady_now` is as Context::steady gives it.
  bool take(const Settings& settings, Nanos steady_now) {
    const auto interval = static_cast<Nanos>(kInterval / settings.time_scale);
    if (repaid_at_ > steady_now + (kBurst - 1) * interval) return false;
    repaid_at_ = std::max(repaid_at_, steady_now) + interval;
    return true;
  }

 private:
  Nanos repaid_at_ = kLongAgo;
};

}  // namespace ranpool::protocol
