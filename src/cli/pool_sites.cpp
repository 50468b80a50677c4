#include "cli/pool_sites.h"

#include <numeric>

#include "cli/numbers.h"

namespace ranpool::cli {
namespace {

using Verdicts = decltype(ops::SiteReport::verdicts);

void print_pairs(const SiteReports& reports) {
  std::map<int, std::map<int, std::set<int>>> owned;  // by owner and standby
  for (const auto& [site, report] : reports) {
    for (const auto& [owner, standby] : report.pairs) owned[owner][standby].insert(site);
  }
  for (const auto& [owner, by_standby] : owned) {
    std::vector<std::string> parts;
    for (const auto& shared : by_standby) {
      const auto has = [&](int site) { return shared.second.contains(site); };
      parts.push_back(fmt::format("{} with {}", numbers_where(*shared.second.rbegin() + 1, has),
                                  NodeId::server(shared.first).name()));
    }
    fmt::print("{} owns sites {}\n", NodeId::server(owner).name(), fmt::join(parts, "; "));
  }
}

void print_offices(const protocol::Settings& settings, const SiteReports& reports) {
  const int offices = settings.count_offices();
  for (int office = 0; offices > 1 && office < offices; ++office) {
    const auto has = [&](int server) { return settings.office_of(NodeId::server(server)) == office; };
    const auto has_both = [&](const auto& pair) { return has(pair.first) && has(pair.second); };
    const std::string sites = numbers_where(settings.sites, [&](int site) {
      return reports.contains(site) && std::ranges::any_of(reports.at(site).pairs, has_both);
    });
    int first = 0;
    while (!has(first)) ++first;
    fmt::print("Office {} has servers {}{}\n", settings.office_name(NodeId::server(first)),
               numbers_where(settings.servers, has),
               sites.empty() ? "" : ", and BOTH copies of sites " + sites);
  }
}

std::int64_t count_of(const Verdicts& verdicts) { return std::reduce(verdicts.begin(), verdicts.end()); }

/// The first bucket by which that share had come.
std::size_t bucket_of(const Verdicts& verdicts, double share) {
  Verdicts so_far = {};
  std::partial_sum(verdicts.begin(), verdicts.end(), so_far.begin());
  return std::ranges::lower_bound(so_far, share * static_cast<double>(so_far.back())) - so_far.begin();
}

std::string time_of(std::size_t bucket) {
  const bool is_bounded = bucket < node::kLatencyBounds.size();
  return fmt::format("{} {} us", is_bounded ? "within" : "after",
                     (is_bounded ? node::kLatencyBounds[bucket] : node::kLatencyBounds.back()) / micros(1));
}

void print_latency(const SiteReports& before, const SiteReports& after) {
  Verdicts all = {};
  std::pair<std::size_t, int> slowest;  // its bucket and its site
  for (const auto& [site, report] : after) {
    if (!before.contains(site)) continue;
    Verdicts its = {};
    std::ranges::transform(report.verdicts, before.at(site).verdicts, its.begin(), std::minus());
    // It has rebooted meanwhile.
    if (std::ranges::min(its) < 0 || count_of(its) == 0) continue;
    std::ranges::transform(all, its, all.begin(), std::plus());
    slowest = std::max(slowest, {bucket_of(its, 1), site});
  }
  if (count_of(all) == 0) return fmt::print("No site had a verdict just now.\n");
  fmt::print("Of {} verdicts just now, half came {}, 99% {}, and the slowest {}, at {}.\n", count_of(all),
             time_of(bucket_of(all, 0.5)), time_of(bucket_of(all, 0.99)), time_of(slowest.first),
             NodeId::site(slowest.second).name());
}

}  // namespace

void print_sites(const protocol::Settings& settings, const SiteReports& before, const SiteReports& after) {
  if (after.empty()) return;
  print_pairs(after);
  print_offices(settings, after);
  print_latency(before, after);
}

}  // namespace ranpool::cli
