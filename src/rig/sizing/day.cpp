#include "rig/sizing/day.h"

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <numbers>

#include "rig/scenario/carrier_mix.h"
#include "rig/scenario/upper_count.h"
#include "rig/sizing/estimator.h"

namespace ranpool::rig::sizing {
namespace {

/// By Direction: what a carrier like this one asks at a utilisation of 1.
std::array<Day::Demand, 2> demand_when_full(const Scenario& scenario, CarrierId id) {
  // A load at which bursts seldom wait, so that blocks have their usual widths.
  constexpr double kDrawnAt = 0.25;
  constexpr Slot kTicks = 4000;
  const protocol::Settings& settings = scenario.settings;
  Scenario alone = only_sites(scenario, {settings.site_of_carrier(id)});
  std::vector<Inventory::Carrier>& carriers = alone.inventory.sites.front().carriers;
  carriers = {carriers[id % settings.carriers_per_site]};
  carriers.front().utilisation = {kDrawnAt, kDrawnAt};
  alone.events.clear();
  alone.duration = slot_start(kTicks);
  apply_inventory(alone);

  const Load both = draw_load(alone, kTicks);
  std::array<Day::Demand, 2> demands;
  for (std::size_t way = 0; way < 2; ++way) {
    Load load = both;
    load.sites.front().at(1 - way) = {};
    double prbs = 0;
    double bytes = 0;
    for (const Pdu& pdu : load.sites.front().at(way).all()) {
      prbs += pdu.prbs;
      bytes += pdu.link_bytes;
    }
    const auto direction = static_cast<Direction>(way);
    const double again = direction == Direction::kUplink ? scenario.traffic.target_bler : 0;
    const double scale = carriers.front().prbs_per_tick() * settings.slot_share(carriers.front(), direction) *
                         kTicks * (1 + again) / std::max(prbs, 1.0);
    const MeanCores cores = mean_cores(alone, load);
    demands.at(way).cores = scale * (cores.jobs + cores.packets) * scenario.simulation.slowdown;
    demands.at(way).gbps.at(way) = scale * 8 * bytes / load.length();
  }
  return demands;
}

Hours around_its_busy_hour(const Inventory::Carrier& carrier, double quiet_share) {
  Hours hours;
  for (int hour = 0; hour < kHours; ++hour) {
    const double angle = 2 * std::numbers::pi * (hour - carrier.busy_hour.value_or(hour)) / kHours;
    const double share = std::lerp(quiet_share, 1.0, (1 + std::cos(angle)) / 2);
    hours.at(hour) = {share * carrier.utilisation[0], share * carrier.utilisation[1]};
  }
  return hours;
}

int worst_of(const std::array<Day::Demand, kHours>& hours) {
  return static_cast<int>(std::ranges::max_element(hours, {}, &Day::Demand::cores) - hours.begin());
}

void add(Day::Demand& sum, const Day::Demand& more, double times) {
  sum.cores += times * more.cores;
  for (std::size_t way = 0; way < 2; ++way) sum.gbps.at(way) += times * more.gbps.at(way);
}

/// Where one direction's loads come from.
struct Source {
  int hour = 0;
  double factor = 1;
};

/// The worst hour's loads, raised to the direction's most traffic. No factor gets there from nothing, or past
/// a full carrier, and then the hour that has that traffic serves.
Source source_of(const Day& day, const std::vector<Hours>& loads, std::size_t way) {
  const auto gbps = [&](const Day::Demand& hour) { return hour.gbps.at(way); };
  const auto* peak = std::ranges::max_element(day.hours, {}, gbps);
  if (const double then = gbps(day.hours.at(day.worst_hour)); then > 0) {
    const double factor = gbps(*peak) / then;
    const auto fits = [&](const Hours& hours) { return factor * hours.at(day.worst_hour).at(way) <= 1; };
    if (std::ranges::all_of(loads, fits)) return {day.worst_hour, factor};
  }
  return {static_cast<int>(peak - day.hours.begin())};
}

Scenario in_hours(Scenario scenario, const std::vector<Hours>& loads,
                  const std::function<Source(int site, std::size_t way)>& source) {
  for (int site = 0; site < scenario.settings.sites; ++site) {
    CarrierId id = site * scenario.settings.carriers_per_site;
    for (Inventory::Carrier& carrier : scenario.inventory.sites[site].carriers) {
      for (std::size_t way = 0; way < 2; ++way) {
        const auto [hour, factor] = source(site, way);
        carrier.utilisation.at(way) = factor * loads[id].at(hour).at(way);
      }
      carrier.busy_hour.reset();
      ++id;
    }
  }
  apply_inventory(scenario);
  return parse_scenario(to_yaml(scenario));
}

bool covers(const Scenario& one, const Scenario& other) {
  const auto has_as_much = [](const Inventory::Carrier& a, const Inventory::Carrier& b) {
    return a.utilisation[0] >= b.utilisation[0] && a.utilisation[1] >= b.utilisation[1];
  };
  return std::ranges::equal(one.inventory.sites, other.inventory.sites, [&](const auto& a, const auto& b) {
    return std::ranges::equal(a.carriers, b.carriers, has_as_much);
  });
}

std::vector<Scenario> hours_beyond(const Scenario& pooled, const std::vector<Hours>& loads) {
  std::vector<Scenario> hours;
  for (int hour = 0; hour < kHours; ++hour) {
    Scenario then = in_hours(pooled, loads, [&](int /*site*/, std::size_t /*way*/) { return Source{hour}; });
    const auto covers_it = [&](const Scenario& other) { return covers(other, then); };
    if (covers_it(pooled) || std::ranges::any_of(hours, covers_it)) continue;
    std::erase_if(hours, [&](const Scenario& other) { return covers(then, other); });
    // A pool deals its sites once, and `pooled` is what the answer configures.
    deal_sites(then, pooled.settings.site_weights);
    hours.push_back(std::move(then));
  }
  return hours;
}

std::string in_words(const Day& day, const HourlyLoads& measured, int shaped, int flat, double quiet_share) {
  std::string text = fmt::format(
      "The pool is sized for {:02}:00, which has the most work, and for every other hour. Each box is sized "
      "for its own site's worst hour.",
      day.worst_hour);
  if (!measured.reading.empty()) text += " " + measured.reading;
  if (shaped > 0) {
    text += fmt::format(
        " {} carriers fall from their busy_hour along a cosine, to {:g}% of their load twelve hours later. "
        "That "
        "shape is made up.",
        shaped, 100 * quiet_share);
  }
  if (flat > 0) text += fmt::format(" {} carriers have the sheet's load all day.", flat);
  return text;
}

}  // namespace

std::optional<Day> day_of(const Scenario& scenario, const HourlyLoads& measured, double quiet_share) {
  // A trace is one time of day, whatever the sheet says.
  if (scenario.traffic.trace_rows || (measured.carriers.empty() && scenario.inventory.busy_hours() == 0))
    return std::nullopt;
  const protocol::Settings& settings = scenario.settings;
  const std::vector<CarrierKind> kinds = carrier_kinds(settings);
  std::vector<std::array<Day::Demand, 2>> when_full;
  when_full.reserve(kinds.size());
  for (const CarrierKind& kind : kinds) when_full.push_back(demand_when_full(scenario, kind.first));

  Day day;
  std::vector<Hours> loads(settings.carriers());
  std::vector<int> own_worst;
  int shaped = 0;
  int flat = 0;
  for (int site = 0; site < settings.sites; ++site) {
    std::array<Day::Demand, kHours> of_site;
    CarrierId id = site * settings.carriers_per_site;
    for (const Inventory::Carrier& carrier : scenario.inventory.sites[site].carriers) {
      const std::optional<Hours> own = measured.carriers.empty() ? std::nullopt : measured.carriers[id];
      if (!own) ++(carrier.busy_hour ? shaped : flat);
      loads[id] = own.value_or(around_its_busy_hour(carrier, quiet_share));
      const auto& full =
          when_full.at(std::ranges::find(kinds, settings.carrier(id), &CarrierKind::carrier) - kinds.begin());
      for (int hour = 0; hour < kHours; ++hour) {
        for (std::size_t way = 0; way < 2; ++way)
          add(of_site.at(hour), full.at(way), loads[id].at(hour).at(way));
      }
      ++id;
    }
    own_worst.push_back(worst_of(of_site));
    day.cores_of_own_peaks += of_site.at(own_worst.back()).cores;
    for (int hour = 0; hour < kHours; ++hour) add(day.hours.at(hour), of_site.at(hour), 1);
  }

  day.worst_hour = worst_of(day.hours);
  const std::array sources = {source_of(day, loads, 0), source_of(day, loads, 1)};
  day.pooled = in_hours(scenario, loads, [&](int /*site*/, std::size_t way) { return sources.at(way); });
  day.others = hours_beyond(day.pooled, loads);
  day.own_peaks =
      in_hours(scenario, loads, [&](int site, std::size_t /*way*/) { return Source{own_worst[site]}; });
  day.assumed = in_words(day, measured, shaped, flat, quiet_share);
  return day;
}

void count_uppers(Day& day) {
  const auto needed = [](Scenario hour) {
    // They may name an upper node that a count by sites alone does not have.
    hour.events.clear();
    return uppers_for_traffic(parse_scenario(to_yaml(hour), {"pool.uppers=auto"}));
  };
  int& most = day.pooled.settings.uppers;
  most = std::max(most, needed(day.pooled));
  for (const Scenario& hour : day.others) most = std::max(most, needed(hour));
  for (Scenario& hour : day.others) hour.settings.uppers = most;
}

}  // namespace ranpool::rig::sizing
