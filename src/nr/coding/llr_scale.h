#pragma once

#include <cstdint>
#include <span>

#include "nr/coding/format.h"

/// For soft bits from elsewhere, which seldom come at kLlrScale.
namespace ranpool::nr {

/// The scale at which `soft_bits` would hold just enough information to decode the block. If the block is
/// near the edge of decoding, that is close to their true scale. If it is not, the scale matters little.
double useful_llr_scale(const TransportFormat& format, std::span<const std::int8_t> soft_bits);

/// From `scale` units a nat to kLlrScale.
void rescale(std::span<std::int8_t> soft_bits, double scale);

}  // namespace ranpool::nr
