#include "rig/search/verdict.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "protocol/clock_check.h"
#include "protocol/invariant.h"
#include "rig/search/harm.h"
#include "rig/search/timeline.h"
#include "rig/sim/simulator.h"
#include "rig/witness/verdict.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;
using Json = Report::Json;
using Kind = Failure::Kind;
using node::Counter;

/// Promise 5 covers load, fading and the death of one failure domain. In runs this short one late slot breaks
/// it, so a death counts only in a pool that is made to bear it, and that has a surge to judge.
bool must_be_on_time(const Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  const auto death = std::ranges::find_if(scenario.events, is_server_crash);
  const bool bears_a_death = failure_domains(settings) > 2 &&
                             settings.silence == protocol::Settings{}.silence &&
                             std::ranges::count(scenario.events, Action::kSurge, &Event::action) > 0;
  const auto is_covered = [&](const Event& event) {
    if (event.action == Action::kSurge || event.action == Action::kFade) return true;
    if (!bears_a_death || !is_server_crash(event)) return false;
    return &event == &*death || (event.start == death->start && event.node && death->node &&
                                 !settings.apart(event.node, death->node));
  };
  return !scenario.simulation.core_stalls && std::ranges::all_of(scenario.events, is_covered);
}

/// A surge of half the load or more both ways, long after all else: each of its sites must be served in it.
const Event* probe_of(const Scenario& scenario) {
  if (scenario.events.size() < 2) return nullptr;
  const Event& last = scenario.events.back();
  const auto is_long_over = [&](const Event& event) {
    return (is_server_crash(event) && event.end > last.end ? event.start : over_at(event)) + kRecovery <=
           last.start;
  };
  const bool is_probe =
      last.uplink_load >= 0.5 && last.downlink_load >= 0.5 && last.end - last.start >= kProbe;
  return is_probe && std::all_of(scenario.events.begin(), scenario.events.end() - 1, is_long_over) ? &last
                                                                                                   : nullptr;
}

/// Plays up to the end of the probe, if there is one, and says what some site did not get in it.
std::string play_probe(sim::Simulator& simulator) {
  const Event* probe = probe_of(simulator.scenario());
  if (probe == nullptr) return {};
  const auto counts = [&](Nanos at) {
    simulator.run_until(at);
    std::vector<std::pair<std::int64_t, std::int64_t>> all;
    for (const int site : probe->sites) {
      all.emplace_back(simulator.counter(NodeId::site(site), Counter::acked),
                       simulator.counter(NodeId::site(site), Counter::slots_aired));
    }
    return all;
  };
  // Traffic goes by the pool's time, which is behind for a while if it was taken from hosts that were.
  simulator.run_until(probe->start);
  Nanos behind = kNever;
  for (const int site : probe->sites)
    behind = std::min(behind, -simulator.counter(NodeId::site(site), Counter::clock_correction_ns));
  behind = std::clamp<Nanos>(behind, 0, protocol::ClockCheck::kPatience);
  const auto before = counts(probe->start + behind);
  const auto after = counts(probe->end + behind);
  const membership::PoolMap pool_map = simulator.map_history().back().second;
  for (std::size_t i = 0; i < before.size(); ++i) {
    if (pool_map.state(NodeId::site(probe->sites[i])) != membership::State::kIn) continue;
    if (after[i].first == before[i].first) return "left a site without uplink";
    if (after[i].second == before[i].second) return "left a site without downlink";
  }
  return {};
}

std::string first_of(const Json& violations) { return violations.at("first").at(0).at("what"); }

/// Empty if nothing broke but what no pool could help, and what comes of a user that is stuck.
std::string breach(const Played& played, const RunFacts& facts, const Json& json) {
  const std::uint64_t beyond_help =
      crashes_overlap(played) && !disks_keep_every_ack(played)
          ? json.at("loss").at("named_with_every_copy_gone").get<std::uint64_t>()
          : 0;
  const std::uint64_t waiting = json.at("stuck_users").at("acked_blocks_waiting");
  std::vector<std::string> broken;
  for (const auto& [name, violations] : json.at("violations").items()) {
    if (violations.at("count") <= (name == "two_copies" ? beyond_help + waiting : 0)) continue;
    broken.push_back(fmt::format("{} ({})", name, first_of(violations)));
  }
  if (!broken.empty()) return fmt::format("broke {}", fmt::join(broken, " and "));
  // The checker takes the upper node's word that a site was removed.
  if (json.at("users").at("given_up") > 0 && !has_removed_a_site(played))
    return "gave up a site that had not gone";
  const bool alarmed = facts.counter(Counter::runs_in_doubt) + facts.counter(Counter::lost_blocks) > 0;
  return alarmed && is_sure_of_its_copies(played)
             ? "named a false gap, with one failure domain harmed at most"
             : "";
}

std::string lateness(const Scenario& scenario, const Report& report, Coverage& coverage) {
  if (!must_be_on_time(scenario)) return {};
  coverage.surges_judged += report.json.at("surges").size();
  if (report.on_time) return {};
  const bool only_in_a_surge = report.json.at("uplink").at("on_time_share") >= kOnTimeShare;
  return fmt::format("broke on_time{}{}", only_in_a_surge ? " in a surge" : "",
                     std::ranges::any_of(scenario.events, is_server_crash) ? ", with a crash" : "");
}

void add(Coverage& coverage, const RunFacts& facts, const Json& json) {
  const auto drains = facts.counters.find("drains_completed");
  coverage.merge(
      {.server_crashes = json.at("failovers").size(),
       .reboots =
           static_cast<std::uint64_t>(std::ranges::count(facts.faults, Action::kReboot, &Fault::action)),
       .power_cuts = json.at("power_cuts").at("count"),
       .drains = drains == facts.counters.end() ? 0 : static_cast<std::uint64_t>(drains->second),
       .blocks_delivered = json.at("uplink").at("delivered"),
       .blocks_hedged = static_cast<std::uint64_t>(facts.counter(Counter::hedged_blocks)),
       .blocks_restored = static_cast<std::uint64_t>(facts.counter(Counter::spool_restored_blocks)),
       .blocks_in_doubt = json.at("uplink").at("in_doubt"),
       .blocks_named_lost = json.at("uplink").at("lost"),
       .sites_moved = static_cast<std::uint64_t>(facts.counter(Counter::sites_moved_in)),
       .sites_taken_over = static_cast<std::uint64_t>(facts.counter(Counter::sites_taken_over))});
}

/// A history that the checker refuses is this schedule's failure, and no bad input of the user's.
Report check(const sim::Simulator& simulator, const RunFacts& facts) {
  try {
    return check_run(simulator.scenario(), facts, simulator.streams(), 1);
  } catch (const InputError& error) {
    throw std::runtime_error(error.what());
  }
}

/// Whether a crash finds the servers still busy with copying what an earlier one has left with one holder.
/// Repair is paced, because the site has a third copy. One that is stuck does not count.
bool outruns_repair(const Scenario& scenario) {
  std::vector<Nanos> crashes;
  for (const Event& event : scenario.events) {
    if (is_server_crash(event)) crashes.push_back(event.start);
  }
  std::ranges::sort(crashes);
  sim::Simulator simulator(scenario);
  const auto single_copies = [&](Nanos at) {
    simulator.run_until(at);
    std::int64_t blocks = 0;
    for (int server = 0; server < scenario.settings.servers; ++server)
      blocks += simulator.counter(NodeId::server(server), Counter::single_copy_blocks);
    return blocks;
  };
  constexpr Nanos kStep = millis(2);
  for (std::size_t next = 1; next < crashes.size(); ++next) {
    if (crashes[next] < crashes[next - 1] + kRepairTime) continue;
    const Nanos last = crashes[next] - 1;
    const std::array left = {single_copies(last - 2 * kStep), single_copies(last - kStep),
                             single_copies(last)};
    if (left[0] > left[1] && left[1] > left[2] && left[2] > 0) return true;
  }
  return false;
}

std::optional<Failure> play(const Scenario& scenario, Coverage& coverage) {
  sim::Simulator simulator(scenario);
  const std::string unserved = play_probe(simulator);
  RunFacts facts = simulator.finish();
  const sim::MapHistory maps = simulator.map_history();
  const Played played{scenario, facts.faults, maps};
  facts.returned_spools = returned_spools(played);
  const Report report = check(simulator, facts);
  const std::string broke = breach(played, facts, report.json);
  if (!broke.empty() && scenario.settings.planted_bug == protocol::PlantedBug::kNoThirdCopy &&
      outruns_repair(scenario)) {
    Scenario real = scenario;
    real.settings.planted_bug = protocol::PlantedBug::kNone;
    return play(real, coverage);
  }
  add(coverage, facts, report.json);
  const auto failure = [&](Kind kind, const std::string& headline) {
    return Failure{kind, headline, report.summary(), scenario};
  };

  coverage.map_changes += maps.size() - 1;
  if (!broke.empty()) return failure(Kind::kUnsafe, broke);
  if (report.stuck_users > 0)
    return failure(Kind::kStuck,
                   fmt::format("left a user stuck ({})", first_of(report.json.at("stuck_users"))));
  if (!unserved.empty()) return failure(Kind::kStuck, unserved);
  if (!facts.drained) return failure(Kind::kStuck, "did not drain");
  if (const std::string late = lateness(scenario, report, coverage); !late.empty())
    return failure(Kind::kLate, late);
  return std::nullopt;
}

std::optional<Failure> play_to_witness(const Scenario& scenario, Coverage& coverage) {
  const witness::Verdict verdict = witness::play(scenario);
  const auto events = [&](Action action) {
    return static_cast<std::uint64_t>(std::ranges::count(scenario.events, action, &Event::action));
  };
  coverage.merge({.reboots = events(Action::kReboot),
                  .map_changes = verdict.map_changes,
                  .blocks_delivered = verdict.blocks,
                  .blocks_in_doubt = verdict.in_doubt,
                  .restores = events(Action::kRestore),
                  .replacements = events(Action::kReplace),
                  .adoptions = verdict.adoptions,
                  .blocks_late = verdict.late,
                  .blocks_repeated = verdict.repeated,
                  .blocks_paged_for = verdict.lost - verdict.unseen,
                  .blocks_unseen = verdict.unseen,
                  .sites_moved = verdict.sites_moved,
                  .sites_taken_over = verdict.sites_taken_over});
  if (!verdict.breach) return std::nullopt;
  return Failure{verdict.is_stuck ? Kind::kStuck : Kind::kUnsafe, verdict.breach->what,
                 fmt::format("{}: {}\n{}", verdict.breach->what, verdict.breach->where, verdict.log),
                 scenario};
}

}  // namespace

void Coverage::merge(const Coverage& other) {
  using C = Coverage;
  for (const auto field :
       {&C::schedules,         &C::events,           &C::server_crashes,   &C::reboots,
        &C::power_cuts,        &C::drains,           &C::map_changes,      &C::surges_judged,
        &C::blocks_delivered,  &C::blocks_hedged,    &C::blocks_restored,  &C::blocks_in_doubt,
        &C::blocks_named_lost, &C::restores,         &C::replacements,     &C::adoptions,
        &C::blocks_late,       &C::blocks_repeated,  &C::blocks_paged_for, &C::blocks_unseen,
        &C::sites_moved,       &C::sites_taken_over, &C::applies}) {
    this->*field += other.*field;
  }
}

std::optional<Failure> judge(const Scenario& scenario, Coverage& coverage) {
  coverage.merge(
      {.schedules = 1,
       .events = scenario.events.size(),
       .applies = static_cast<std::uint64_t>(std::ranges::count_if(scenario.events, &Event::is_an_apply))});
  try {
    return scenario.simulation.ends == Simulation::Ends::kWitness ? play_to_witness(scenario, coverage)
                                                                  : play(scenario, coverage);
  } catch (const InputError&) {
    throw;
  } catch (const protocol::BrokenInvariant& broken) {
    return Failure{Kind::kError, fmt::format("broke an invariant ({})", broken.rule), broken.what(),
                   scenario};
  } catch (const std::exception& error) {
    return Failure{Kind::kError, error.what(), "", scenario};
  }
}

}  // namespace ranpool::rig::search
