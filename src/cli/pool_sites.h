#pragma once

#include <map>

#include "ops/site_report.h"
#include "protocol/settings.h"

namespace ranpool::cli {

using SiteReports = std::map<int, ops::SiteReport>;

/// For `ranpool pool status`: each site's pair, and how soon the verdicts between the two readings came.
void print_sites(const protocol::Settings& settings, const SiteReports& before, const SiteReports& after);

}  // namespace ranpool::cli
