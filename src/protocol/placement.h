#pragma once

#include <vector>

#include "protocol/messages.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

/// Which servers work for which site. It decides who does the work, and never what is safe.
class Placement {
 public:
  /// `settings` outlives it.
  explicit Placement(const Settings& settings);

  /// The site's owner and standby while all servers live. They are in different failure domains.
  Pair pair(int site) const { return pairs_[site]; }
  /// For Settings::site_shards. It keeps to as much of that as is filled in.
  const std::vector<std::uint8_t>& shards() const { return shards_; }
  /// All servers in the order in which the site wants them: its pair, then the spares by `spare_rank`.
  std::vector<NodeId> ranking(int site) const;
  /// The site's rank for a server outside its pair. The lowest comes first. It is by rendezvous hashing, but
  /// for a small pool's first spare, which is chosen by load.
  std::uint64_t spare_rank(int site, NodeId server) const;
  /// The few servers that stand by for this one's sites, so that a crash scatters and batches stay large.
  const std::vector<NodeId>& standbys_of(NodeId owner) const;
  /// The site's expected work, where the mean site has 1.
  double weight(int site) const { return weights_[site]; }

 private:
  const Settings& settings_;
  std::vector<double> weights_;
  std::vector<std::vector<NodeId>> standbys_;  ///< by owner
  std::vector<Pair> pairs_;
  std::vector<NodeId> first_spares_;  ///< by site, in a small pool
  std::vector<std::uint8_t> shards_;
};

}  // namespace ranpool::protocol
