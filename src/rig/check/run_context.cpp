#include "rig/check/run_context.h"

#include <algorithm>
#include <set>

namespace ranpool::rig {
namespace {

using Action = Event::Action;

constexpr Nanos kMaxBins = 400;
constexpr Nanos kLongestToNotice = millis(50);

/// A holder counts until it has been silent for 15 times `pool.silence_us`, and an ACK is of use until its
/// attempt's deadline. With the defaults this is 10 ms.
Nanos time_to_notice(const Scenario& scenario) {
  constexpr Nanos kSlack = micros(3500);
  const protocol::Settings& settings = scenario.settings;
  Nanos time =
      15 * settings.silence + (settings.plan_lead_slots + 1) * kSlotTime + settings.deadline + kSlack;
  for (const Event& event : scenario.events) time += event.jitter;
  return time;
}

phy::Config phy_of(const Scenario& scenario, const RunFacts& facts) {
  phy::Config config = scenario.settings.phy;
  config.modelled = facts.phy_modelled;
  return config;
}

bool near(Nanos moment, Nanos from, Nanos to) { return moment <= to && from <= moment + kAftermath; }

/// From each last death to the first restart.
std::map<Nanos, Nanos> power_cuts_among(const std::vector<Kill>& kills, int servers) {
  std::map<Nanos, Nanos> ends;
  for (const Kill& last : kills) {
    std::set<NodeId> dead;
    Nanos end = kNever;
    for (const Kill& kill : kills) {
      if (kill.last_act > last.last_act || kill.restart <= last.last_act) continue;
      dead.insert(kill.node);
      end = std::min(end, kill.restart);
    }
    if (std::ssize(dead) == servers && end != kNever) ends[last.last_act] = end;
  }
  return ends;
}

}  // namespace

RunContext::RunContext(const Scenario& run_scenario, const RunFacts& run_facts,
                       const SortedHistory& run_history)
    : scenario(run_scenario),
      settings(run_scenario.settings),
      facts(run_facts),
      history(run_history),
      phy(phy_of(run_scenario, run_facts)),
      bin_width(((run_scenario.duration - 1) / (kMaxBins * FronthaulFacts::kInterval) + 1) *
                FronthaulFacts::kInterval),
      wanted_{WantedLoad(scenario, Direction::kUplink), WantedLoad(scenario, Direction::kDownlink)},
      excuses_(scenario, facts, history.notes(NodeId::the_switch())) {
  for (const ClockOffset& clock : facts.clocks) clock_doubt = std::max(clock_doubt, 2 * clock.doubt);
  time_to_notice_a_death = std::min(time_to_notice(scenario) + clock_doubt, kLongestToNotice);
  for (const Fault& fault : facts.faults) {
    if (stops(fault.action) && fault.node.kind() == NodeKind::kUpper)
      outages.emplace_back(fault).end = std::max(fault.start, std::min(fault.end, scenario.duration));
    if (!ends_a_life(fault.action) || fault.node.kind() != NodeKind::kServer) continue;
    const std::map<Life, Nanos>& last_acts = history.notes(fault.node).last_acts;
    const auto found = last_acts.find(fault.life);
    const bool acted = found != last_acts.end() && found->second != kLongAgo;
    const bool cut_short = std::ranges::any_of(facts.history_gaps, [&](const HistoryGap& gap) {
      return gap.node == fault.node && gap.life == fault.life;
    });
    kills.push_back({fault.node, fault.life, acted && !cut_short ? found->second : fault.start, fault.end});
  }
  for (const auto& [start, end] : power_cuts_among(kills, settings.servers)) {
    ++power_cuts;
    last_power_cut_end = end;
  }
  for (const Event& event : scenario.events) {
    if (event.action != Action::kSurge) continue;
    surges.emplace_back(event).end = std::min(event.end, scenario.duration);
  }
}

Findings RunContext::no_findings() const {
  Findings findings;
  findings.timeline.resize(bins() + 1);
  findings.sites.resize(settings.sites);
  findings.carriers.resize(settings.carriers());
  findings.surges.resize(surges.size());
  findings.lossy_in_surges.resize(surges.size());
  findings.bystanders.resize(surges.size());
  findings.outage_bystanders.resize(outages.size());
  findings.failovers.resize(kills.size());
  return findings;
}

// A process is listed under its first site.
std::vector<Nanos> RunContext::offsets_of(NodeId site) const {
  std::map<NodeId, std::vector<Nanos>> processes = {{NodeId::server(0), {0}}};
  for (const ClockOffset& clock : facts.clocks) {
    if (clock.node.kind() == NodeKind::kSite && clock.node <= site)
      processes[clock.node].push_back(clock.offset);
  }
  return processes.rbegin()->second;
}

Nanos RunContext::death_of(NodeId server, Nanos time) const {
  Nanos death = kNever;
  for (const Kill& kill : kills) {
    if (kill.node == server && time < kill.restart) death = std::min(death, kill.last_act);
  }
  return death;
}

Nanos RunContext::holds_until(NodeId server, Nanos time) const {
  Nanos until = death_of(server, time);
  for (const Fault& fault : facts.faults) {
    if (fault.action == Action::kDrain && fault.node == server && time < fault.end)
      until = std::min(until, fault.start);
  }
  return until;
}

Nanos RunContext::unrecorded_until(NodeId node, Nanos time) const {
  Nanos until = kLongAgo;
  for (const HistoryGap& gap : facts.history_gaps) {
    if (gap.node == node && gap.from <= time) until = std::max(until, gap.to);
  }
  return until;
}

const HistoryGap* RunContext::unrecorded_end(NodeId node) const {
  const auto end = std::ranges::find_if(facts.history_gaps, [&](const HistoryGap& gap) {
    if (gap.node != node) return false;
    const std::map<Life, Nanos>& lives = history.notes(node).last_acts;
    return lives.upper_bound(gap.life) == lives.end();
  });
  return end == facts.history_gaps.end() ? nullptr : &*end;
}

void RunContext::count_load(Findings& findings, Direction direction, CarrierId carrier, std::uint64_t prbs,
                            std::span<const WantedLoad::Retransmission> retransmissions) const {
  const auto index = static_cast<std::size_t>(direction);
  const int site = settings.site_of_carrier(carrier);
  const NodeId sender =
      direction == Direction::kUplink ? NodeId::site(site) : NodeId::upper(settings.upper_of_site(site));
  const WantedLoad::OfCarrier wanted =
      wanted_[index].of(carrier, retransmissions, history.notes(sender).new_draws);
  findings.load[index].merge({wanted.prbs, wanted.surged ? std::min(prbs, wanted.prbs) : prbs});
}

// Nothing is due to a site before it is first started, or after it has stopped for good.
std::pair<Slot, Slot> RunContext::slots_due_to(NodeId site) const {
  const NodeNotes& of_site = history.notes(site);
  const bool started_late =
      !of_site.forgot.empty() && std::ranges::none_of(facts.faults, [&](const Fault& f) {
        return f.node == site && ends_a_life(f.action) && f.start <= of_site.forgot.front();
      });
  Nanos last_act = kLongAgo;
  for (const auto& [life, act] : of_site.last_acts) last_act = std::max(last_act, act);
  return {started_late ? slot_at(of_site.forgot.front()) : 0, slot_at(std::min(scenario.duration, last_act))};
}

double RunContext::unasked_share() const {
  Slot due = 0;
  Slot unasked = 0;
  for (int site = 0; site < settings.sites; ++site) {
    const AskedSlots& asked = history.of_site(site).asked;
    const auto [from, to] = slots_due_to(NodeId::site(site));
    if (asked.is_modelled() || to <= from) continue;
    due += to - from;
    for (Slot slot = asked.first_missed(from, to); slot < to; slot = asked.first_missed(slot + 1, to))
      ++unasked;
  }
  return due == 0 ? 0 : static_cast<double>(unasked) / static_cast<double>(due);
}

std::vector<Slot> RunContext::unsubmitted_slots(CarrierId carrier, std::size_t submitted) const {
  const NodeId site = NodeId::site(settings.site_of_carrier(carrier));
  const auto [first, to] = slots_due_to(site);
  const AskedSlots& asked = history.of_site(site.index()).asked;
  const Slot from = asked.first_missed(first, to);
  std::vector<Slot> slots;
  if (from == to) return slots;
  if (!asked.is_modelled()) {
    // An outside application is taken to have had data as often as when it was asked.
    const double share = static_cast<double>(submitted) / static_cast<double>(asked.count());
    double due = 0;
    for (Slot slot = from; share > 0 && slot < to; slot = asked.first_missed(slot + 1, to)) {
      due += share;
      if (due < 1 || !settings.carries(carrier, Direction::kDownlink, slot)) continue;
      slots.push_back(slot);
      --due;
    }
    return slots;
  }
  wanted_[static_cast<std::size_t>(Direction::kDownlink)].for_each_slot_with_data(
      carrier, from, to, [&, to = to](Slot slot) {
        if (asked.first_missed(slot, to) == slot) slots.push_back(slot);
      });
  return slots;
}

std::size_t RunContext::bin_of(Slot slot) const {
  const Nanos time = std::max<Nanos>(slot_start(slot), 0);
  return time < scenario.duration ? time / bin_width : bins();
}

void RunContext::count(Findings& findings, CarrierId carrier, Slot slot, const Sums& sums) const {
  const Nanos time = std::max<Nanos>(slot_start(slot), 0);
  findings.timeline[bin_of(slot)].merge(sums);
  findings.sites[settings.site_of_carrier(carrier)].merge(sums);
  if (time < scenario.duration) findings.carriers[carrier].sums.merge(sums);
  for (std::size_t i = 0; i < outages.size(); ++i) {
    const Fault& outage = outages[i];
    if (outage.start <= time && time < outage.end &&
        settings.upper_of_site(settings.site_of_carrier(carrier)) != outage.node.index()) {
      findings.outage_bystanders[i].merge(sums);
    }
  }
  if (surges.empty()) return;
  for (std::size_t i = 0; i < surges.size(); ++i) {
    if (!surges[i].active_at(time)) continue;
    findings.surges[i].merge(sums);
    if (!std::ranges::binary_search(surges[i].sites, settings.site_of_carrier(carrier))) {
      findings.bystanders[i].merge(sums);
    }
  }
}

void RunContext::count_lossy(Findings& findings, Slot slot, std::size_t event) const {
  ++findings.lossy.by_event[event][bin_of(slot)];
  for (std::size_t i = 0; i < surges.size(); ++i) {
    if (surges[i].active_at(slot_start(slot))) ++findings.lossy_in_surges[i].by_event[event][bin_of(slot)];
  }
}

bool RunContext::link_troubled(Nanos from, Nanos to) const {
  const std::vector<std::uint64_t>& dropped = facts.fronthaul.dropped_by_interval;
  for (Nanos i = std::max<Nanos>(from, 0) / FronthaulFacts::kInterval;
       i <= to / FronthaulFacts::kInterval && i < std::ssize(dropped); ++i) {
    if (dropped[i] > 0) return true;
  }
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    const bool hurts = event.action == Action::kImpair || event.action == Action::kPartition ||
                       (stops(event.action) && event.node == NodeId::the_switch());
    return hurts && event.start <= to && from <= event.end + kAftermath;
  });
}

bool RunContext::is_rig_late(CarrierId carrier, const MissedAttempt& attempt) const {
  const int site = settings.site_of_carrier(carrier);
  return rig_explains_miss(timing_, history.notes(NodeId::site(site)).late,
                           history.switch_delays().of(site).either_way, attempt);
}

Cause RunContext::cause_of_miss(CarrierId carrier, Slot slot, NodeId server) const {
  const NodeId site = NodeId::site(settings.site_of_carrier(carrier));
  const Nanos from = slot_start(slot - settings.plan_lead_slots);
  const Nanos to = settings.deadline_of(slot);
  const auto during = [&](const Fault& fault) { return fault.start <= to && from <= fault.end + kAftermath; };
  const auto any_fault = [&](auto&& test) { return std::ranges::any_of(facts.faults, test); };

  if (any_fault([&](const Fault& f) { return stops(f.action) && f.node == site && during(f); })) {
    return Cause::kSiteDown;
  }
  if (any_fault([&](const Fault& f) {
        // Any server may have been the partner.
        const bool involved = f.node == site || f.node.kind() == NodeKind::kServer || !server;
        return f.action == Action::kClock && involved && during(f);
      })) {
    return Cause::kClock;
  }
  if (link_troubled(from, to)) return Cause::kLink;
  if (any_fault([&](const Fault& f) {
        return f.action != Action::kClock && f.node.kind() == NodeKind::kServer &&
               (near(f.start, from, to) || near(f.end, from, to));
      })) {
    return Cause::kServerDown;
  }
  if (!server) return Cause::kNoGrant;
  return history.notes(server).late_during(from, to) ? Cause::kServerStall : Cause::kPool;
}

BlankCause RunContext::cause_of_blank(CarrierId carrier, Slot slot) const {
  const NodeId site = NodeId::site(settings.site_of_carrier(carrier));
  const std::set<NodeId>& uppers = history.of_site(site.index()).uppers;
  const Nanos from = slot_start(slot - settings.downlink_lead_slots);
  const Nanos to = slot_start(slot);
  const auto late = [&](NodeId node) { return history.notes(node).late_during(from, to); };
  const auto struck = [&](auto&& is_hit) {
    return std::ranges::any_of(facts.faults, [&](const Fault& fault) {
      return is_hit(fault.node) && fault.start <= slot_end(slot) && from <= fault.end + kAftermath;
    });
  };

  if (struck(
          [&](NodeId node) { return node == site || uppers.contains(node) || node == NodeId::the_switch(); }))
    return BlankCause::kOutage;
  const auto held_up = [&](NodeId upper) {
    return rig_explains_blank(timing_, downlink_windows_, history.notes(upper).late,
                              history.switch_delays().of(site.index()).towards_it, slot);
  };
  // A site dates what comes by its arrival, so it loses only a slot that is over before it looks.
  if (std::ranges::any_of(uppers, held_up) || history.notes(site).late_during(slot_end(slot), slot_end(slot)))
    return BlankCause::kRig;
  if (link_troubled(from, to)) return BlankCause::kLink;
  bool stalled = struck([](NodeId node) { return node.kind() == NodeKind::kServer; });
  for (int server = 0; server < settings.servers && !stalled; ++server)
    stalled = late(NodeId::server(server));
  return stalled ? BlankCause::kServerStall : BlankCause::kServerLate;
}

Excuse RunContext::excuse_of_miss(CarrierId carrier, Slot slot) const {
  return excuses_.of(NodeId::site(settings.site_of_carrier(carrier)), slot);
}

}  // namespace ranpool::rig
