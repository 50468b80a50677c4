#pragma once

#include <deque>

#include "protocol/edition.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig::sim {

/// The versions of the configuration that a scenario's `apply` events make. The scenario's own sizes are
/// those of the last, and each earlier one ends before the first node that a later event names.
class Growth {
 public:
  /// `scenario` outlives it.
  explicit Growth(const Scenario& scenario);

  const protocol::Settings& settings(std::uint32_t version) const {
    return editions_.empty() ? final_ : edition(version).exact;
  }
  const protocol::Edition& edition(std::uint32_t version) const { return editions_.at(version); }
  std::uint32_t first_with(NodeId node) const;
  std::vector<NodeId> known_in(std::uint32_t version, std::vector<NodeId> nodes) const;
  /// All that version 0 lacks.
  std::vector<NodeId> new_nodes() const;

 private:
  const protocol::Settings& final_;
  std::deque<protocol::Edition> editions_;  ///< none if the pool does not grow
};

}  // namespace ranpool::rig::sim
