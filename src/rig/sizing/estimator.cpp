#include "rig/sizing/estimator.h"

#include <fmt/core.h>

#include <numeric>

#include "base/error.h"
#include "rig/scenario/site_loads.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::sizing {
namespace {

// All draws together have this many ticks of a carrier, which is 0.4 s of 960 carriers.
constexpr Slot kCarrierTicks = 768'000;
constexpr Slot kFewestRuns = 8;
constexpr Slot kMostRuns = 40;
constexpr Slot kFewestTicks = 40;
// The sample that is simulated has at most these sites, and fewer if their PDUs would take more cores.
constexpr int kMostSampled = 24;
constexpr int kFewestSampled = 6;
constexpr double kMostSampledCores = 8;
constexpr Nanos kSampledTime = millis(40);
// Stretches that differ by less count as one, so that few link rates need the servers tried again.
constexpr int kStretchStep = 32;

constexpr std::array kDirections = {Direction::kUplink, Direction::kDownlink};

/// Sites from the quietest to the busiest, with the model's traffic and no events.
Scenario sample_of(const Scenario& scenario, double cores) {
  const int sites = scenario.settings.sites;
  const double affordable = sites * kMostSampledCores / std::max(cores, kMostSampledCores);
  const int count = std::min(sites, std::clamp(static_cast<int>(affordable), kFewestSampled, kMostSampled));
  const std::vector<double> loads = site_loads(scenario, Direction::kUplink);
  std::vector<int> by_load(sites);
  std::iota(by_load.begin(), by_load.end(), 0);
  std::ranges::stable_sort(by_load, {}, [&](int site) { return loads[site]; });
  std::vector<int> chosen(count);
  for (int index = 0; index < count; ++index) chosen[index] = by_load[(2 * index + 1) * sites / (2 * count)];
  Scenario sample = only_sites(scenario, chosen);
  sample.events.clear();
  sample.duration = kSampledTime;
  sample.settings.domains = 0;
  sample.time_samples = false;
  sample.simulation.phy =
      sim::why_not_modelled(sample).empty() ? Simulation::PhyMode::kModelled : Simulation::PhyMode::kReal;
  return sample;
}

struct Sampled {
  /// Nothing if more than a little of the load was turned away, since that load cost nothing.
  std::optional<Spending> spending;
  std::string blind_spot = {};  ///< as Estimator's
};

/// Whether dry runs refuse for it too.
bool is_estimated(const std::string& cause) {
  return cause.empty() || cause == "cores" || cause == "link" || cause == "site_link" || cause == "port";
}

Sampled simulate_spending(const Scenario& scenario) {
  constexpr double kMostTurnedAway = 0.02;
  sim::Simulator simulator(scenario);
  const auto sum = [&](node::Counter counter) {
    double total = 0;
    for (int index = 0; index < scenario.settings.servers; ++index)
      total += static_cast<double>(simulator.counter(NodeId::server(index), counter));
    return total;
  };
  // The servers are about this far behind the air, in the mean of both directions.
  constexpr Nanos kBehind = kSlotTime;
  simulator.run_until(kBehind);
  const double busy_before = sum(node::Counter::busy_ns);
  const double overhead_before = sum(node::Counter::overhead_ns);
  simulator.run_until(scenario.duration + kBehind);

  const Load load = draw_load(scenario, slot_at(scenario.duration));
  double pdus = 0;
  for (const auto& flows : load.sites)
    pdus += static_cast<double>(flows[0].all().size() + flows[1].all().size());
  const double turned_away = sum(node::Counter::refused_cores) + sum(node::Counter::downlink_shed);
  const double time = load.length() * scenario.simulation.slowdown;
  const double overhead = (sum(node::Counter::overhead_ns) - overhead_before) / time;
  const double jobs = (sum(node::Counter::busy_ns) - busy_before) / time - overhead;
  const Trial trial = trial_of(scenario, simulator.check());
  if (const std::string cause = main_cause(trial.refused_for);
      trial.refused > kMostTurnedAway && !is_estimated(cause)) {
    return {std::nullopt,
            fmt::format(
                "a simulated sample of the sites had {:.0f}% of its PRBs refused, mostly for the cause `{}`",
                100 * trial.refused, cause)};
  }
  if (turned_away > kMostTurnedAway * pdus) return {};

  // So that a network with hardly any load is priced by the tables.
  constexpr double kPriorCores = 0.02;
  const MeanCores booked = mean_cores(scenario, load);
  return {Spending{(jobs + kPriorCores) / (booked.jobs + kPriorCores),
                   std::min((overhead + kPriorCores) / (booked.packets + kPriorCores), 1.0),
                   std::max(overhead - booked.packets, 0.0) / scenario.settings.sites}};
}

/// With more cores until they carry it.
Sampled spending_from(double cores, const std::function<Scenario(double cores)>& with_cores) {
  constexpr int kMostTries = 3;
  Sampled sampled;
  try {
    for (int tries = 0; tries < kMostTries && !sampled.spending; ++tries) {
      const Scenario scenario = with_cores(cores);
      sampled = simulate_spending(scenario);
      cores = std::max(1.4 * cores, cores + scenario.settings.servers);
    }
  } catch (const InputError&) {
    // The search meets the same fault, and names it.
    return {};
  }
  return sampled;
}

Sampled of_a_pool(const Scenario& sample, int most_cores, double least_cores) {
  return spending_from(least_cores, [&](double cores) {
    constexpr double kAnyGbps = 1000;
    const int servers = std::max(Shapes::kFewestServers, static_cast<int>(std::ceil(cores / most_cores)));
    const int each = std::max(1, static_cast<int>(std::lround(cores / servers)));
    return at_size(sample, {servers, each, kAnyGbps, kAnyGbps, kAnyGbps});
  });
}

/// Of the sample's middle site. A box shares its heartbeats and its polling with no other site.
Sampled of_a_box(const Scenario& sample) {
  return spending_from(2, [&](double with_its_twin) {
    return site_alone(parse_scenario(to_yaml(sample)), sample.settings.sites / 2,
                      static_cast<int>(with_its_twin / 2), 0);
  });
}

}  // namespace

MeanCores mean_cores(const Scenario& scenario, const Load& load) {
  MeanCores cores;
  for (int site = 0; site < std::ssize(load.sites); ++site) {
    for (const Direction direction : kDirections) {
      for (const Pdu& pdu : load.of(site, direction).all()) {
        cores.jobs += static_cast<double>(pdu.work.jobs) / load.length();
        cores.packets += static_cast<double>(on_packets(scenario, direction, pdu)) / load.length();
      }
    }
  }
  return cores;
}

Estimator::Estimator(const Scenario& scenario, Options options, int jobs)
    : scenario_(scenario),
      options_(std::move(options)),
      ticks_(std::clamp<Slot>(slot_at(scenario.duration), 1,
                              std::max(kCarrierTicks / options_.carriers / kFewestRuns, kFewestTicks))) {
  const Slot affordable = std::clamp(kCarrierTicks / options_.carriers / ticks_, kFewestRuns, kMostRuns);
  // Or it would take longer than a search of very few runs.
  options_.search_runs = options_.final_runs =
      std::min(static_cast<int>(affordable), 2 * options_.final_runs);
  options_.on_verdict = {};
  options_.on_best = {};

  const MeanCores mean = mean_cores(scenario, draw_load(scenario, kFewestTicks));
  const double booked = (mean.jobs + mean.packets) * scenario.simulation.slowdown;
  const Scenario sample = sample_of(scenario, booked);
  const double share = static_cast<double>(sample.settings.sites) / scenario.settings.sites;
  // Only a first guess, which decides no more than where the second simulation starts.
  constexpr double kCoresPerBooked = 4;
  // The tables stand if no sample is carried.
  const auto sample_with = [&](double cores) {
    const Sampled sampled = of_a_pool(sample, options_.shapes.most_cores, cores * share);
    spending_ = sampled.spending.value_or(Spending{});
    blind_spot_ = sampled.blind_spot;
  };
  sample_with(kCoresPerBooked * booked);
  of_a_box_ = of_a_box(sample).spending.value_or(Spending{});
  of_a_box_.jobs = spending_.jobs;
  Runs runs(player(), jobs);
  const std::optional<double> least = least_cores(runs, options_);
  if (!least) return;
  sample_with(*least);
  options_.start = {.cores = *least};
  on_servers_.clear();
}

Runs::Player Estimator::player(const Scenario& scenario, int hour) {
  return [this, &scenario, hour](const Size& size, int run) {
    return play(with_a_loss(scenario, size, run % options_.search_runs), hour);
  };
}

Trial Estimator::play(const Scenario& scenario, int hour) {
  const protocol::Settings& settings = scenario.settings;
  const bool is_a_box = settings.servers < Shapes::kFewestServers;
  const LoadKey key{is_a_box, scenario.seed, settings.sites, settings.mtu, settings.deadline, hour};
  const auto draw = [&] { return draw_load(scenario, ticks_); };
  // A whole day's draws would take too much memory to keep.
  const Load unkept = hour == 0 ? Load() : draw();
  const Load& load = hour == 0 ? loads_.get(key, draw) : unkept;
  const std::vector<protocol::Pair> pairs = pairs_after_the_loss(scenario);
  OnLinks links = is_a_box ? OnLinks() : try_links(settings, pairs, load);
  const int stretch = std::clamp<int>((links.stretch + kStretchStep / 2) / kStretchStep * kStretchStep,
                                      protocol::kNoStretch, protocol::kFullStretch);
  Shortfall& shortfall = links.shortfall;
  shortfall +=
      on_servers_.get({key, settings.servers, settings.cores_per_server, settings.port_gbps, stretch}, [&] {
        return try_servers(scenario, pairs, load, is_a_box ? of_a_box_ : spending_,
                           static_cast<protocol::Stretch>(stretch));
      });

  double prbs = 0;
  double bytes = 0;
  double downlink_slots = 0;
  for (int site = 0; site < settings.sites; ++site) {
    for (const Pdu& pdu : load.of(site, Direction::kUplink).all()) {
      prbs += pdu.prbs;
      bytes += pdu.link_bytes;
    }
    downlink_slots += static_cast<double>(load.of(site, Direction::kDownlink).all().size());
  }
  const MeanCores booked = mean_cores(scenario, load);
  Trial trial{.sound = true,
              .note = "",
              .busy_cores = (spending_.jobs * booked.jobs + spending_.packets * booked.packets +
                             spending_.per_site * settings.sites) *
                            scenario.simulation.slowdown,
              .gbps = 8 * bytes * settings.uplink_copies / load.length(),
              .blank = static_cast<double>(shortfall.blank) / std::max(downlink_slots, 1.0),
              .refused_for = shortfall.prbs_for};
  for (const auto& [cause, refused] : shortfall.prbs_for)
    trial.refused += static_cast<double>(refused) / prbs;
  const auto worst =
      std::ranges::max_element(shortfall.prbs_of_site, {}, [](const auto& site) { return site.second; });
  if (worst != shortfall.prbs_of_site.end()) trial.worst_site = worst->first;
  return trial;
}

}  // namespace ranpool::rig::sizing
