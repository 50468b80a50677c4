#pragma once

#include <optional>
#include <string>

namespace ranpool::config {

/// The PRBs of a channel this wide, by TS 38.101-1 table 5.3.2-1. Nothing if that spacing has no such
/// channel.
std::optional<int> prbs_of_bandwidth(double mhz, int scs_khz);
/// The widths in MHz that the spacing has, as a list for a message.
std::string bandwidths_of(int scs_khz);

}  // namespace ranpool::config
