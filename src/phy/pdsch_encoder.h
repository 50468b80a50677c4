#pragma once

#include "nr/modulation/scrambler.h"
#include "phy/pdsch.h"

namespace ranpool::phy {

/// The pool's half of the downlink. An instance is one thread's scratch memory.
class PdschEncoder {
 public:
  /// The result lasts until the next call.
  ScrambledBits encode(const nr::PdschPdu& pdu, Bytes block);

 private:
  nr::Scrambler scrambler_{nr::kMaxLayers};
};

/// Stands in for it where the physical layer is modelled. The bits are as many, and depend on as much.
class ModelledPdschEncoder {
 public:
  ScrambledBits encode(const nr::PdschPdu& pdu, Bytes block);

 private:
  std::array<std::uint64_t, nr::plane_words(nr::kMaxElements* nr::kMaxLayers)> plane_;
};

}  // namespace ranpool::phy
