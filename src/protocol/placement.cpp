#include "protocol/placement.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/error.h"
#include "base/random.h"

namespace ranpool::protocol {
namespace {

// More standbys make a crash lighter on each, and each costs its owner a stream of heartbeats.
constexpr int kFewestStandbys = 3;
constexpr int kMostStandbys = 8;
// In sites of mean weight: the packets of one that is idle, and what it is worth to keep neighbours apart.
constexpr double kIdleSite = 0.5;
constexpr double kBesideANeighbour = 8;
// A move that lightens a standby by less than this share is not worth a shard's smaller batches.
constexpr double kLeastGain = 0.05;
// The part of a site's work that its standby has too.
constexpr double kStandbyWork = 0.3;
constexpr int kSmallPool = 8;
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

// Each server's opponents in a few rounds that are spread over the tournament.
std::vector<std::vector<NodeId>> choose_standbys(const Settings& settings) {
  const int servers = settings.servers;
  const int rounds = (servers - 1) | 1;
  const int wanted = std::min(rounds, std::clamp(settings.shards, kFewestStandbys, kMostStandbys));
  std::vector<std::vector<NodeId>> chosen(servers);
  const auto suits = [&](int owner, int other) {
    return settings.apart(NodeId::server(owner), NodeId::server(other)) &&
           std::ranges::count(chosen[owner], NodeId::server(other)) == 0;
  };
  for (int place = 0; place < wanted; ++place) {
    const int round = place * rounds / wanted;
    // Those whose opponent is in their own failure domain meet each other. Later rounds would lead them all
    // to the same few servers.
    std::vector<int> met(servers);
    std::vector<int> waiting;
    for (int server = 0; server < servers; ++server) {
      met[server] = opponent(server, round, servers);
      if (met[server] == server || settings.apart(NodeId::server(server), NodeId::server(met[server])))
        continue;
      const auto match = std::ranges::find_if(
          waiting, [&](int other) { return suits(server, other) && suits(other, server); });
      if (match == waiting.end()) {
        waiting.push_back(server);
        continue;
      }
      std::tie(met[server], met[*match]) = std::pair(*match, server);
      waiting.erase(match);
    }
    for (int server = 0; server < servers; ++server) {
      int other = met[server];
      for (int skipped = 1; skipped < rounds && !suits(server, other); ++skipped)
        other = opponent(server, (round + skipped) % rounds, servers);
      if (suits(server, other)) chosen[server].push_back(NodeId::server(other));
    }
  }
  return chosen;
}

// Each shard has its own stretch of the owner's standbys. Returns a place among all of them.
int lightest_standby(const Settings& settings, const std::vector<NodeId>& standbys,
                     const std::vector<double>& loads, int owner, int shard) {
  const auto count = static_cast<int>(standbys.size());
  const auto rank = [&](int place) {
    return std::pair(loads[place], (standbys[place].index() - owner + settings.servers) % settings.servers);
  };
  int best = shard * count / settings.shards;
  for (int place = best + 1; place * settings.shards < (shard + 1) * count; ++place) {
    if (rank(place) < rank(best)) best = place;
  }
  return best;
}

// Shards are chosen by their packets, which can leave most of an owner's work to one standby, and that one
// must keep the time for it. So sites move to the owner's lightest standby while that lightens the heaviest.
// A site keeps its shard, which is stored.
void even_out(std::vector<Pair>& pairs, const std::vector<int>& sites, const std::vector<double>& weights,
              const std::vector<NodeId>& standbys, std::vector<double> loads) {
  while (!sites.empty()) {
    const auto [lightest, heaviest] = std::ranges::minmax_element(loads);
    const double gap = *heaviest - *lightest;
    if (gap <= 2 * kLeastGain * *heaviest) return;
    const NodeId from = standbys[heaviest - loads.begin()];
    const NodeId to = standbys[lightest - loads.begin()];
    // One site goes, and one may come back. The gain is what the heavier of the two then has less.
    std::tuple best(kLeastGain * *heaviest, -1, -1);
    const auto consider = [&](int site, int back) {
      const double moved = weights[site] - (back < 0 ? 0 : weights[back]);
      best = std::max(best, std::tuple(std::min(moved, gap - moved), site, back));
    };
    for (const int site : sites) {
      if (pairs[site].standby != from) continue;
      consider(site, -1);
      for (const int back : sites) {
        if (pairs[back].standby == to) consider(site, back);
      }
    }
    const auto [gain, site, back] = best;
    if (site < 0) return;
    const double moved = weights[site] - (back < 0 ? 0 : weights[back]);
    pairs[site].standby = to;
    if (back >= 0) pairs[back].standby = from;
    *heaviest -= moved;
    *lightest += moved;
  }
}

// In a small pool a crash moves many sites to each survivor, and a hash would deal them unevenly. So each
// site, the heaviest first, takes the spare that is lightest once either server of its pair is lost.
std::vector<NodeId> choose_first_spares(const Settings& settings, const std::vector<Pair>& pairs,
                                        const std::vector<double>& weights, const std::vector<int>& sites) {
  const int servers = settings.servers;
  if (servers > kSmallPool || settings.sites <= 2 * servers) return {};
  // By the server that is lost: each survivor's work, and what each owner leaves to each standby.
  struct After {
    std::array<double, kSmallPool> work{};
    std::array<std::array<double, kSmallPool>, kSmallPool> left{};

    void stand_by(NodeId owner, NodeId standby, double weight) {
      work[standby.index()] += kStandbyWork * weight;
      left[owner.index()][standby.index()] += weight;
    }
    double load(NodeId owner, NodeId standby) const {
      return work[standby.index()] + (1 - kStandbyWork) * left[owner.index()][standby.index()];
    }
  };
  std::vector<After> after(servers);
  for (const int site : sites) {
    const auto [owner, standby] = pairs[site];
    for (int lost = 0; lost < servers; ++lost) {
      after[lost].work[(lost == owner.index() ? standby : owner).index()] += weights[site];
      if (!pairs[site].has(NodeId::server(lost))) after[lost].stand_by(owner, standby, weights[site]);
    }
  }
  std::vector<NodeId> spares(sites.size());
  for (const int site : sites) {
    const auto [owner, standby] = pairs[site];
    double least = std::numeric_limits<double>::infinity();
    for (int index = 0; index < servers; ++index) {
      const NodeId spare = NodeId::server(index);
      if (!settings.apart(spare, owner) || !settings.apart(spare, standby)) continue;
      const double load =
          after[owner.index()].load(standby, spare) + after[standby.index()].load(owner, spare);
      if (load < least) std::tie(least, spares[site]) = std::pair(load, spare);
    }
    if (!spares[site]) continue;
    after[owner.index()].stand_by(standby, spares[site], weights[site]);
    after[standby.index()].stand_by(owner, spares[site], weights[site]);
  }
  return spares;
}

}  // namespace

// A site's packets are work for one shard on each server of its pair. The heaviest site goes first, to the
// two that have the least.
Placement::Placement(const Settings& settings)
    : settings_(settings),
      weights_(relative_weights(settings)),
      standbys_(choose_standbys(settings)),
      pairs_(settings.sites),
      shards_(settings.sites) {
  const int servers = settings.servers;
  const int shards = settings.shards;
  const std::vector<int> owners = choose_owners(weights_, servers);
  std::vector<std::vector<double>> standing_by(servers);
  std::vector<std::vector<double>> packets(servers, std::vector<double>(shards));
  // The shards that already have one of the owner's neighbouring sites, which may well surge with this one.
  std::vector<std::vector<std::uint64_t>> taken(
      servers, std::vector<std::uint64_t>(settings.sites / servers / shards + 1));
  const std::vector<int> heaviest_first =
      sorted_range(0, settings.sites, [&](int a, int b) { return weights_[a] > weights_[b]; });
  for (const int site : heaviest_first) {
    const int owner = owners[site];
    const std::vector<NodeId>& standbys = standbys_of(NodeId::server(owner));
    standing_by[owner].resize(standbys.size());
    std::uint64_t& near = taken[owner][site / servers / shards];
    std::tuple best(std::numeric_limits<double>::infinity(), 0, 0);
    for (int shard = 0; shard < shards; ++shard) {
      if (site < std::ssize(settings.site_shards) && shard != settings.site_shards[site]) continue;
      const int place = lightest_standby(settings, standbys, standing_by[owner], owner, shard);
      const double load = packets[owner][shard] + packets[standbys[place].index()][shard] +
                          ((near >> shard & 1) != 0 ? kBesideANeighbour : 0);
      best = std::min(best, std::tuple(load, shard, place));
    }
    const auto [load, shard, place] = best;
    pairs_[site] = {NodeId::server(owner), standbys[place]};
    shards_[site] = static_cast<std::uint8_t>(shard);
    near |= std::uint64_t{1} << shard;
    standing_by[owner][place] += weights_[site];
    packets[owner][shard] += weights_[site] + kIdleSite;
    packets[pairs_[site].standby.index()][shard] += weights_[site] + kIdleSite;
  }
  std::vector<std::vector<int>> owned(servers);
  for (int site = 0; site < settings.sites; ++site) owned[owners[site]].push_back(site);
  for (int owner = 0; owner < servers; ++owner)
    even_out(pairs_, owned[owner], weights_, standbys_[owner], standing_by[owner]);
  first_spares_ = choose_first_spares(settings, pairs_, weights_, heaviest_first);
}

const std::vector<NodeId>& Placement::standbys_of(NodeId owner) const {
  const std::vector<NodeId>& chosen = standbys_[owner.index()];
  if (chosen.empty()) {
    throw InputError(owner.name() +
                     " shares a host or a rack with every other server, so nothing that it decodes could be "
                     "acknowledged: put the servers on at least two hosts, and in two of pool.domains");
  }
  return chosen;
}

// Those that can replace either member come first, since a whole rack may fail.
std::uint64_t Placement::spare_rank(int site, NodeId server) const {
  if (!first_spares_.empty() && server == first_spares_[site]) return 0;
  const bool fits_both =
      settings_.apart(server, pair(site).owner) && settings_.apart(server, pair(site).standby);
  return mix(mix(kRendezvousLabel, site), server.index()) >> 1 | (fits_both ? 0 : std::uint64_t{1} << 63);
}

std::vector<NodeId> Placement::ranking(int site) const {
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
