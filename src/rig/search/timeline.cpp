#include "rig/search/timeline.h"

#include <algorithm>
#include <numeric>

#include "protocol/clock_check.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;
using protocol::ClockCheck;

/// Whether servers may be unable to copy blocks to each other while this lasts.
bool hinders_repair(const Event& event) {
  const auto any_server = [](const std::vector<NodeId>& nodes) {
    return std::ranges::any_of(nodes, is_server);
  };
  switch (event.action) {
    case Action::kPause:
      return is_server(event.node);
    case Action::kClock:  // servers follow their sites' clocks
      return is_server(event.node) || event.node.kind() == NodeKind::kSite;
    case Action::kPartition:
      return any_server(event.nodes) && (event.from.empty() || any_server(event.from));
    case Action::kCutMap:  // a server that has been added may be the only other
    case Action::kLagMap:
      return true;
    case Action::kImpair:
      return event.links != Event::Links::kFronthaul;
    default:
      return false;
  }
}

}  // namespace

Event make_event(Action action, NodeId node, Nanos start, Nanos length) {
  Event made;
  made.action = action;
  made.node = node;
  made.start = start;
  made.end = start + length;
  return made;
}

Event make_surge(const Scenario& scenario, double load, Nanos start, Nanos length) {
  Event surge = make_event(Action::kSurge, {}, start, length);
  surge.sites.resize(scenario.settings.sites);
  std::iota(surge.sites.begin(), surge.sites.end(), 0);
  surge.uplink_load = surge.downlink_load = load;
  return surge;
}

Nanos draw_moment(const Scenario& scenario, Dice& dice) {
  const std::vector<Event>& events = scenario.events;
  if (events.empty() || dice.chance(0.5)) return micros(dice.between(0, scenario.duration / 1000 - 1));
  const Event& other = events[dice.below(static_cast<int>(events.size()))];
  const Nanos edge = other.end == kNever || dice.chance(0.6) ? other.start : other.end;
  const Nanos offset = dice.span(micros(1), millis(4));
  return std::clamp<Nanos>(edge + (dice.chance(0.75) ? offset : -offset), 0, scenario.duration - micros(1));
}

Nanos over_at(const Event& event) {
  if (event.end == kNever) return kNever;
  if (event.action != Action::kClock) return event.end + event.jitter;
  return event.end + sim::standstill_after(event.offset) + ClockCheck::kPeriod;
}

Nanos repaired_after(const std::vector<Event>& events, Nanos from) {
  for (bool moved = true; moved;) {
    moved = false;
    for (const Event& other : events) {
      if (!hinders_repair(other) || over_at(other) <= from || other.start >= from + kRepairTime) continue;
      from = over_at(other);
      moved = true;
    }
  }
  return from + kRepairTime;
}

Nanos extra_repair_time(const Scenario& scenario) {
  constexpr double kLightPrbsASlot = 60;
  const double prbs = scenario.settings.carriers() * scenario.settings.prbs * scenario.traffic.uplink_load;
  return static_cast<Nanos>(std::max(0.0, prbs / kLightPrbsASlot - 1) * kRepairTime);
}

Nanos calm_from(const Scenario& scenario) {
  Nanos calm = scenario.duration;
  for (const Event& event : scenario.events) {
    if (event.end != kNever) calm = std::max(calm, over_at(event));
  }
  return calm;
}

}  // namespace ranpool::rig::search
