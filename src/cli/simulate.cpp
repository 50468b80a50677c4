#include <fmt/core.h>

#include <chrono>
#include <cstdio>

#include "cli/capture_options.h"
#include "cli/commands.h"
#include "cli/run_options.h"
#include "live/system.h"
#include "rig/capture/pcap.h"
#include "rig/sim/simulator.h"

namespace ranpool::cli {
namespace {

/// Plays the traffic, saying how far it is every few seconds.
void play(rig::sim::Simulator& simulator) {
  using Clock = std::chrono::steady_clock;
  const Nanos duration = simulator.scenario().duration;
  for (auto said = Clock::now(); simulator.now() < duration;) {
    simulator.run_until(std::min(duration, simulator.now() + millis(1)));
    if (Clock::now() - said < std::chrono::seconds(5)) continue;
    said = Clock::now();
    fmt::print(stderr, "simulated {:.3f} of {} s\n", static_cast<double>(simulator.now()) / 1e9,
               static_cast<double>(duration) / 1e9);
  }
}

ExitStatus simulate(const RunOptions& options, const CaptureFlags& flags) {
  const rig::Scenario scenario = rig::load_scenario(options.scenario, options.overrides);
  rig::sim::check_simulable(scenario);
  const std::optional<rig::CaptureOptions> wanted = flags.for_scenario(scenario);
  options.prepare_out();
  rig::write_scenario(options.out, scenario);
  {
    // The check gets the memory that the nodes had.
    rig::sim::Simulator simulator(scenario, options.out);
    const live::Mapping memory(rig::CaptureBuffer::memory_for(wanted ? wanted->bytes : 0), false);
    rig::CaptureBuffer capture(memory.bytes());
    if (wanted) {
      capture.turn_on(*wanted);
      simulator.capture_to(capture);
    }
    play(simulator);
    rig::write_run_facts(options.out, simulator.finish());
    if (wanted) fmt::print("{}\n", rig::write_pcap(options.out, capture));
  }
  return static_cast<ExitStatus>(rig::report_run(options.out));
}

}  // namespace

void add_simulate(CLI::App& app, ExitStatus& status) {
  auto options = std::make_shared<RunOptions>();
  CLI::App* command = app.add_subcommand(
      "simulate", "Play a scenario on a virtual clock and network, and check it. One seed, one result");
  options->add_to(*command);
  auto capture = std::make_shared<CaptureFlags>();
  capture->add_to(*command);
  command->footer(
      "Example:\n  ranpool simulate scenarios/kestrel.yaml --set duration_s=0.5 --out runs/kestrel");
  command->callback([options, capture, &status] { status = simulate(*options, *capture); });
}

}  // namespace ranpool::cli
