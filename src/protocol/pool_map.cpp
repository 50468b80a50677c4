#include "protocol/pool_map.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/random.h"

namespace ranpool::protocol {
namespace {

// More standbys make a crash lighter on each, and each costs its owner a stream of heartbeats.
constexpr int kFewestStandbys = 5;
constexpr int kMostStandbys = 8;
constexpr std::uint64_t kRendezvousLabel = 0x72656E64;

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

// Whom a server meets in one round of a round-robin tournament; itself if it has a bye. The relation is
// mutual, so two shards stand by for each other, and one datagram carries the one's copies and the other's
// receipts.
int opponent(int server, int round, int servers) {
  const int circle = (servers - 1) | 1;
  if (server == circle) return round;
  const int other = (2 * round - server + circle) % circle;
  return other == server && circle < servers ? circle : other;
}

}  // namespace

PoolMap::PoolMap(const Settings& settings)
    : settings_(settings), weights_(relative_weights(settings)), pairs_(settings.sites) {
  const int servers = settings.servers;
  const std::vector<int> owners = choose_owners(weights_, servers);
  struct Standby {
    NodeId id;
    double load = 0;
  };
  std::vector<std::vector<Standby>> standbys(servers);
  for (const int site :
       sorted_range(0, settings.sites, [&](int a, int b) { return weights_[a] > weights_[b]; })) {
    const int owner = owners[site];
    std::vector<Standby>& all = standbys[owner];
    if (all.empty()) {
      for (const NodeId id : standbys_of(NodeId::server(owner))) all.push_back({id});
    }
    // Each shard has its own stretch of them, and within that the sites are spread by weight.
    const auto count = static_cast<int>(all.size());
    const int shard = settings.shard_of_site(site);
    const int first = shard * count / settings.shards;
    const int end = std::max(first + 1, ((shard + 1) * count + settings.shards - 1) / settings.shards);
    Standby& standby = *std::ranges::min_element(
        all.begin() + first, all.begin() + end, {},
        [&](const auto& one) { return std::pair(one.load, (one.id.index() - owner + servers) % servers); });
    standby.load += weights_[site];
    pairs_[site] = {NodeId::server(owner), standby.id};
  }
}

std::vector<NodeId> PoolMap::standbys_of(NodeId owner) const {
  const int rounds = (settings_.servers - 1) | 1;
  const int wanted = std::min(rounds, std::clamp(settings_.shards, kFewestStandbys, kMostStandbys));
  std::vector<NodeId> chosen;
  for (int place = 0; place < wanted; ++place) {
    for (int skipped = 0; skipped < rounds; ++skipped) {
      const int round = (place * rounds / wanted + skipped) % rounds;
      const NodeId other = NodeId::server(opponent(owner.index(), round, settings_.servers));
      if (!settings_.apart(owner, other) || std::ranges::count(chosen, other) > 0) continue;
      chosen.push_back(other);
      break;
    }
  }
  if (chosen.empty()) {
    throw InputError(owner.name() +
                     " shares a host or a rack with every other server, so nothing that it decodes could be "
                     "acknowledged: put the servers on at least two hosts, and in two of pool.domains");
  }
  return chosen;
}

// Those that can replace either member come first, since a whole rack may fail.
std::uint64_t PoolMap::spare_rank(int site, NodeId server) const {
  const bool fits_both =
      settings_.apart(server, pair(site).owner) && settings_.apart(server, pair(site).standby);
  return mix(mix(kRendezvousLabel, site), server.index()) >> 1 | (fits_both ? 0 : std::uint64_t{1} << 63);
}

std::vector<NodeId> PoolMap::ranking(int site) const {
  std::vector<std::pair<std::uint64_t, NodeId>> spares;
  for (int index = 0; index < settings_.servers; ++index) {
    const NodeId server = NodeId::server(index);
    if (!pair(site).has(server)) spares.emplace_back(spare_rank(site, server), server);
  }
  std::ranges::sort(spares);
  std::vector<NodeId> all = {pair(site).owner, pair(site).standby};
  for (const auto& [rank, server] : spares) all.push_back(server);
  return all;
}

}  // namespace ranpool::protocol
