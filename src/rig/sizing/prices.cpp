#include "rig/sizing/prices.h"

#include <fmt/format.h>

namespace ranpool::rig::sizing {
namespace {

using Json = nlohmann::ordered_json;
using Figure = std::optional<double>;

constexpr double kKwhOfAWattYear = 8.76;

Figure times(Figure one, Figure other) { return one && other ? Figure(*one * *other) : std::nullopt; }
Figure plus(Figure one, Figure other) { return one && other ? Figure(*one + *other) : std::nullopt; }
Json or_null(Figure figure) { return figure ? Json(*figure) : Json(); }

/// The total is null unless it has every item that the pool's has, so that the two compare.
Json bill(std::initializer_list<std::pair<int, Prices::Machine>> hosts, Figure cores, double gbps,
          const Prices& prices) {
  int machines = 0;
  Figure watts = 0;
  Figure purchase = 0;
  for (const auto& [count, each] : hosts) {
    if (count == 0) continue;
    machines += count;
    watts = plus(watts, times(count, each.watts));
    purchase = plus(purchase, times(count, each.price));
  }
  const Figure energy = times(times(watts, kKwhOfAWattYear), prices.kwh);
  const Figure fronthaul = times(gbps, prices.gbps_year);
  Figure total;
  if (purchase && (energy || !prices.kwh))
    total = *purchase + prices.years * (energy.value_or(0) + fronthaul.value_or(0));
  return {{"machines", machines},
          {"cores", cores ? Json(std::lround(*cores)) : Json()},
          {"watts", or_null(watts)},
          {"purchase", or_null(purchase)},
          {"energy_a_year", or_null(energy)},
          {"fronthaul_a_year", or_null(fronthaul)},
          {"total", or_null(total)}};
}

Prices::Machine or_else(const Prices::Machine& given, const Prices::Machine& other) {
  return {given.watts ? given.watts : other.watts, given.price ? given.price : other.price};
}

Json pool_bill(const protocol::Settings& settings, const Size& size, const Prices& prices) {
  const OtherHosts others(settings);
  Json json = {{"servers", size.servers}, {"site_hosts", others.sites}, {"upper_hosts", others.uppers}};
  json.update(bill({{size.servers, prices.server},
                    {others.sites, or_else(prices.site, prices.box)},
                    {others.uppers, or_else(prices.upper, prices.server)}},
                   size.cores() + others.cores, size.gbps, prices));
  return json;
}

Json boxes_bill(const protocol::Settings& settings, const std::vector<int>& boxes, const Prices& prices) {
  const bool has_cores = prices.box_cores || !prices.box_carriers;
  if (has_cores && std::ranges::min(boxes) == 0) return nullptr;
  const auto enough = [](int wanted, std::optional<int> each) {
    return each ? (wanted + *each - 1) / *each : 1;
  };
  int machines = 0;
  int cores = 0;
  for (int site = 0; site < std::ssize(boxes); ++site) {
    int carriers = 0;
    for (int index = 0; index < settings.carriers_per_site; ++index)
      carriers += settings.carrier(site, index).prbs > 0 ? 1 : 0;
    const int needed = boxes[site] + kOtherCoresOfABox;
    const int count = std::max(enough(needed, prices.box_cores), enough(carriers, prices.box_carriers));
    machines += count;
    cores += count * prices.box_cores.value_or(needed);
  }
  return bill({{machines, prices.box}}, has_cores ? Figure(cores) : std::nullopt, 0, prices);
}

std::string box_in_words(const Prices& prices) {
  std::vector<std::string> limits;
  if (prices.box_cores) limits.push_back(fmt::format("{} cores that run this software", *prices.box_cores));
  if (prices.box_carriers) limits.push_back(fmt::format("room for {} carriers", *prices.box_carriers));
  return (limits.empty()
              ? "one at each site, with just the cores that this software needs there"
              : fmt::format("as many as each site needs, each with {}", fmt::join(limits, " and "))) +
         "; no margin, no spare and no fronthaul";
}

std::string prices_in_words(const Prices& prices, const OtherHosts& others) {
  std::vector<std::string> given;
  const auto add = [&](Figure figure, std::string_view unit) {
    if (figure) given.push_back(fmt::format("{} {}", *figure, unit));
  };
  add(prices.server.price, "a server");
  add(prices.server.watts, "W a server");
  add(prices.box.price, "a box");
  add(prices.box.watts, "W a box");
  const auto add_host = [&](const Prices::Machine& own, const Prices::Machine& other, std::string_view name,
                            std::string_view like) {
    const Prices::Machine each = or_else(own, other);
    add(each.price, fmt::format("{}{}", name, own.price ? "" : like));
    add(each.watts, fmt::format("W {}{}", name, own.watts ? "" : like));
  };
  add_host(prices.site, prices.box, "a site's host", " as for a box");
  if (others.uppers > 0) add_host(prices.upper, prices.server, "an upper node's host", " as for a server");
  add(prices.kwh, "a kWh");
  add(prices.gbps_year, "a year for each Gbit/s of the shared link");
  if (given.empty()) return "none were given";
  return fmt::format(
      "{}. Machines draw those watts all day. Radios, switches, the map's store, the sites' own links, "
      "cooling, "
      "rent, staff and interest are left out",
      fmt::join(given, ", "));
}

}  // namespace

void add_comparison(Json& summary, const protocol::Settings& settings, const Size& size,
                    const std::vector<int>& boxes, const Prices& prices) {
  summary["comparison"] = nullptr;
  if (summary["held"] == false) return;
  summary["comparison"] = {{"years", prices.years},
                           {"pool", pool_bill(settings, size, prices)},
                           {"boxes", boxes_bill(settings, boxes, prices)}};
  summary["assumed"]["boxes"] = box_in_words(prices);
  summary["assumed"]["prices"] = prices_in_words(prices, OtherHosts(settings));
}

}  // namespace ranpool::rig::sizing
