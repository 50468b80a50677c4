#pragma once

#include <algorithm>
#include <array>

#include "protocol/context.h"

namespace ranpool::ru {

/// Finds a carrier that decodes nothing, which its site's sums would hide.
class FailingCarriers {
 public:
  /// Attempts in a row. A whole carrier's users fail some tens in a short fade.
  static constexpr int kFailures = 256;

  explicit FailingCarriers(protocol::Context& context) : context_(context) { publish(); }

  void on_outcome(CarrierId carrier, history::End end) {
    if (end != history::End::kAcked && end != history::End::kFailed) return;
    int& failures = failures_[carrier % context_.settings.carriers_per_site];
    const bool was_failing = failures == kFailures;
    failures = end == history::End::kAcked ? 0 : std::min(failures + 1, kFailures);
    if (was_failing != (failures == kFailures)) publish();
  }

 private:
  void publish() {
    context_.counters.set(node::Counter::failing_carriers, std::ranges::count(failures_, kFailures));
  }

  protocol::Context& context_;
  std::array<int, protocol::Settings::kMaxCarriersPerSite> failures_{};
};

}  // namespace ranpool::ru
