#include "rig/network/loss_log.h"

#include <algorithm>
#include <utility>

#include "fronthaul/ecpri.h"
#include "history/format.h"
#include "protocol/messages.h"
#include "rig/network/network.h"

namespace ranpool::rig {

bool LossLog::is_needed(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const Event& event) { return lost_share(event) > 0; });
}

LossLog::LossLog(const Scenario& scenario, history::StreamRecorder& history)
    : settings_(&scenario.settings), history_(&history), recent_(scenario.settings.sites) {
  for (auto& slots : recent_) slots.fill(slot_at(kLongAgo));
  for (const Event& event : scenario.events) {
    if (lost_share(event) > 0) history.record(history::PlaysLoss{event.start});
  }
}

void LossLog::note(const node::Envelope& envelope, Bytes messages) {
  using protocol::for_each_entry;
  const NodeId site = envelope.from.kind() == NodeKind::kSite ? envelope.from : envelope.to;
  const auto of_attempt = [&](const auto& entry) { note(entry.attempt.site, entry.attempt.slot); };
  fronthaul::for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
    switch (type) {
      case protocol::PlanHeader::kType:
        return for_each_entry<protocol::PlanHeader>(payload,
                                                    [&](const auto& plan) { note(site.index(), plan.slot); });
      case protocol::SlotContext::kType:  // of grants, refusals and samples, unless it is the downlink's
        return for_each_entry<protocol::SlotContext>(payload, [&](const auto& context) {
          if (context.submitter == 0) note(site.index(), context.slot);
        });
      case protocol::Verdict::kType:
        return for_each_entry<protocol::Verdict>(payload, of_attempt);
      case protocol::Offer::kType:
        return for_each_entry<protocol::Offer>(payload, of_attempt);
      case protocol::Copy::kType:
        return for_each_entry<protocol::Copy>(payload, [&](const auto& copy, Bytes /*block*/) {
          note(settings_->site_of_user(copy.block.user), copy.attempt.slot);
          return true;
        });
      default:
        return true;
    }
  });
}

void LossLog::note(int site, Slot slot) {
  if (site < 0 || site >= std::ssize(recent_)) return;
  auto& slots = recent_[site];
  if (std::exchange(slots[static_cast<std::size_t>(slot) % slots.size()], slot) != slot)
    history_->record(history::LostPacket{static_cast<std::uint16_t>(site), slot});
}

}  // namespace ranpool::rig
