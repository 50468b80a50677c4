#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/ids.h"

namespace ranpool::rig {

/// Which lines to print. Those that are set must all match.
struct HistoryFilter {
  std::optional<NodeId> node;
  std::optional<CarrierId> carrier;
  std::optional<std::uint64_t> user;  ///< leaves out the downlink, whose lines are of whole carriers
  bool all_kinds = false;             ///< takeover, combine, late and start too
};

/// Gives `write` a run's history as JSON lines, node by node. Throws InputError.
void print_history(const std::filesystem::path& run_dir, const HistoryFilter& filter,
                   const std::function<void(std::string_view)>& write);

}  // namespace ranpool::rig
