#include "rig/capacity/capacity.h"

#include <fmt/core.h>

#include "base/error.h"
#include "rig/report/figures.h"
#include "rig/scenario/carrier_mix.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::capacity {

void check_scalable(const Scenario& scenario) {
  const auto refuse = [](std::string_view what) {
    throw InputError(fmt::format(
        "capacity changes the number of sites, and {}. `ranpool size` finds the pool for a given network",
        what));
  };
  if (!scenario.inventory.sites.empty()) refuse("`cells` fixes it");
  if (!scenario.traffic.trace.empty()) refuse("a trace has no load for more");
  if (scenario.settings.site_of_user(scenario.traffic.file_user) > 0)
    refuse("traffic.file_user is not at the first");
  for (const Event& event : scenario.events) {
    if (!event.sites.empty() && std::ssize(event.sites) < scenario.settings.sites)
      refuse(fmt::format("the event at {:g} s is not for `sites: all`", seconds(event.start)));
    if (event.gbps && event.nodes.empty() && event.links == Event::Links::kAll)
      refuse(
          fmt::format("the event at {:g} s gives one rate to the fronthaul, which grows with them, and to "
                      "the ports, which do not",
                      seconds(event.start)));
    for (const NodeId node : event.named_nodes()) {
      if (node.kind() != NodeKind::kServer && node.index() > 0)
        refuse(fmt::format("the event at {:g} s names {}, which fewer would lack", seconds(event.start),
                           node.name()));
    }
  }
}

Scenario with_sites(const Scenario& scenario, int sites, std::uint64_t seed) {
  const double gbps = scenario.settings.link_gbps * sites / scenario.settings.sites;
  const int uppers =
      (scenario.settings.uppers * sites + scenario.settings.sites - 1) / scenario.settings.sites;
  std::vector overrides = {fmt::format("sites={}", sites), fmt::format("fronthaul.gbps={}", gbps),
                           fmt::format("seed={}", seed), fmt::format("pool.uppers={}", uppers)};
  for (std::size_t i = 0; i < scenario.events.size(); ++i) {
    if (std::ssize(scenario.events[i].sites) == scenario.settings.sites)
      overrides.push_back(fmt::format("events.{}.sites=all", i));
    if (const Event& event = scenario.events[i];
        event.gbps && event.nodes.empty() && event.links == Event::Links::kFronthaul)
      overrides.push_back(fmt::format("events.{}.gbps={}", i, *event.gbps * sites / scenario.settings.sites));
  }
  // By way of its text, so that it gets every check that a user's would.
  return parse_scenario(to_yaml(scenario), overrides);
}

Report play_live(const Scenario& scenario, LaunchOptions options) {
  options.out /= fmt::format("sites-{}-seed-{}", scenario.settings.sites, scenario.seed);
  std::filesystem::create_directories(options.out);
  launch(scenario, options);
  Report report = write_report(options.out);
  // Gigabytes a trial. One that broke a safety promise is evidence, and stays.
  if (report.safe) std::filesystem::remove_all(options.out / "history");
  return report;
}

Report play_simulated(const Scenario& scenario) {
  sim::Simulator simulator(scenario);
  const RunFacts facts = simulator.finish();
  return check_run(simulator.scenario(), facts, simulator.streams());
}

bool is_carried(const Report& report, const Scenario& scenario) {
  if (report.held) return true;
  // Half as long again as on an idle pool: 6.5 ms, and 20 with one uplink slot in five.
  const double longest_delivery_us = 5'000 + 5'000 / least_tick_share(scenario.settings, Direction::kUplink);
  constexpr double kMostBlank = 0.005;
  const Report::Json& up = report.json.at("uplink");
  const Report::Json& down = report.json.at("downlink");
  return report.safe && report.on_time && report.lost_blocks == 0 && report.stuck_users == 0 &&
         up.at("played_share") >= kLeastLoadPlayed && down.at("played_share") >= kLeastLoadPlayed &&
         up.at("delivery_us").at("p99") <= longest_delivery_us && down.at("blank_share") <= kMostBlank;
}

bool by_majority(int trials, const std::function<bool(int trial)>& passes) {
  int passed = 0;
  for (int trial = 0; 2 * passed <= trials && 2 * (trial - passed) < trials; ++trial)
    passed += passes(trial) ? 1 : 0;
  return 2 * passed > trials;
}

std::optional<int> most_sites(int start, const std::function<bool(int sites)>& holds) {
  int held = 0;
  int failed = 0;
  for (int sites = start; sites > 0 && (held == 0 || failed == 0);) {
    const int step = std::max(1, sites / 4);
    if (holds(sites)) {
      held = std::exchange(sites, sites + step);
    } else {
      failed = std::exchange(sites, sites - step);
    }
  }
  if (held == 0) return std::nullopt;
  while (failed - held > std::max(1, held * 3 / 100)) {
    const int sites = (held + failed) / 2;
    (holds(sites) ? held : failed) = sites;
  }
  return held;
}

bool lacks_only_link(const Report& report) {
  if (!report.complete) return false;
  const Report::Json& json = report.json;
  const auto count = [&](const char* name) { return json.at("counters").value(name, std::int64_t{0}); };
  const std::int64_t for_pool =
      count("refused_for_cores") + count("refused_for_port") + count("refused_for_memory");
  // A host's stalls cause a few of those at any size.
  if (count("refused_for_link") > 10 * for_pool) return true;
  // Nothing counts why downlink was shed.
  const double core_s = json.at("pool_cores").get<double>() * json.at("duration_s").get<double>() *
                        json.at("time_scale").get<double>();
  return for_pool == 0 && count("downlink_shed") > 0 && json.at("pool_busy_s") < core_s / 2;
}

std::optional<int> most_sites(int start, const std::function<bool(int sites)>& holds,
                              const std::function<bool(int sites)>& may_be_too_few) {
  std::optional<int> most;
  const auto try_out = [&](int sites) {
    if (!holds(sites)) return false;
    most = std::max(most.value_or(0), sites);
    return true;
  };
  const auto of_pool = most_sites(start, [&](int sites) { return try_out(sites) || may_be_too_few(sites); });
  if (of_pool != most) most_sites(*of_pool, try_out);
  return most;
}

}  // namespace ranpool::rig::capacity
