#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "nr/coding/decoder.h"

namespace ranpool::nr {

/// As `decode_block`, for soft bits from elsewhere, which seldom come at kLlrScale. `scale` is their units a
/// nat. Without it the scale is estimated, and others near the estimate are tried if that fails.
std::optional<std::vector<std::uint8_t>> decode_at_scale(const TransportFormat& format,
                                                         std::span<const int> rvs,
                                                         std::span<const std::int8_t> soft_bits,
                                                         std::optional<double> scale,
                                                         const DecodeOptions& options);

}  // namespace ranpool::nr
