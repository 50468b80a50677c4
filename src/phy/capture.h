#pragma once

#include <optional>
#include <span>
#include <vector>

#include "phy/phy.h"

namespace ranpool::phy {

/// One block's transmissions, as captured at the antennas of any cell.
struct Capture {
  int prbs = 0;
  int mcs = 0;
  int first_prb = 0;
  int rnti = 0;
  /// Seeds both the scrambling and the pilots.
  int n_id = 0;
  /// One for each transmission.
  std::vector<Slot> slots;
  /// At least as many, each 0 to 3.
  std::vector<int> rvs = {kRedundancyVersions.begin(), kRedundancyVersions.end()};
  /// By transmission, antenna, symbol and subcarrier, followed by nr::kPadding.
  std::span<const nr::Iq> samples;
};

/// Compresses each transmission to `width` as a radio unit does, and decodes after each as the pool does.
/// Returns the block once its CRCs pass.
std::optional<std::vector<std::uint8_t>> receive_capture(const Config& config, const Capture& capture,
                                                         int width);

}  // namespace ranpool::phy
