#pragma once

#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "live/clock.h"
#include "node/air_clock.h"

namespace ranpool::daemon {

/// Keeps a process's node::LastLead in its folder, under the name of its first node.
class LeadKeeper {
 public:
  LeadKeeper(const std::filesystem::path& folder, NodeId node, live::WallNanos epoch);

  /// Nothing if the file is missing, damaged or another pool's.
  std::optional<node::LastLead> read() const;
  /// Once a second. Throws std::system_error.
  void save(const node::AirClock& clock, const live::Timebase& timebase) const;

 private:
  std::filesystem::path file_;
  live::WallNanos epoch_;
};

}  // namespace ranpool::daemon
