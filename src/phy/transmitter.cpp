#include "phy/transmitter.h"

#include "compression/modulation.h"
#include "phy/placement.h"
#include "phy/tables.h"

namespace ranpool::phy {

std::span<const nr::Point> Transmitter::map(const nr::PuschPdu& pdu, const nr::TransportFormat& format,
                                            Bytes block) {
  return mapper_.map(nr::as_pdsch(pdu), format, scrambler_.encode(pdu, format, block)).layer(0);
}

std::span<const nr::Point> Transmitter::map(const Pusch& pusch, Bytes block) {
  return map(pusch.pdu, format(pusch), block);
}

void Transmitter::encode(const Allocation& allocation, Bytes block, MutableBytes out) {
  const nr::TransportFormat& own = format(allocation);
  compression::compress_modulation(map(placement(allocation), own, block), own.qm,
                                   out.first(downlink_bytes(allocation.prbs, own.qm)));
}

}  // namespace ranpool::phy
