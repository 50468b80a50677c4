#include "config/inventory.h"

#include <fmt/format.h>

#include <set>

#include "config/deployment.h"
#include "config/forms.h"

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
  std::string text =
      fmt::format("{}{}{}\n", kSavedHeader, busy_hours() > 0 ? ",busy_hour" : "", has_names ? ",cell" : "");
  for (const Site& site : sites) {
    for (const Carrier& carrier : site.carriers) {
      text += fmt::format(
          "{},{},{},{},{},{},{},{},{},{}{}{}\n", in_quotes(site.name), carrier.prbs, carrier.antennas,
          static_cast<double>(site.fibre_delay) / form::kKilometres, fmt::join(carrier.utilisation, ","),
          carrier.scs_khz, kDuplexWords.at(static_cast<std::size_t>(carrier.duplex)), carrier.ul_layers,
          carrier.dl_layers, kBlockCheckWords.at(static_cast<std::size_t>(carrier.block_check)),
          carrier.busy_hour ? fmt::format(",{}", *carrier.busy_hour) : "",
          has_names ? "," + in_quotes(carrier.name) : "");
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
  settings.fibre_delay = 0;
  settings.site_fibre.clear();
  for (const Inventory::Site& site : sites) {
    settings.carriers_per_site = std::max(settings.carriers_per_site, static_cast<int>(site.carriers.size()));
    settings.fibre_delay = std::max(settings.fibre_delay, site.fibre_delay);
    settings.site_fibre.push_back(site.fibre_delay);
  }
  using protocol::Carrier;
  std::vector<Carrier>& each = settings.each_carrier;
  each.assign(settings.carriers(), {});
  for (std::size_t site = 0; site < sites.size(); ++site)
    std::ranges::copy(sites[site].carriers, &each[site * settings.carriers_per_site]);
  const auto most = [&](auto field) { return std::ranges::max(each, {}, field).*field; };
  settings.prbs = most(&Carrier::prbs);
  settings.phy.antennas = most(&Carrier::antennas);
  settings.ul_layers = most(&Carrier::ul_layers);
  settings.dl_layers = most(&Carrier::dl_layers);
  settings.block_check = most(&Carrier::block_check);
  settings.scs_khz = std::ranges::min(each, {}, &Carrier::scs_khz).scs_khz;
}

}  // namespace ranpool::config
