#include "rig/search/search.h"

#include <fmt/format.h>
#include <fmt/os.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <filesystem>

#include "cli/commands.h"
#include "rig/check/parallel.h"

namespace ranpool::cli {
namespace {

namespace search = rig::search;

/// Shrinking plays a schedule many times over.
constexpr int kShrunkOfEachSymptom = 4;

struct Arguments {
  search::Options options;
  std::filesystem::path out = "failures";
  bool print = false;
};

// Written before each schedule, since a signal handler may not format text.
thread_local std::array<char, 128> last_words{};
thread_local std::size_t last_words_size = 0;

void say_last_words(int signal) {
  [[maybe_unused]] const auto written = write(STDERR_FILENO, last_words.data(), last_words_size);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void prepare_last_words(std::uint64_t seed) {
  last_words_size =
      fmt::format_to_n(last_words.data(), last_words.size(),
                       "ranpool: crashed in the schedule of `ranpool search --print --seed {}`\n", seed)
          .size;
}

void report(const search::Failure& found, const search::Failure& failure, const std::filesystem::path& out) {
  const std::uint64_t seed = failure.scenario.seed;
  std::filesystem::create_directories(out);
  const std::filesystem::path file = out / fmt::format("seed-{}.yaml", seed);
  rig::save_scenario(failure.scenario, file);
  fmt::print("seed {}: {} (saved with {} of its {} events). Replay it with\n  ranpool simulate {} --out {}\n",
             seed, failure.headline, failure.scenario.events.size(), found.scenario.events.size(),
             file.string(), (out / file.stem()).string());
}

void print_totals(const search::Result& result, std::uint64_t first_seed, double seconds) {
  std::vector<std::string> kinds;
  for (const std::string_view name : search::Failure::kKindNames) {
    const auto kind = static_cast<search::Failure::Kind>(kinds.size());
    kinds.push_back(
        fmt::format("{} {}", name, std::ranges::count(result.failures, kind, &search::Failure::kind)));
  }
  const search::Coverage& c = result.coverage;
  fmt::print(
      "{} of {} schedules failed, from seed {}, in {:.1f} s: {}.\n"
      "They had {} events: {} server crashes, {} reboots, {} power cuts, {} finished drains, {} changes of "
      "the map and {} judged "
      "surges.\n"
      "{} blocks were delivered, {} hedged, {} restored from spools, {} in doubt and {} named as lost.\n",
      result.failures.size(), c.schedules, first_seed, seconds, fmt::join(kinds, ", "), c.events,
      c.server_crashes, c.reboots, c.power_cuts, c.drains, c.map_changes, c.surges_judged, c.blocks_delivered,
      c.blocks_hedged, c.blocks_restored, c.blocks_in_doubt, c.blocks_named_lost);
  if (c.sites_moved + c.sites_taken_over > 0) {
    fmt::print(
        "{} times a site moved between running upper nodes, and {} times it was taken from a silent one.\n",
        c.sites_moved, c.sites_taken_over);
  }
  if (c.applies > 0) fmt::print("{} times a pool grew while it ran.\n", c.applies);
  if (c.restores + c.replacements == 0) return;
  fmt::print(
      "{} nodes were restored and {} replaced, and {} ledgers adopted. {} blocks came late and {} twice, "
      "with "
      "their flags. {} were lost with a page, and {} with none.\n",
      c.restores, c.replacements, c.adoptions, c.blocks_late, c.blocks_repeated, c.blocks_paged_for,
      c.blocks_unseen);
}

ExitStatus run_search(Arguments& arguments) {
  search::Options& options = arguments.options;
  rig::check_duration(search::schedule(options.first_seed, options));
  if (arguments.print) {
    fmt::print("{}", rig::to_yaml(search::schedule(options.first_seed, options)));
    return kOk;
  }
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE, SIGBUS}) std::signal(signal, say_last_words);
  options.on_begin = prepare_last_words;

  const auto began = std::chrono::steady_clock::now();
  const search::Result result = search::run(options);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  std::vector<search::Failure> shrunk = result.failures;
  // Whether any beyond these were begun depends on how the threads ran, and one can take minutes.
  const std::size_t asked_for = std::min(shrunk.size(), options.max_failures);
  rig::parallel_for(asked_for, options.threads, [&](std::size_t item, int) {
    const auto earlier = std::span(result.failures).first(item);
    if (std::ranges::count(earlier, shrunk[item].headline, &search::Failure::headline) >=
        kShrunkOfEachSymptom)
      return;
    prepare_last_words(shrunk[item].scenario.seed);
    shrunk[item] = search::shrink(shrunk[item]);
  });
  for (std::size_t i = 0; i < shrunk.size(); ++i) report(result.failures[i], shrunk[i], arguments.out);
  print_totals(result, options.first_seed, took.count());
  return result.failures.empty() ? kOk : kBroken;
}

}  // namespace

void add_search(CLI::App& app, ExitStatus& status) {
  auto arguments = std::make_shared<Arguments>();
  search::Options& options = arguments->options;
  options.threads = rig::thread_count(0);
  CLI::App* command = app.add_subcommand(
      "search", "Simulate random networks under random faults, and check safety and progress in each");
  command->add_option("--seed", options.first_seed, "The first schedule; the rest count up from it")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command->add_option("--schedules", options.schedules, "How many to play")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  command->add_option("--jobs", options.threads, "Threads; all cores unless given")
      ->check(CLI::Range(1, 1024));
  command->add_option("--max-failures", options.max_failures, "Stop after this many")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command->add_option("--set", options.overrides, "key.path=value, in every schedule")
      ->allow_extra_args(false);
  command->add_option("--out", arguments->out, "Where failing schedules go, as scenario files")
      ->capture_default_str();
  std::map<std::string, search::Family> families;
  for (const std::string_view name : search::kFamilyNames)
    families.emplace(name, static_cast<search::Family>(families.size()));
  command->add_option("--kinds", options.families, "Which schedules to draw; all but full unless given")
      ->transform(CLI::CheckedTransformer(families).description(""))
      ->type_name("faults,disasters,surges,stale,ledger,full")
      ->delimiter(',');
  command->add_flag("--power-cuts", options.power_cuts,
                    "End each schedule with the upper layers stopped and a power cut of every server");
  command
      ->add_option("--mixed", options.mixed_share,
                   "The share of schedules whose carriers differ in spacing, duplex, antennas and layers")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command->add_option("--disk", options.disk_share, "The share of schedules with pool.ack_after: disk")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command->add_flag("--print", arguments->print, "Only print the first schedule, as a scenario file");
  command->footer(
      "Examples:\n  ranpool search --schedules 10000\n  ranpool search --set planted_bug=no_third_copy "
      "--max-failures 1");
  command->callback([arguments, &status] { status = run_search(*arguments); });
}

}  // namespace ranpool::cli
