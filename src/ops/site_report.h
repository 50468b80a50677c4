#pragma once

#include <map>
#include <set>

#include "ops/watched.h"

namespace ranpool::ops {

inline constexpr const char* kSitesPage = "/sites";

/// What a site tells `ranpool pool status` on that page.
struct SiteReport {
  /// The numbers of an owner and its standby. Each group of a large site has its own.
  std::set<std::pair<int, int>> pairs;
  /// So far, by node::kLatencyBounds, and then the later ones.
  std::array<std::int64_t, node::kLatencyBounds.size() + 1> verdicts = {};
};

SiteReport report_of(const Watched& site);
std::string write_site_reports(const std::vector<Watched>& nodes);
/// By site. Empty if that is no such page.
std::map<int, SiteReport> read_site_reports(const std::string& page);

}  // namespace ranpool::ops
