#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "protocol/settings.h"
#include "rig/scenario/trace_guide.h"

namespace ranpool::rig {

/// One uplink block of a trace. `carrier` counts within its site, and `user` within its carrier.
struct TraceRow {
  std::uint32_t slot = 0;  ///< the tick that names it
  std::uint16_t site = 0;
  std::uint16_t user = 0;
  std::uint16_t prbs = 0;
  std::uint8_t carrier = 0;
  std::uint8_t mcs : 6 = 0;
  std::uint8_t more_layers : 2 = 0;  ///< beyond the first, so that rows which 0.6.0 saved have one

  int layers() const { return 1 + more_layers; }
  bool operator==(const TraceRow&) const = default;
};

/// A row whose user has no place yet. Places are dealt in the order of time, whatever the file's.
struct WrittenRow : TraceRow {
  std::uint32_t written_user = 0;
  std::uint32_t line = 0;
};

/// Streams a CSV trace's rows, each checked against the network, and returns in words what it read and left
/// out. Throws InputError with the file and line.
std::string read_trace_csv(const std::filesystem::path& file, const protocol::Settings& settings,
                           const TraceGuide& guide, const std::function<void(const WrittenRow&)>& take);

}  // namespace ranpool::rig
