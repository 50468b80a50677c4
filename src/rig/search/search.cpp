#include "rig/search/search.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>

#include "base/error.h"
#include "rig/search/draw.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::search {
namespace {

using Kind = Failure::Kind;

// One late slot in a run this short would break promise 5, and any real fault may cost that much.
bool must_be_on_time(const Scenario& scenario) {
  return !scenario.simulation.core_stalls && std::ranges::all_of(scenario.events, [](const Event& event) {
    return event.action == Event::Action::kSurge || event.action == Event::Action::kFade;
  });
}

std::string broken_promises(const Report& report) {
  std::vector<std::string> names;
  for (const char* name : {"one_outcome", "two_copies", "in_order", "downlink"})
    if (report.json.at("promises").at(name) == false) names.emplace_back(name);
  // So that shrinking does not turn a power cut into two crashes.
  const int cuts = report.json.at("power_cuts").at("count");
  return fmt::format("broke {}{}", fmt::join(names, " and "),
                     cuts > 0 ? fmt::format(" in {} power cuts", cuts) : "");
}

std::optional<Failure> play(const Scenario& scenario, Coverage& coverage) {
  sim::Simulator simulator(scenario);
  const RunFacts facts = simulator.finish();
  const Report report = check_run(simulator.scenario(), facts, simulator.streams(), 1);
  coverage.blocks_delivered += facts.counter(node::Counter::delivered);
  coverage.blocks_hedged += facts.counter(node::Counter::hedged_blocks);
  coverage.blocks_restored += facts.counter(node::Counter::spool_restored_blocks);
  if (const auto drains = facts.counters.find("drains_completed"); drains != facts.counters.end())
    coverage.drains += drains->second;
  coverage.server_crashes += std::ranges::count_if(facts.faults, [](const Fault& fault) {
    return fault.action == Event::Action::kKill && fault.node.kind() == NodeKind::kServer;
  });

  // The spool promises nothing for the newest blocks.
  if (report.lost_blocks > 0 && report.json.at("power_cuts").at("blocks_lost") > 0) return std::nullopt;
  if (!report.safe) return Failure{Kind::kUnsafe, broken_promises(report), report.summary(), scenario};
  // The checker takes the upper node's word that a site was removed, and no schedule removes one.
  if (const auto& users = report.json.at("users");
      users.at("delivered_in_doubt") > 0 || users.at("dropped_with_orphans") > 0) {
    return Failure{Kind::kUnsafe, "gave up a site that was not removed", report.summary(), scenario};
  }
  if (report.stuck_users > 0) return Failure{Kind::kStuck, "left a user stuck", report.summary(), scenario};
  if (!facts.drained) return Failure{Kind::kStuck, "did not drain", report.summary(), scenario};
  if (!report.on_time && must_be_on_time(scenario))
    return Failure{Kind::kLate, "broke on_time", report.summary(), scenario};
  return std::nullopt;
}

void merge(Result& into, Result from) {
  into.coverage.schedules += from.coverage.schedules;
  into.coverage.events += from.coverage.events;
  into.coverage.drains += from.coverage.drains;
  into.coverage.server_crashes += from.coverage.server_crashes;
  into.coverage.blocks_delivered += from.coverage.blocks_delivered;
  into.coverage.blocks_hedged += from.coverage.blocks_hedged;
  into.coverage.blocks_restored += from.coverage.blocks_restored;
  std::ranges::move(from.failures, std::back_inserter(into.failures));
}

}  // namespace

Scenario schedule(std::uint64_t seed, const std::vector<std::string>& overrides, bool power_cut) {
  Scenario scenario = draw_scenario(seed);
  if (Dice dice(mix(seed, 2)); power_cut) draw_power_cut(scenario, dice);
  return parse_scenario(to_yaml(scenario), overrides);
}

std::optional<Failure> judge(const Scenario& scenario, Coverage& coverage) {
  ++coverage.schedules;
  coverage.events += scenario.events.size();
  try {
    return play(scenario, coverage);
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& error) {
    return Failure{Kind::kError, error.what(), "", scenario};
  }
}

Failure shrink(Failure failure) {
  Coverage unused;
  for (bool shrunk = true; shrunk;) {
    shrunk = false;
    for (std::size_t i = failure.scenario.events.size(); i-- > 0;) {
      Scenario smaller = failure.scenario;
      smaller.events.erase(smaller.events.begin() + static_cast<std::ptrdiff_t>(i));
      std::optional<Failure> again = judge(smaller, unused);
      if (!again || again->headline != failure.headline) continue;
      failure = std::move(*again);
      shrunk = true;
    }
  }
  return failure;
}

Result run(const Options& options) {
  std::atomic<std::uint64_t> next = 0;
  std::atomic<std::size_t> failures = 0;
  // yaml-cpp builds its tables at first use, where ThreadSanitizer cannot see the guard.
  std::mutex parsing;
  const auto draw = [&](std::uint64_t seed) {
    const std::scoped_lock lock(parsing);
    return schedule(seed, options.overrides, options.power_cuts);
  };
  const auto work = [&] {
    Result result;
    for (std::uint64_t i = 0; failures < options.max_failures && (i = next++) < options.schedules;) {
      const std::uint64_t seed = options.first_seed + i;
      if (options.on_begin) options.on_begin(seed);
      if (auto failure = judge(draw(seed), result.coverage)) {
        result.failures.push_back(std::move(*failure));
        ++failures;
      }
    }
    return result;
  };
  std::vector<std::future<Result>> workers(options.threads);
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  Result total;
  for (auto& worker : workers) merge(total, worker.get());
  std::ranges::sort(total.failures, {}, [](const Failure& failure) { return failure.scenario.seed; });
  return total;
}

}  // namespace ranpool::rig::search
