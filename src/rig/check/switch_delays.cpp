#include "rig/check/switch_delays.h"

#include <algorithm>
#include <utility>

namespace ranpool::rig {
namespace {

/// A switch that stays behind has a record for each batch, and each overlaps the one before.
void append(std::vector<history::Late>& spans, const history::Late& late) {
  if (spans.empty() || late.from > spans.back().to || late.from < spans.back().from) spans.push_back(late);
  spans.back().to = std::max(spans.back().to, late.to);
}

}  // namespace

std::vector<history::Late> without_overlap(std::vector<history::Late> spans) {
  std::ranges::sort(spans, {}, &history::Late::from);
  std::vector<history::Late> merged;
  for (const history::Late& span : spans) {
    if (merged.empty() || span.from >= merged.back().to) merged.push_back(span);
    merged.back().to = std::max(merged.back().to, span.to);
  }
  return merged;
}

void SwitchDelays::add(const history::Late& late) {
  for (int site = late.first_site; site < std::ssize(sites_); ++site) {
    const int bit = site - late.first_site;
    if (late.sites != 0 && (bit >= history::Late::kSitesEach || (late.sites >> bit & 1) == 0)) continue;
    append(sites_[site].either_way, late);
    if (!late.is_uplink) append(sites_[site].towards_it, late);
  }
}

void SwitchDelays::finish() {
  for (OfSite& site : sites_) {
    for (auto* spans : {&site.either_way, &site.towards_it}) *spans = without_overlap(std::move(*spans));
  }
}

}  // namespace ranpool::rig
