#include "config/inventory.h"

#include <fmt/format.h>

#include "config/deployment.h"
#include "config/forms.h"

namespace ranpool::config {

std::string Inventory::csv() const {
  std::string text(kSavedHeader);
  for (const Site& site : sites) {
    std::string name;
    for (const char c : site.name) name.append(c == '"' ? 2 : 1, c);
    for (const Carrier& carrier : site.carriers) {
      text += fmt::format("\"{}\",{},{},{},{}\n", name, carrier.prbs, carrier.antennas,
                          static_cast<double>(site.fibre_delay) / form::kKilometres,
                          fmt::join(carrier.utilisation, ","));
    }
  }
  return text;
}

double Inventory::utilisation(Direction direction) const {
  double used = 0;
  double all = 0;
  for (const Site& site : sites) {
    for (const Carrier& carrier : site.carriers) {
      used += carrier.prbs * carrier.utilisation.at(static_cast<std::size_t>(direction));
      all += carrier.prbs;
    }
  }
  return std::min(used / all, 1.0);
}

void size_by_inventory(Deployment& deployment) {
  const std::vector<Inventory::Site>& sites = deployment.inventory.sites;
  protocol::Settings& settings = deployment.settings;
  settings.sites = static_cast<int>(sites.size());
  settings.carriers_per_site = settings.prbs = settings.phy.antennas = 0;
  settings.fibre_delay = 0;
  settings.site_fibre.clear();
  for (const Inventory::Site& site : sites) {
    settings.carriers_per_site = std::max(settings.carriers_per_site, static_cast<int>(site.carriers.size()));
    settings.fibre_delay = std::max(settings.fibre_delay, site.fibre_delay);
    settings.site_fibre.push_back(site.fibre_delay);
  }
  settings.each_carrier.clear();
  const protocol::Carrier usual = settings.carrier(0);
  settings.each_carrier.resize(settings.carriers());
  for (std::size_t site = 0; site < sites.size(); ++site) {
    std::size_t id = site * settings.carriers_per_site;
    for (const Inventory::Carrier& carrier : sites[site].carriers) {
      settings.each_carrier[id] = usual;
      settings.each_carrier[id++].prbs = carrier.prbs;
      settings.prbs = std::max(settings.prbs, carrier.prbs);
      settings.phy.antennas = std::max(settings.phy.antennas, carrier.antennas);
    }
  }
  for (protocol::Carrier& carrier : settings.each_carrier) carrier.antennas = settings.phy.antennas;
}

}  // namespace ranpool::config
