#pragma once

#include <array>

#include "nr/coding/decoder.h"
#include "nr/modulation/grid.h"

/// The units in which the equaliser gives its symbols to the demapper.
namespace ranpool::nr {

/// The demapper works with this many fractional bits below a soft bit's unit.
inline constexpr int kSoftFractionBits = 3;

/// The soft bit of a sample y between the two innermost levels is this times `Re(y conj(h)) / noise`.
constexpr float soft_slope(int qm) { return 4 * kLlrScale * unit_level(qm); }

/// The largest soft bit for a symbol at level 1, on a channel that is not flat. It limits each element alone:
/// scaling all by the strongest would leave faded ones too small for the decoder, however clean they are.
inline constexpr float kMaxTrackedSoftBit = 63;
/// By modulation. Folding understates the soft bits of outer points, which tells on faded elements, where few
/// are certain. Fitted to errors on TDL channels.
inline constexpr std::array<float, 4> kTrackedConfidence = {0.95F, 1.1F, 1.2F, 1.4F};

/// What level 1 comes to at the most.
inline constexpr float kMaxTrackedLevel = kMaxTrackedSoftBit * (1 << kSoftFractionBits);

/// The SNR at which a soft bit reaches that limit.
constexpr float limiting_snr(int qm, float confidence) {
  return kMaxTrackedSoftBit / (confidence * soft_slope(qm) * unit_level(qm));
}

}  // namespace ranpool::nr
