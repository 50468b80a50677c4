#pragma once

#include <array>
#include <string>
#include <vector>

namespace ranpool::rig {

/// A trace's columns. Those up to `mcs` are needed.
inline constexpr std::array<std::string_view, 10> kTraceColumns = {
    "slot", "site", "carrier", "user", "prbs", "mcs", "mcs_table", "direction", "new_data", "layers"};

/// What the scenario says about its trace's headings.
struct TraceGuide {
  std::array<std::string, kTraceColumns.size()> headings;  ///< `trace_columns`; empty where it names none
  std::vector<std::string> ignored;                        ///< `trace_ignore`
};

}  // namespace ranpool::rig
