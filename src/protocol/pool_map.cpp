#include "protocol/pool_map.h"

#include <algorithm>
#include <numeric>

namespace ranpool::protocol {
namespace {

std::vector<double> relative_weights(const Settings& settings) {
  std::vector<double> weights = settings.site_weights;
  const double sum = std::reduce(weights.begin(), weights.end());
  if (sum <= 0) {
    weights.assign(settings.sites, 1.0);
    return weights;
  }
  for (double& weight : weights) weight *= settings.sites / sum;
  return weights;
}

template <typename Less>
std::vector<int> sorted_range(int first, int count, Less less) {
  std::vector<int> indices(count);
  std::iota(indices.begin(), indices.end(), first);
  std::ranges::stable_sort(indices, less);
  return indices;
}

// Each run of as many neighbouring sites as there are servers is dealt one to a server, so that a surge
// scatters. Within a run the heaviest site goes to the lightest server, and the most uneven runs go first.
std::vector<int> choose_owners(const std::vector<double>& weights, int servers) {
  const int sites = static_cast<int>(weights.size());
  const auto heavier = [&](int a, int b) { return weights[a] > weights[b]; };
  std::vector<std::vector<int>> runs;
  for (int first = 0; first < sites; first += servers) {
    runs.push_back(sorted_range(first, std::min(servers, sites - first), heavier));
  }
  std::ranges::stable_sort(runs, [&](const auto& a, const auto& b) { return heavier(a[0], b[0]); });

  std::vector<int> owners(sites);
  std::vector<double> load(servers);
  for (const std::vector<int>& run : runs) {
    const std::vector<int> lightest =
        sorted_range(0, servers, [&](int a, int b) { return load[a] < load[b]; });
    for (std::size_t rank = 0; rank < run.size(); ++rank) {
      owners[run[rank]] = lightest[rank];
      load[lightest[rank]] += weights[run[rank]];
    }
  }
  return owners;
}

}  // namespace

PoolMap::PoolMap(const Settings& settings)
    : count_(std::min(settings.servers, kMaxCandidates)),
      weights_(relative_weights(settings)),
      servers_(settings.sites * count_) {
  const std::vector<int> owners = choose_owners(weights_, settings.servers);
  const int others = static_cast<int>(count_) - 1;
  // Each server's sites are spread by weight over its standbys, so that a crash scatters too.
  std::vector<std::vector<double>> standing_by(settings.servers, std::vector<double>(others));
  for (const int site :
       sorted_range(0, settings.sites, [&](int a, int b) { return weights_[a] > weights_[b]; })) {
    const int owner = owners[site];
    std::vector<double>& load = standing_by[owner];
    const auto first = static_cast<int>(std::ranges::min_element(load) - load.begin());
    load[first] += weights_[site];
    servers_[site * count_] = NodeId::server(owner);
    for (int rank = 0; rank < others; ++rank) {
      servers_[site * count_ + 1 + rank] =
          NodeId::server((owner + 1 + (first + rank) % others) % settings.servers);
    }
  }
}

}  // namespace ranpool::protocol
