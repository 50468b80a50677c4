#pragma once

#include "rig/scenario/scenario.h"
#include "rig/search/dice.h"

/// When things happen in a schedule, for those who draw it and for its verdict.
namespace ranpool::rig::search {

/// How long a pool needs in peace after a server's crash, before the next is a single crash again.
inline constexpr Nanos kRepairTime = millis(30);
/// After a schedule's last fault the pool has this long to recover, and then this long to serve every site.
inline constexpr Nanos kRecovery = millis(60);
inline constexpr Nanos kProbe = millis(40);

Event make_event(Event::Action action, NodeId node, Nanos start, Nanos length);
/// Of every site, with the same load both ways.
Event make_surge(const Scenario& scenario, double load, Nanos start, Nanos length);

inline int failure_domains(const protocol::Settings& s) {
  return s.domains > 0 ? std::min(s.domains, s.servers) : s.servers;
}

/// Nobody stands for the busiest server.
inline bool is_server(NodeId node) { return !node || node.kind() == NodeKind::kServer; }
inline bool is_server_crash(const Event& event) { return ends_a_life(event.action) && is_server(event.node); }
inline bool is_site_reboot(const Event& event) {
  return event.action == Event::Action::kReboot && event.node && event.node.kind() == NodeKind::kSite;
}

/// For the next fault. Half begin close to another's start or end, where recovery is under way.
Nanos draw_moment(const Scenario& scenario, Dice& dice);

/// When an event's effects are over; kNever for a server that stays dead.
Nanos over_at(const Event& event);
/// The first moment by which there has been time for repair since `from`.
Nanos repaired_after(const std::vector<Event>& events, Nanos from);
/// Repair is paced, so the backlog of a heavy load needs this much more than kRepairTime.
Nanos extra_repair_time(const Scenario& scenario);
/// The end of the traffic and of every event that ends.
Nanos calm_from(const Scenario& scenario);

}  // namespace ranpool::rig::search
