#pragma once

#include <array>
#include <vector>

#include "history/stream_recorder.h"
#include "node/envelope.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// Records which uplink slots the scenario's events took a packet from. Loss excuses no other late slot.
class LossLog {
 public:
  static bool is_needed(const Scenario& scenario);

  /// The arguments outlive it, and the switch's life has begun.
  LossLog(const Scenario& scenario, history::StreamRecorder& history);

  /// Of a datagram that was lost, corrupted or misrouted. Any bytes are safe.
  void note(const node::Envelope& envelope, Bytes messages);

 private:
  void note(int site, Slot slot);

  const protocol::Settings* settings_;
  history::StreamRecorder* history_;
  std::vector<std::array<Slot, 16>> recent_;  ///< by site, so that heavy loss does not flood the history
};

}  // namespace ranpool::rig
