#pragma once

#include <atomic>
#include <optional>

#include "live/clock.h"

namespace ranpool::live {

/// Keeps a node out of a fast slew of its host's clocks, if it does not run at its host's time anyway. A time
/// daemon may slew by 8%, which no rounds of pings can keep up with, and that moves the monotonic clock too.
/// The node is shown the whole slew as one step, once it is over. But the slewed rate may be the true one,
/// or that of all hosts. The node goes with it once that shows.
class SlewWatch {
 public:
  bool is_due(Nanos time) const { return time >= looked_ + kSlotTime; }
  /// `host_lead` is how far the host's clock is ahead of the node's, and `time` the timebase's. Returns the
  /// step that the node's clock must take.
  Nanos look(const Timebase& timebase, Nanos time, Nanos host_lead);
  /// Of the host's lead, what the node is not to see yet. Any thread may ask.
  Nanos hidden() const { return hidden_.load(std::memory_order_relaxed); }

 private:
  bool is_raw_clock_wrong(Nanos host_lead) const;

  Nanos looked_ = kLongAgo;
  Nanos last_slewed_ = kLongAgo;
  std::optional<Lead> raw_;      ///< at the last look
  Nanos lead_before_ = 0;        ///< the host's, when this slew began
  bool goes_with_host_ = false;  ///< until this slew is over
  std::atomic<Nanos> hidden_ = 0;
};

}  // namespace ranpool::live
