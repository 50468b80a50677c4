#pragma once

#include <span>
#include <vector>

#include "protocol/messages.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

/// Which servers work for which site. It decides who does the work, and never what is safe.
class PoolMap {
 public:
  /// A site's servers are its owner and the next few on the ring of servers, so a server has a bounded
  /// number of partners however large the pool.
  static constexpr int kMaxCandidates = 6;

  explicit PoolMap(const Settings& settings);

  /// Owner, standby, then spares.
  std::span<const NodeId> candidates(int site) const {
    return std::span(servers_).subspan(static_cast<std::size_t>(site) * count_, count_);
  }
  Pair pair(int site) const { return {candidates(site)[0], candidates(site)[1]}; }
  /// The site's expected work, where the mean site has 1.
  double weight(int site) const { return weights_[site]; }

 private:
  std::size_t count_;
  std::vector<double> weights_;
  std::vector<NodeId> servers_;
};

}  // namespace ranpool::protocol
