#include <fmt/core.h>

#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "live/system.h"
#include "rig/bench/replay.h"

namespace ranpool::cli {
namespace {

struct Arguments {
  int cores = 4;
  int sites_per_core = 10;
  std::vector<std::string> overrides;
};

rig::Scenario scenario_for(const Arguments& arguments) {
  constexpr int kServers = 3;
  const int sites = kServers * arguments.cores * arguments.sites_per_core;
  // The link is never the limit, and no work goes to the other servers, which are only a recording.
  return rig::parse_scenario(
      fmt::format("duration_s: 0.06\nsites: {}\nfronthaul: {{gbps: {}}}\nsimulation: {{phy: real}}\n"
                  "pool: {{servers: {}, cores_per_server: {}, sharing: false}}\n",
                  sites, 100 + 4 * sites, kServers, arguments.cores),
      arguments.overrides);
}

void bench_server(const Arguments& arguments) {
  const rig::Scenario scenario = scenario_for(arguments);
  const int cores = scenario.settings.cores_per_server;
  const std::vector<int> cpus = live::allowed_cpus();
  if (std::ssize(cpus) < cores)
    throw InputError(
        fmt::format("--cores {} is more than the {} CPUs that this process may use", cores, cpus.size()));
  if (!scenario.events.empty() || scenario.duration < millis(30))
    throw InputError("the benchmark plays no events, and needs a duration_s of at least 0.03");
  const rig::bench::Recording recording(scenario);
  rig::bench::Phys phys;
  const auto best = rig::bench::fastest_pass([&](double time_scale) {
    const rig::bench::Pass pass = rig::bench::replay(recording, time_scale, cpus, phys);
    fmt::print(stderr, "{:6.1f} carriers a core: {:3.0f}% busy, {} of {} answers refused, late or missing\n",
               recording.carriers() / time_scale / cores,
               100.0 * static_cast<double>(pass.busy) / static_cast<double>(pass.measured * cores),
               pass.missing, pass.answers);
    return pass;
  });
  if (!best) throw std::runtime_error("no speed held: are the CPUs idle?");
  if (best->wrong > 0)
    throw std::runtime_error(fmt::format("{} blocks came out with wrong bytes", best->wrong));
  const double carriers = recording.carriers() / best->time_scale;
  const double carrier_slots = carriers * static_cast<double>(best->measured) / kSlotTime;
  fmt::print(
      R"({{"cores": {}, "shards": {}, "carriers": {:.1f}, "carriers_per_core": {:.2f}, "time_scale": {:.3f}, )"
      R"("us_per_carrier_slot": {:.2f}, "us_outside_jobs": {:.2f}, "answers": {}, "missing": {}, "wrong": {}}})"
      "\n",
      cores, scenario.settings.shards, carriers, carriers / cores, best->time_scale,
      static_cast<double>(best->busy) / 1000 / carrier_slots,
      static_cast<double>(best->overhead) / 1000 / carrier_slots, best->answers, best->missing, best->wrong);
}

}  // namespace

void add_bench_server_command(CLI::App& bench) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = bench.add_subcommand(
      "server",
      "Feed one server prepared traffic as fast as it can take it, and check every answer; prints JSON");
  command->add_option("--cores", arguments->cores, "The server's cores, which should be idle")
      ->check(CLI::Range(1, 128))
      ->capture_default_str();
  command
      ->add_option("--sites-per-core", arguments->sites_per_core,
                   "How much traffic to prepare; the speed does the rest")
      ->check(CLI::Range(1, 25))
      ->capture_default_str();
  command->add_option("--set", arguments->overrides,
                      "key.path=value, in the scenario that makes the traffic");
  command->footer("Example:\n  ranpool bench server --cores 8 --set traffic.small_share=1");
  command->callback([arguments] { bench_server(*arguments); });
}

}  // namespace ranpool::cli
