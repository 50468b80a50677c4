#include <fmt/core.h>

#include <algorithm>
#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/run_options.h"
#include "live/system.h"
#include "ops/doctor.h"
#include "ops/key_files.h"
#include "rig/gather/gather.h"

namespace ranpool::cli {
namespace {

namespace fs = std::filesystem;

void add_keygen(CLI::App& app) {
  struct Options {
    fs::path folder;
    int sites = 0;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("keygen", "Make a master key, and a key for each site");
  command->footer("Keys that DIR already has are kept.\n\nExample:\n  ranpool keygen --out keys --sites 240");
  command->add_option("--out", options->folder, "The folder for the keys")->required()->type_name("DIR");
  command->add_option("--sites", options->sites, "How many sites")->required()->check(CLI::Range(1, 10'000));
  command->callback([options] {
    const int written = ops::generate_keys(options->folder, options->sites);
    fmt::print(
        "Wrote {} new keys in {}.\nGive `{}` to servers and upper nodes only, and `site-N` to site N "
        "alone.\n",
        written, options->folder.string(), ops::kMasterKeyFile);
  });
}

void add_doctor(CLI::App& app) {
  const auto seconds = std::make_shared<double>(3);
  CLI::App* command = app.add_subcommand("doctor", "Measure this host, and say what to change");
  command->footer(
      "It spins on every CPU that it may use, so keep it off those of running nodes.\n\n"
      "Example:\n  taskset -c 2-17 ranpool doctor --seconds 30");
  command->add_option("--seconds", *seconds, "How long to watch for stalls")->capture_default_str();
  command->callback([seconds] {
    if (!(*seconds >= 0.01 && *seconds <= 3600)) throw InputError("--seconds is 0.01 to 3600");
    const ops::HostFacts host = ops::measure_host(live::allowed_cpus(), static_cast<Nanos>(*seconds * 1e9));
    for (const ops::Diagnosis& one : ops::diagnose(host)) {
      fmt::print("{:<7} {:<13} {}\n", one.advice.empty() ? "ok" : "CHANGE", one.subject, one.found);
      if (!one.advice.empty()) fmt::print("{:<21} {}\n", "", one.advice);
    }
  });
}

void print_gathered(const rig::RunFacts& facts) {
  const auto us = [](Nanos time) { return static_cast<double>(time) / 1e3; };
  if (!facts.clocks.empty()) {
    const auto [behind, ahead] = std::ranges::minmax(facts.clocks, {}, &rig::ClockOffset::offset);
    fmt::print("Corrected {} clocks, by {:.1f} to {:.1f} us of air time, each within {:.1f} us.\n",
               facts.clocks.size(), us(behind.offset), us(ahead.offset),
               us(std::ranges::max(facts.clocks, {}, &rig::ClockOffset::doubt).doubt));
  }
  for (const rig::Fault& fault : facts.faults) {
    fmt::print(
        "{} ended life {} at {:.4f} s, and {}.\n", fault.node.name(), fault.life, us(fault.start) / 1e6,
        fault.end == kNever ? "did not return" : fmt::format("returned at {:.4f} s", us(fault.end) / 1e6));
  }
  for (const rig::HistoryGap& gap : facts.history_gaps) {
    fmt::print("The history of {} lacks the last {:.1f} us of life {}.\n", gap.node.name(),
               us(gap.to - std::max<Nanos>(gap.from, 0)), gap.life);
  }
}

void add_gather(CLI::App& app) {
  struct Options {
    RunOptions run;
    std::vector<fs::path> folders;
    std::vector<std::string> events;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("gather", "Join the records of nodes started by hand, for `ranpool check`");
  command->footer("Example:\n  ranpool gather copies/* --out run && ranpool check run");
  command->add_option("FOLDER", options->folders, "Copies of each machine's folder; older copies do no harm")
      ->required();
  options->run.add_out_to(*command);
  command
      ->add_option("--event", options->events,
                   "A fault that nodes cannot see for themselves, as in a scenario; may be repeated")
      ->type_name("'{at_s: 1, do: partition, nodes: [server-1], for_s: 1}'")
      ->allow_extra_args(false);
  command->callback([options] {
    for (const fs::path& folder : options->folders) {
      std::error_code absent;
      if (fs::equivalent(folder, options->run.out, absent))
        throw InputError("--out must not be one of the folders to gather");
    }
    options->run.prepare_out();
    print_gathered(rig::gather(options->folders, options->events, options->run.out));
  });
}

}  // namespace

void add_operator_commands(CLI::App& app) {
  add_keygen(app);
  add_doctor(app);
  add_gather(app);
}

}  // namespace ranpool::cli
