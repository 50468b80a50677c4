#pragma once

#include "base/slot_ring.h"
#include "protocol/aired_messages.h"
#include "protocol/context.h"

namespace ranpool::ru {

/// Counts the downlink slots that the upper node is not known to have handed in. One that is dead or stalled
/// cannot count them, and nobody knows which of them would have had data.
class MissingSubmissions {
 public:
  explicit MissingSubmissions(protocol::Context& context) : context_(context) {}

  void on_submitted(Slot slot);
  void on_question(const protocol::AskAired& ask);
  /// For each slot that passes the gate.
  void on_gate(Slot slot);

 private:
  /// A slot is judged once no later question can tell of it.
  static constexpr Slot kWait = protocol::Aired::kSlots;

  protocol::Context& context_;
  SlotRing<std::optional<Slot>> submitted_{4 * kWait};
  Slot next_ = slot_at(kLongAgo);
  Slot listens_since_ = 0;
};

}  // namespace ranpool::ru
