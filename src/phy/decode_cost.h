#pragma once

#include "phy/phy.h"

/// The CPU time that receiving takes, by a model that is fitted to the real receiver
/// (journal/decode-cost.md). All times are the reference server's, as in base/prices.h. Admission scales
/// them by what it measures.
namespace ranpool::phy {

/// Of a first transmission, in the mean over those that pass and those that fail. `cost` is its total.
struct DecodeCost {
  /// Phy::prepare, which one core runs before any code block.
  Nanos estimation = 0;
  /// Each Phy::decode.
  Nanos code_block = 0;
  int code_blocks = 0;

  Nanos total() const { return estimation + code_block * code_blocks; }
  /// What the block takes however many cores share it.
  Nanos serial() const { return estimation + code_block; }
};

DecodeCost decode_cost(const Config& config, const Pusch& pusch);

/// The LDPC decoder's, for one reception. `flat` says that the channel allows the receiver's flat path.
Nanos estimation_cost(const Pusch& pusch, bool flat);
/// For decoding one code block alone, before any price.
float decoder_nanos(const nr::TransportFormat& format, int receptions, bool passed);
/// For demapping one code block from all receptions, and decoding it. `format` is that of the first.
Nanos code_block_cost(const Decoding& decoding, const nr::TransportFormat& format, bool flat, bool passed);

/// The tunable decoder's mean time for one code block.
double tunable_nanos(const Config& config, const nr::TransportFormat& format);

}  // namespace ranpool::phy
