#pragma once

#include <optional>
#include <span>

#include "protocol/settings.h"

/// A large site's carriers form several *groups*. Each has its own plans, pair of servers and shard, so that
/// neither one core nor two servers bound the site. The site keeps one key, one run and one ledger.
///
/// No two groups of a site have the same shard. So a shard takes its group for the site, and a user's blocks
/// are in one shard of any server. See journal/groups-of-carriers.md.
namespace ranpool::protocol {

/// At its peak, in 100 MHz carriers of one layer.
double size_of(const Carrier& carrier);
/// The group's part of its site, by size. So it is also its part of the site's fair share.
double share_of(const Settings& settings, int site, int group);
/// Of all sites.
int count_groups(const Settings& settings);
/// Otherwise each server owns a group.
inline bool is_sparse(const Settings& settings) {
  return settings.sites < settings.servers && count_groups(settings) < settings.servers;
}
/// The end of the site's places from `first` on that the shard has, for answers that come in pages. Without
/// any it must not answer, since its "none" would pass for the server's word.
std::optional<std::uint32_t> end_of_page(const Settings& settings, int shard, int site, std::uint32_t first);

/// Appends a group for each of one site's carriers that has none yet. The largest goes first, to the first
/// group in which it stays within `largest`, or else to a new one while there are fewer than `most`.
void deal_to_groups(std::span<const Carrier> carriers, double largest, int most,
                    std::vector<std::uint8_t>& groups);

}  // namespace ranpool::protocol
