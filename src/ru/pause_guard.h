#pragma once

#include "protocol/clock_check.h"

namespace ranpool::ru {

/// For Settings::may_pause. After such a pause nothing in the machine shows it, so a site asks outside.
class PauseGuard {
 public:
  PauseGuard(protocol::Context& context, const protocol::ClockCheck& clock)
      : context_(context),
        clock_(clock),
        servers_(protocol::Placement(context.settings).pair(context.self.index())),
        outbox_(context, servers_.owner),
        slots_to_answer_(1 + slot_at(2 * context.settings.fibre_of(context.self.index()) + kToAnswer)) {}

  void on_downlink_from(NodeId server) {
    if (server != servers_.owner) servers_ = {server, servers_.owner};
  }
  /// After each slot's gate.
  void ask() {
    for (const NodeId server : {servers_.owner, servers_.standby}) {
      outbox_.readdress(server);
      outbox_.add(protocol::Ping{context_.now});
    }
    outbox_.flush();
  }
  bool allows(Slot slot) const {
    return clock_.confirmed_at() >= slot_start(slot - slots_to_answer_) + context_.timing.gate;
  }

 private:
  static constexpr Nanos kToAnswer = micros(300);

  protocol::Context& context_;
  const protocol::ClockCheck& clock_;
  protocol::Pair servers_;  ///< the last two that sent it downlink
  protocol::Outbox outbox_;
  Slot slots_to_answer_;
};

}  // namespace ranpool::ru
