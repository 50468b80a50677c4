#include "daemon/editions.h"

#include <fmt/core.h>

#include "base/error.h"
#include "daemon/applied.h"

namespace ranpool::daemon {

const protocol::Settings& Editions::take(protocol::Revision least, const std::stop_token& stop) {
  const membership::Configuration stored =
      fetch_configuration(folder_, at_start_.settings.epoch, least, stop);
  if (const auto saved = try_applied(folder_); saved && saved->revision() < stored.revision())
    stored.require_descent_from(*saved);
  if (stored.stops != at_start_.settings.stops) {
    // The next start must get by with the folder as it is now.
    config::Deployment next_start = config::read_deployment(folder_);
    stored.lay_over(next_start);
    save_applied(folder_, stored);
    must_restart_ = true;
    throw InputError(fmt::format("version {} of the configuration takes a restart", stored.version));
  }
  const protocol::Settings& last = editions_.empty() ? at_start_.settings : editions_.back().widest;
  config::Deployment next = newest();
  next.settings = last;
  stored.lay_over(next);
  std::vector<std::string> names(next.settings.sites);
  for (int site = 0; site < next.settings.sites; ++site) names[site] = next.site_name(site);
  const protocol::Edition& edition = editions_.emplace_back(next.settings, last, std::move(names));
  newest_ = std::move(next);
  // First, so that the next life knows each site whose blocks this one spools.
  try {
    save_applied(folder_, stored);
  } catch (const std::runtime_error& error) {
    news_.post({true, fmt::format("its next start will have an old configuration: {}", error.what())});
  }
  keys_.cover(edition.exact.sites);
  known_map_.publish(edition);
  const protocol::Settings& now = edition.exact;
  news_.post(
      {false, fmt::format("configuration version {}: {} servers, {} sites with {} carriers, {} upper nodes",
                          now.version, now.servers, now.sites, now.real_carriers(), now.uppers)});
  return now;
}

}  // namespace ranpool::daemon
