#pragma once

#include <optional>

#include "phy/phy.h"

/// Samples that hold a block's bytes and its SNR in place of a signal, for Config::samples_carry_payload.
namespace ranpool::phy {

/// Narrower samples are shorter than the payload of the highest MCSs.
inline constexpr int kMinCarryingWidth = 3;

/// Fills all of `samples`. An empty block, or one that does not fit, leaves silence.
void write_carried(const Pusch& pusch, Bytes block, double snr_db, bool flat, MutableBytes samples);

struct Carried {
  Bytes block;
  double snr_db = 0;
  /// Equal for all attempts at one block.
  std::uint32_t block_hash = 0;
  /// Whether a real signal would have taken the receiver's flat path.
  bool flat = true;
};

/// Nothing for silence, for damaged samples and for those of another user, slot or MCS.
std::optional<Carried> read_carried(const Reception& reception);

}  // namespace ranpool::phy
