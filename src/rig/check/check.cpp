#include "rig/check/check.h"

#include "rig/check/delivery_check.h"
#include "rig/check/downlink_check.h"
#include "rig/check/event_lines.h"
#include "rig/check/event_range.h"
#include "rig/check/failover_count.h"
#include "rig/check/parallel.h"
#include "rig/check/slot_count.h"
#include "rig/check/uplink_check.h"

namespace ranpool::rig {
namespace {

/// A block that was refused for a long time has many events. The first and last tell the story.
constexpr std::size_t kEventsShown = 16;

void offer(auto& check, const auto& event, NodeId node) {
  if constexpr (requires { check.on(event, node); }) check.on(event, node);
}

void check_carrier(const RunContext& run, CarrierId carrier, Findings& findings, SlotEncoder& encoder) {
  Ledger ledger(run, carrier, findings);
  UplinkCheck uplink(run, ledger, findings);
  DeliveryCheck delivery(run, ledger, findings);
  SlotCount slots(run, carrier, findings);
  DownlinkCheck downlink(run, carrier, findings, encoder);
  FailoverCount failovers(run, findings);
  run.history.for_each(carrier, [&](const auto& event, NodeId node) {
    offer(uplink, event, node);
    offer(delivery, event, node);
    offer(slots, event, node);
    offer(downlink, event, node);
    offer(failovers, event, node);
  });
  uplink.finish();
  delivery.finish();
  slots.finish();
  failovers.finish(downlink.finish());
}

/// The checks keep no events, so the few violations that are shown get theirs from a second reading.
void attach_events(const RunContext& run, Violation& violation, SlotEncoder& encoder) {
  std::vector<std::string>& lines = violation.events;
  const auto new_line = [&](NodeId node) {
    if (lines.size() == kEventsShown) lines.erase(lines.begin() + kEventsShown / 4);
    return EventLines(run.settings, node, 0, lines.emplace_back());
  };
  std::vector<history::Submit> submitted;
  NodeId submitter;
  run.history.for_each(violation.carrier, [&]<typename Event>(const Event& event, NodeId node) {
    if constexpr (std::is_same_v<Event, history::Forgot>) {
      if (violation.block && event.t >= 0) new_line(node).add(event);
    } else if constexpr (std::is_same_v<Event, history::Noted>) {
      if (violation.block && event.t > 0) new_line(node).add(event);
    } else if constexpr (kIsOneOf<Event, history::Ending, history::Gap, history::Rewind>) {
      if (violation.block && violation.block->user == event.user &&
          generation_of(violation.block->seq) == generation_of(event.seq)) {
        new_line(node).add(event);
      }
    } else if constexpr (requires { event.seq; }) {
      if (violation.block == BlockId{event.user, event.seq}) new_line(node).add(event);
    } else if constexpr (std::is_same_v<Event, history::Air>) {
      if (!violation.block && event.slot == violation.slot) new_line(node).add(event);
    } else if constexpr (std::is_same_v<Event, history::Submit>) {
      if (violation.block || event.slot != violation.slot) return;
      submitted.push_back(event);
      submitter = node;
    }
  });
  if (submitted.empty()) return;
  new_line(submitter).add_submission(violation.carrier, violation.slot,
                                     encoder.digest(violation.carrier, submitted));
}

}  // namespace

Findings check_carriers(const RunContext& run, int threads) {
  const std::vector<CarrierId> carriers = run.history.carriers_largest_first();
  std::vector<Findings> parts;
  std::vector<SlotEncoder> encoders;
  for (int thread = 0; thread < threads; ++thread) {
    parts.push_back(run.no_findings());
    encoders.emplace_back(run.phy);
  }
  parallel_for(carriers.size(), threads, [&](std::size_t item, int thread) {
    check_carrier(run, carriers[item], parts[thread], encoders[thread]);
  });
  Findings findings = std::move(parts.front());
  for (int thread = 1; thread < threads; ++thread) findings.merge(parts[thread]);

  std::vector<Violation*> shown;
  for (Violations& violations : findings.violations) {
    for (Violation& violation : violations.first()) shown.push_back(&violation);
  }
  parallel_for(shown.size(), threads,
               [&](std::size_t item, int thread) { attach_events(run, *shown[item], encoders[thread]); });
  return findings;
}

}  // namespace ranpool::rig
