#pragma once

#include <vector>

#include "phy/phy.h"

namespace ranpool::phy {

/// Stands for what a block puts on the air, with no need to map it. It covers the scrambled bits, and every
/// field that mapping and precoding read. Histories store it, so it must not change.
std::uint64_t digest(const Pdsch& pdsch, Bytes bits);

/// Encodes blocks away from the servers, for whoever checks them. Unlike a Phy, it allocates.
class SecondEncoder {
 public:
  explicit SecondEncoder(const Config& config) : phy_(make_phy(config)) {}

  /// The block's `scrambled_bytes`, which last until the next call. `block` needs no padding.
  Bytes encode(const nr::PdschPdu& pdu, Bytes block);

 private:
  std::unique_ptr<Phy> phy_;
  std::vector<std::uint8_t> memory_;
};

}  // namespace ranpool::phy
