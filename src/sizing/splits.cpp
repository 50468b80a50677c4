#include "sizing/splits.h"

#include <fmt/core.h>

#include "check/report/split.h"
#include "rig/scenario/document.h"
#include "sizing/summary.h"

namespace ranpool::rig::sizing {
namespace {

using Json = nlohmann::ordered_json;

Json recommendation(const Json& pool, const Json& radio) {
  const auto choose = [](bool layers, const std::string& because) -> Json {
    return {{"name", split_name(layers)}, {"because", because}};
  };
  const bool with_layers = radio["held"];
  if (pool["held"] == false && !with_layers) return nullptr;
  if (pool["held"] == false || !with_layers) {
    return choose(with_layers, fmt::format("No size holds with `{}`: {}.", split_name(!with_layers),
                                           (with_layers ? pool : radio)["failure"].get<std::string>()));
  }
  const auto of = [](const Json& split, const char* key) { return split[key].get<double>(); };
  // Without prices, twice the cores weigh as much as twice the link.
  const bool is_priced = !pool["bill"]["total"].is_null();
  const auto cost = [&](const Json& split) {
    return std::pair(is_priced ? of(split["bill"], "total") : 0,
                     (of(split, "pool_cores") + of(split, "site_added_cores")) * of(split, "fronthaul_gbps"));
  };
  const bool layers = cost(radio) < cost(pool);
  const Json& best = layers ? radio : pool;
  const Json& rest = layers ? pool : radio;
  std::string because = fmt::format(
      "It needs {:g} pool cores against {:g}, and {:g} Gbit/s against {:g}. Beside their FFTs, the sites "
      "spend {:.2f} cores in all against {:.2f}.",
      of(best, "pool_cores"), of(rest, "pool_cores"), of(best, "fronthaul_gbps"), of(rest, "fronthaul_gbps"),
      of(best, "site_added_cores"), of(rest, "site_added_cores"));
  if (is_priced)
    because += fmt::format(" It costs {:.0f} against {:.0f}.", cost(best).first, cost(rest).first);
  if (layers) because += " Each site must be able to equalise, which a plain 7-2x radio cannot.";
  return choose(layers, because);
}

}  // namespace

Json split_of(const Scenario& scenario) {
  return split_figures(scenario.settings, scenario.traffic.uplink_load * (1 + scenario.traffic.target_bler));
}

Scenario with_other_split(Scenario scenario) {
  protocol::Settings& settings = scenario.settings;
  settings.phy.combine_at_radio = !settings.phy.combine_at_radio;
  settings.by_symbol = false;
  static_cast<void>(parse_scenario(to_yaml(scenario)));
  return scenario;
}

Json priced_split(const Scenario& scenario, const Answer& estimate, const Prices& prices) {
  if (!estimate.size || !estimate.check.held) return impossible_split(estimate.check.note);
  Json json = {{"held", true}, {"mode", "estimated"}, {"pool_cores", estimate.size->cores()}};
  json.update(figures_of(*estimate.size));
  json.update(split_of(scenario));
  json["bill"] = pool_bill(scenario.settings, *estimate.size, prices);
  return json;
}

Json impossible_split(const std::string& because) { return {{"held", false}, {"failure", because}}; }

void add_splits(Json& summary, const Json& own, const Json& other) {
  const bool has_layers = summary["split"]["name"] == split_name(true);
  const Json& pool = has_layers ? other : own;
  const Json& radio = has_layers ? own : other;
  summary["splits"] = {{split_name(false), pool}, {split_name(true), radio}};
  summary["recommended_split"] = recommendation(pool, radio);
}

}  // namespace ranpool::rig::sizing
