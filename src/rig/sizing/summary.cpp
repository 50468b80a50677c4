#include "rig/sizing/summary.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "rig/report/figures.h"
#include "rig/scenario/site_loads.h"

namespace ranpool::rig::sizing {
namespace {

using Json = nlohmann::ordered_json;

Json limit(std::string_view by, const Need& need, std::string_view at_the_floor) {
  if (!need.too_small)
    return {{"by", at_the_floor}, {"least", need.least}, {"because", "the least possible size holds"}};
  const Verdict& less = *need.too_small;
  return {{"by", by},
          {"least", need.least},
          {"because", fmt::format("with {}, {}", describe(less.size), less.note)}};
}

Json site_limit(const Scenario& scenario, const Answer& answer) {
  if (!answer.site_link) {
    if (answer.size->site_gbps == scenario.settings.site_gbps)
      return {{"by", "nothing"}, {"because", "the sites' links hold, with the margin to spare"}};
    return {{"by", "one site's link"}, {"because", "a final run failed until the sites' links were faster"}};
  }
  Json json = limit("one site's link", *answer.site_link, "nothing");
  Scenario by_load = scenario;
  by_load.placement = Placement::kByLoad;
  const std::vector<double> weights = site_weights(by_load);
  json["busiest_site"] = std::ranges::max_element(weights) - weights.begin();
  return json;
}

Json saving(const Options& options, const Size& size, const std::vector<int>& boxes) {
  const int cores = std::accumulate(boxes.begin(), boxes.end(), 0);
  const auto [smallest, largest] = std::ranges::minmax(boxes);
  if (smallest == 0) return nullptr;
  const int without_spare = options.shapes.surviving_cores(size);
  return {{"cores", cores},
          {"smallest_box", smallest},
          {"largest_box", largest},
          {"pool_cores_without_spare", without_spare},
          {"cores_saved", cores - size.cores()},
          {"gain", static_cast<double>(cores) / size.cores()},
          {"gain_without_spare", static_cast<double>(cores) / without_spare}};
}

}  // namespace

std::string describe(const Size& size) {
  const auto rate = [](double gbps) { return gbps >= 100'000 ? "any" : fmt::format("{:g}", gbps); };
  return fmt::format("{} servers x {} cores, {} Gbit/s, {:g} a site", size.servers, size.cores_per_server,
                     rate(size.gbps), size.site_gbps);
}

Json summarise(const Scenario& scenario, const Options& options, const Answer& answer,
               const std::vector<int>& boxes) {
  const Size& size = answer.size.value();
  const Verdict& check = answer.check;
  Json confidence = {{"runs", check.runs},
                     {"held", check.runs - check.failures},
                     {"run_s", seconds(scenario.duration)},
                     {"assured_share", answer.assured_share()}};
  if (check.failures > 0) confidence["failure"] = check.note;
  return {{"mode", "simulated"},
          {"carriers", options.carriers},
          {"servers", size.servers},
          {"cores_per_server", size.cores_per_server},
          {"pool_cores", size.cores()},
          {"carriers_per_core", static_cast<double>(options.carriers) / size.cores()},
          {"fronthaul_gbps", size.gbps},
          {"site_gbps", size.site_gbps},
          {"margin", options.margin},
          {"survives", options.shapes.racks == 0 ? "any one server" : "any one rack"},
          {"limits",
           {{"pool_cores", limit("cores", answer.cores, "the number of servers")},
            {"fronthaul_gbps", limit("shared link", answer.link, "nothing")},
            {"site_gbps", site_limit(scenario, answer)}}},
          {"confidence", confidence},
          {"box_at_each_site", saving(options, size, boxes)}};
}

}  // namespace ranpool::rig::sizing
