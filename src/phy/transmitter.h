#pragma once

#include "nr/modulation/mapper.h"
#include "phy/phy.h"

namespace ranpool::phy {

/// The transmitting half of the shared channel, which is the same for the pool and for a device. An instance
/// is one thread's scratch memory.
class Transmitter {
 public:
  /// As nr::Mapper::map.
  std::span<const nr::Point> map(const Allocation& allocation, Bytes block);
  /// As Phy::encode.
  void encode(const Allocation& allocation, Bytes block, MutableBytes out);

 private:
  nr::Mapper mapper_;
};

}  // namespace ranpool::phy
