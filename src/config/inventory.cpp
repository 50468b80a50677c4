#include "config/inventory.h"

#include <fmt/format.h>

#include <set>

#include "config/deployment.h"
#include "config/forms.h"
#include "config/shape.h"
#include "config/tdd.h"

namespace ranpool::config {
namespace {

std::string in_quotes(const std::string& name) {
  std::string text = "\"";
  for (const char c : name) text.append(c == '"' ? 2 : 1, c);
  return text + '"';
}

}  // namespace

std::string Inventory::csv() const {
  const bool has_names = !sites.empty() && !sites.front().carriers.front().name.empty();
  // The rarer columns only where they say something, since stored configurations are compared as text.
  const auto needs = [this](Column column, auto has_it) {
    return (column != Column::kPattern && !reading.headings[column].empty()) ||
           std::ranges::any_of(sites,
                               [&](const Site& site) { return std::ranges::any_of(site.carriers, has_it); });
  };
  const bool has_patterns =
      needs(Column::kPattern, [](const Carrier& its) { return !its.own_pattern.empty(); });
  const bool has_special =
      needs(Column::kSpecialSlot, [](const Carrier& its) { return its.special_slot.is_stated(); });
  const bool has_offsets = needs(Column::kOffset, &Carrier::offset_to_carrier);
  std::string text = fmt::format("{}{}{}{}{}{}\n", kSavedHeader, busy_hours() > 0 ? ",busy_hour" : "",
                                 has_patterns ? ",tdd_pattern" : "", has_special ? ",special_slot" : "",
                                 has_offsets ? ",offset_to_carrier" : "", has_names ? ",cell" : "");
  for (const Site& site : sites) {
    for (const Carrier& carrier : site.carriers) {
      text += fmt::format(
          "{},{},{},{},{},{},{},{},{},{}", in_quotes(site.name), carrier.prbs, carrier.antennas,
          static_cast<double>(site.fibre_delay) / form::kKilometres, fmt::join(carrier.utilisation, ","),
          carrier.scs_khz, kDuplexWords.at(static_cast<std::size_t>(carrier.duplex)), carrier.ul_layers,
          carrier.dl_layers, kBlockCheckWords.at(static_cast<std::size_t>(carrier.block_check)));
      if (carrier.busy_hour) text += fmt::format(",{}", *carrier.busy_hour);
      if (has_patterns) text += fmt::format(",{}", carrier.own_pattern);
      if (has_special) text += "," + text_of(carrier.special_slot);
      if (has_offsets) text += fmt::format(",{}", carrier.offset_to_carrier);
      text += (has_names ? "," + in_quotes(carrier.name) : "") + '\n';
    }
  }
  return text;
}

int Inventory::busy_hours() const {
  std::set<int> hours;
  for (const Site& site : sites) {
    for (const Carrier& carrier : site.carriers) {
      if (carrier.busy_hour) hours.insert(*carrier.busy_hour);
    }
  }
  return static_cast<int>(hours.size());
}

std::string Inventory::reading_text() const {
  if (busy_hours() == 0) return reading.text();
  return reading.text() + " Every carrier plays its own busy-hour load at once" +
         (busy_hours() > 1 ? ", although their hours differ, so the load is higher than in any one hour."
                           : ".");
}

bool is_saved_with_one_antenna_count(std::string_view table) {
  return table.starts_with("site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util\n\"");
}

void size_by_inventory(Deployment& deployment) {
  const std::vector<Inventory::Site>& sites = deployment.inventory.sites;
  protocol::Settings& settings = deployment.settings;
  settings.sites = static_cast<int>(sites.size());
  settings.carriers_per_site = 0;
  settings.site_fibre.clear();
  for (const Inventory::Site& site : sites) {
    settings.carriers_per_site = std::max(settings.carriers_per_site, static_cast<int>(site.carriers.size()));
    settings.site_fibre.push_back(site.fibre_delay);
  }
  std::vector<protocol::Carrier>& each = settings.each_carrier;
  each.assign(settings.carriers(), {});
  for (std::size_t site = 0; site < sites.size(); ++site)
    std::ranges::copy(sites[site].carriers, &each[site * settings.carriers_per_site]);
  take_extremes(settings);
}

}  // namespace ranpool::config
