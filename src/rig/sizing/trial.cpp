#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "rig/sim/simulator.h"
#include "rig/sizing/sizing.h"

namespace ranpool::rig::sizing {

Scenario with_one_server_lost(Scenario scenario, const Size& size) {
  if (std::ranges::none_of(scenario.events, [](const Event& event) { return event.end == kNever; })) {
    Event crash;
    crash.action = Event::Action::kKill;
    crash.start = scenario.duration / 10;
    crash.end = kNever;
    scenario.events.push_back(crash);
  }
  // By way of its text, so that the size gets every check that a user's would.
  return parse_scenario(to_yaml(scenario), {fmt::format("pool.servers={}", size.servers),
                                            fmt::format("pool.cores_per_server={}", size.cores_per_server),
                                            fmt::format("fronthaul.gbps={}", size.gbps)});
}

Trial try_size(const Scenario& scenario, const Size& size) {
  Scenario sized;
  try {
    sized = with_one_server_lost(scenario, size);
  } catch (const InputError& error) {
    return {size, false, false, error.what()};
  }
  sim::Simulator simulator(sized);
  const RunFacts facts = simulator.finish();
  const Report report = check_run(simulator.scenario(), facts, simulator.streams(), 1);
  return {size, report.held,
          facts.fronthaul.dropped > 0 ||
              facts.counter(node::Counter::refused_link) > facts.counter(node::Counter::refused_cores),
          report.held_figures()};
}

}  // namespace ranpool::rig::sizing
