#include "phy/transmitter.h"

#include "compression/modulation.h"
#include "phy/placement.h"
#include "phy/tables.h"

namespace ranpool::phy {

std::span<const nr::Point> Transmitter::map(const Allocation& allocation, Bytes block) {
  return mapper_.map(placement(allocation), format(allocation), kRedundancyVersions[allocation.transmission],
                     block);
}

void Transmitter::encode(const Allocation& allocation, Bytes block, MutableBytes out) {
  const int qm = format(allocation).qm;
  compression::compress_modulation(map(allocation, block), qm,
                                   out.first(downlink_bytes(allocation.prbs, qm)));
}

}  // namespace ranpool::phy
