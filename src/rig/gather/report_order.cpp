#include "rig/gather/report_order.h"

#include <algorithm>

namespace ranpool::rig {

void ReportOrder::note(int site, Nanos time) {
  if (site < std::ssize(sites_)) sites_[site].latest = std::max(sites_[site].latest, time);
}

void ReportOrder::on_report(NodeId node, const history::Report& report) {
  if (report.site >= sites_.size()) return;
  Site& site = sites_[report.site];
  std::vector<Sent>& sent = site.sent[report.boot];
  if (node == NodeId::site(report.site)) {
    if (sent.empty() || (report.slot > sent.back().slot && site.latest > sent.back().latest))
      sent.push_back({report.slot, site.latest});
    return;
  }
  const auto later = std::ranges::upper_bound(sent, report.slot, {}, &Sent::slot);
  if (later == sent.begin()) return;
  Nanos& heard = site.heard.try_emplace(node, kLongAgo).first->second;
  heard = std::max(heard, std::prev(later)->latest);
}

Nanos ReportOrder::floor_of(NodeId upper, UserId user) const {
  const std::size_t site = user / settings_->users_per_site();
  return site < sites_.size() && sites_[site].heard.contains(upper) ? sites_[site].heard.at(upper) : kLongAgo;
}

}  // namespace ranpool::rig
