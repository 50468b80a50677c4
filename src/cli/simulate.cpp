#include <fmt/core.h>

#include <chrono>
#include <cstdio>

#include "cli/capture_options.h"
#include "cli/commands.h"
#include "cli/run_options.h"
#include "live/system.h"
#include "rig/capture/pcap.h"
#include "rig/launch/cores.h"
#include "rig/sim/simulator.h"
#include "rig/witness/verdict.h"

namespace ranpool::cli {
namespace {

/// More would only wait: a window seldom has the turns of more than one server in four.
int threads_for(const rig::Scenario& scenario) {
  constexpr int kServersPerThread = 4;
  constexpr int kMostThreads = 16;
  return std::clamp(scenario.settings.servers / kServersPerThread, 1,
                    std::min(rig::usable_cores(), kMostThreads));
}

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

/// These ends keep no history, so there is nothing to write.
ExitStatus play_to_witness(const rig::Scenario& scenario) {
  const rig::witness::Verdict verdict = rig::witness::play(scenario);
  fmt::print(
      "{}{} blocks were handed over: {} in doubt, {} late and {} twice. {} were lost, {} with no page.\n",
      verdict.log, verdict.blocks, verdict.in_doubt, verdict.late, verdict.repeated, verdict.lost,
      verdict.unseen);
  if (verdict.breach) fmt::print("BROKEN: the pool {} ({})\n", verdict.breach->what, verdict.breach->where);
  return verdict.breach ? kBroken : kOk;
}

ExitStatus simulate(const RunOptions& options, const CaptureFlags& flags, int threads) {
  const rig::Scenario scenario = rig::load_playable_scenario(options.scenario, options.overrides);
  rig::sim::check_simulable(scenario);
  // A simulation stretches no time, so its decoder must fit as at true time.
  rig::check_decoder_at_true_time(scenario);
  if (scenario.simulation.ends == rig::Simulation::Ends::kWitness) return play_to_witness(scenario);
  const std::optional<rig::CaptureOptions> wanted = flags.for_scenario(scenario);
  options.prepare_out();
  rig::write_scenario(options.out, scenario);
  {
    // The check gets the memory that the nodes had.
    rig::sim::Simulator simulator(scenario, options.out, threads > 0 ? threads : threads_for(scenario));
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
  auto threads = std::make_shared<int>(0);
  command
      ->add_option("--threads", *threads,
                   "Changes only the speed. The default suits the network and the machine")
      ->check(CLI::Range(1, 256));
  command->footer(
      "Example:\n  ranpool simulate scenarios/kestrel.yaml --set duration_s=0.5 --out runs/kestrel");
  command->callback(
      [options, capture, threads, &status] { status = simulate(*options, *capture, *threads); });
}

}  // namespace ranpool::cli
