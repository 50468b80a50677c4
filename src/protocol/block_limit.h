#pragma once

#include "protocol/composer.h"
#include "protocol/port_shares.h"

namespace ranpool::protocol {

/// The widest uplink block that a MAC should make: its samples cross the shared link, the site's own and a
/// server's port within a slot. That is the whole carrier on all but thin links. A block up to twice as large
/// waits for the dealer's credit, and a larger one could never be on time, so it is refused.
inline int most_block_prbs(const Settings& settings) {
  const double bytes = std::min(std::min(settings.link_gbps, settings.site_gbps) / 8 * kSlotTime,
                                static_cast<double>(PortShares(settings).uplink));
  int prbs = settings.prbs;
  // The narrowest block that holds its own check at any MCS.
  constexpr int kLeastPrbs = 4;
  while (prbs > kLeastPrbs && static_cast<double>(uplink_bytes(settings, prbs, phy::kMaxMcs)) > bytes) --prbs;
  return prbs;
}

/// A site's plan, its marks and the headers of its last datagram cross the link whatever is granted.
inline constexpr std::int64_t kUplinkBytesPerSite = 520;

/// With more sites, those messages would leave the link no room for any block.
inline int most_sites_on_link(const Settings& settings) {
  constexpr double kMostOfLink = 0.9;
  return static_cast<int>(kMostOfLink * settings.link_gbps / 8 * kSlotTime / kUplinkBytesPerSite);
}

}  // namespace ranpool::protocol
