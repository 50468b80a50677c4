#include "rig/search/harm.h"

#include <algorithm>

#include "rig/search/timeline.h"
#include "rig/sim/simulator.h"

#include "protocol/spread.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;
using membership::PoolMap;

/// For news of the map to spread, for repair, and for the upper node to learn and save that both are done.
constexpr Nanos kPeace = millis(40);

bool is_out(const PoolMap& pool_map, NodeId node) { return pool_map.state(node) == membership::State::kOut; }

bool empties_a_server(const Fault& fault) {
  return fault.node.kind() == NodeKind::kServer &&
         (ends_a_life(fault.action) || fault.action == Action::kDrain);
}

/// The operator stops servers too, and keeps them from starting.
std::vector<Event> as_they_happened(const Played& played) {
  std::vector<Event> events = played.scenario.events;
  if (std::ranges::count(events, Action::kPool, &Event::action) == 0) return events;
  std::erase_if(events, is_server_crash);
  for (const Fault& fault : played.faults) {
    if (empties_a_server(fault))
      events.push_back(make_event(fault.action, fault.node, fault.start, fault.end - fault.start));
  }
  for (const auto& [node, term] : played.maps.front().second.members().terms) {
    if (is_server(node)) events.push_back(make_event(Action::kDrain, node, 0, 0));
  }
  return events;
}

Nanos first_site_removal(const Played& played) {
  for (const auto& [written, pool_map] : played.maps) {
    for (const auto& [node, term] : pool_map.members().terms) {
      if (node.kind() == NodeKind::kSite && term.is_out && term.since > 0) return written;
    }
  }
  return kNever;
}

/// The end of the last stretch of peace before `limit`. A server that stays dead or out disturbs it only
/// once.
std::optional<Nanos> last_peace(const Played& played, Nanos limit) {
  std::vector<std::pair<Nanos, Nanos>> troubles = {{limit, limit}};
  for (const Event& event : played.scenario.events)
    troubles.emplace_back(event.start, event.end == kNever ? event.start : over_at(event));
  for (const auto& [written, pool_map] : played.maps) troubles.emplace_back(written, written);
  std::ranges::sort(troubles);
  std::optional<Nanos> last;
  Nanos quiet_from = -sim::Simulator::kWarmUp;
  for (const auto& [start, end] : troubles) {
    if (start <= limit && start - quiet_from >= kPeace + extra_repair_time(played.scenario)) last = start;
    quiet_from = std::max(quiet_from, end);
  }
  return last;
}

/// From then on, a server that is added is in no view that a site had before it lost its users.
Nanos adding_is_harmless_from(const Played& played) {
  Nanos from = kLongAgo;
  for (const Event& event : played.scenario.events) {
    // A site's blow may wait a slot, and a new upper node cannot know what the last one gave.
    if (is_site_reboot(event)) from = std::max(from, event.start + kSlotTime);
    if (ends_a_life(event.action) && event.node && event.node.kind() == NodeKind::kUpper)
      from = std::max(from, event.end);
  }
  for (const auto& [written, pool_map] : played.maps) {
    for (const auto& [node, term] : pool_map.members().terms) {
      if (!is_server(node) && term.is_out && term.since == pool_map.version()) from = std::max(from, written);
    }
  }
  return from;
}

/// Whether the upper node may have given a view with a server that was added then before it heard that
/// server, or may have forgotten that it did.
bool may_go_unheard(const Played& played, Nanos added) {
  return std::ranges::any_of(played.scenario.events, [&](const Event& event) {
    constexpr std::array kHarmless = {Action::kPool, Action::kCutMap, Action::kLagMap, Action::kSurge,
                                      Action::kFade};
    if (std::ranges::count(kHarmless, event.action) > 0 || is_server_crash(event) || is_site_reboot(event))
      return false;
    return over_at(event) >= added && (ends_a_life(event.action) || event.start <= added + kPeace);
  });
}

}  // namespace

bool crashes_overlap(const Played& played) {
  const Scenario& scenario = played.scenario;
  const std::vector<Event> events = as_they_happened(played);
  const auto absent = std::ranges::count_if(
      events, [](const Event& event) { return event.end == kNever || event.action == Action::kDrain; });
  const bool needs_the_victim = failure_domains(scenario.settings) - absent <= 2;
  for (const Event& first : events) {
    if (!is_server_crash(first)) continue;
    const Nanos repaired =
        repaired_after(events, needs_the_victim && first.end != kNever ? first.end : first.start) +
        extra_repair_time(scenario);
    const auto too_soon = [&](const Event& second) {
      return &second != &first && is_server_crash(second) && first.start <= second.start &&
             second.start < repaired;
    };
    if (std::ranges::any_of(events, too_soon)) return true;
  }
  return false;
}

bool disks_keep_every_ack(const Played& played) {
  return played.scenario.settings.acks_after_disk() &&
         std::ranges::none_of(played.scenario.events, [](const Event& event) {
           return (event.force && event.change == Event::Change::kRemove) ||
                  (is_server_crash(event) && (event.state == Event::State::kOld || event.end == kNever));
         });
}

bool is_sure_of_its_copies(const Played& played) {
  Nanos first_death = std::min(first_site_removal(played), played.scenario.duration);
  for (const Event& event : played.scenario.events) {
    if (is_site_reboot(event)) first_death = std::min(first_death, event.start);
  }
  const std::optional<Nanos> peace = last_peace(played, first_death);
  if (!peace) return false;
  const PoolMap& then =
      std::prev(std::ranges::lower_bound(played.maps, *peace, {}, &sim::MapHistory::value_type::first))
          ->second;
  protocol::Spread harmed(played.scenario.settings);
  for (const Fault& fault : played.faults) {
    if (empties_a_server(fault) && fault.end >= *peace && !(fault.start < *peace && is_out(then, fault.node)))
      harmed.add(fault.node);
  }
  // Nobody can tell the first boot of a server that was added unheard from a later one, so it is as a
  // restart.
  const Nanos harmless_from = adding_is_harmless_from(played);
  for (const auto& [written, pool_map] : played.maps) {
    if (written < *peace || written > harmless_from || !may_go_unheard(played, written)) continue;
    for (const auto& [node, term] : pool_map.members().terms) {
      if (is_server(node) && !term.is_out && is_out(then, node)) harmed.add(node);
    }
  }
  return !harmed.has_two_domains();
}

std::vector<ReturnedSpool> returned_spools(const Played& played) {
  std::vector<ReturnedSpool> spools;
  for (std::size_t index = 1; index < played.maps.size(); ++index) {
    const auto& [written, pool_map] = played.maps[index];
    for (const auto& [node, term] : pool_map.members().terms) {
      if (!is_server(node) || !term.is_out ||
          played.maps[index - 1].second.state(node) >= membership::State::kDrained)
        continue;
      const auto later = std::span(played.maps).subspan(index);
      const auto added =
          std::ranges::find_if(later, [id = node](const auto& map) { return !is_out(map.second, id); });
      if (added != later.end()) spools.push_back({node, written, added->first});
    }
  }
  const auto finds_old_state = [](const Event& event) {
    return is_server_crash(event) && event.node && event.state == Event::State::kOld;
  };
  for (const Event& first : played.scenario.events) {
    for (const Event& second : played.scenario.events) {
      if (finds_old_state(first) && finds_old_state(second) && first.node == second.node &&
          first.end <= second.start && second.start - second.age <= first.end)
        spools.push_back({first.node, first.start, second.start});
    }
  }
  return spools;
}

bool has_removed_a_site(const Played& played) { return first_site_removal(played) != kNever; }

}  // namespace ranpool::rig::search
