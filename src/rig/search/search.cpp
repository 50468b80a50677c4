#include "rig/search/search.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>

#include "base/error.h"
#include "rig/search/draw.h"

namespace ranpool::rig::search {
namespace {

constexpr std::uint64_t kCarriersLabel = 0x6D69786564;
constexpr std::uint64_t kDiskLabel = 0x6469736B;

Scenario draw(std::uint64_t seed, Family family, bool power_cut) {
  Dice dice(seed);
  if (family == Family::kSurges) return draw_surges(seed, dice);
  if (family == Family::kFull) return draw_full_pool(seed, dice);
  if (family == Family::kStale) return draw_stale(seed, dice);
  if (family == Family::kLedger) return draw_ledger(seed, dice);
  Scenario scenario = draw_small_network(seed, dice);
  // Much else that goes wrong can hide what a disaster would show.
  if (family == Family::kFaults || dice.chance(0.5)) draw_faults(scenario, dice);
  draw_spool(scenario, dice);
  if (family == Family::kDisasters) draw_disasters(scenario, dice);
  if (Dice last(mix(seed, 2)); power_cut) {
    draw_power_cut(scenario, last);
  } else if (family == Family::kFaults && dice.chance(0.6) && extra_repair_time(scenario) == 0) {
    // The servers alone must bear a single crash, and the site's copy would hide it if they did not.
    scenario.settings.planted_bug = protocol::PlantedBug::kNoThirdCopy;
  }
  return scenario;
}

void merge(Result& into, Result from) {
  into.coverage.merge(from.coverage);
  std::ranges::move(from.failures, std::back_inserter(into.failures));
}

}  // namespace

Scenario schedule(std::uint64_t seed, const Options& options) {
  const Family family = options.families.at(seed % options.families.size());
  Scenario scenario = draw(seed, family, options.power_cuts);
  const auto vary = [&](std::uint64_t label, double share, void (*change)(Scenario&, Dice&)) {
    Dice dice(mix(seed, label));
    if (!dice.chance(share)) return;
    Scenario varied = scenario;
    change(varied, dice);
    try {
      parse_scenario(to_yaml(varied), options.overrides);
      scenario = std::move(varied);
    } catch (const InputError&) {
      // An override such as carrier.prbs is for carriers that are alike, and spool.mb=off for ACKs from
      // memory.
      if (options.overrides.empty()) throw;
    }
  };
  // Other carriers would no longer fill it.
  if (family != Family::kFull) vary(kCarriersLabel, options.mixed_share, draw_carriers);
  // A surge is drawn without regard to what a disk can take.
  if (family != Family::kSurges && family != Family::kFull)
    vary(kDiskLabel, options.disk_share, draw_acks_after_disk);
  return parse_scenario(to_yaml(scenario), options.overrides);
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
  const auto read = [&](std::uint64_t seed) {
    const std::scoped_lock lock(parsing);
    return schedule(seed, options);
  };
  const auto work = [&] {
    Result result;
    for (std::uint64_t i = 0; failures < options.max_failures && (i = next++) < options.schedules;) {
      const std::uint64_t seed = options.first_seed + i;
      if (options.on_begin) options.on_begin(seed);
      if (auto failure = judge(read(seed), result.coverage)) {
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
