#include "phy/transmitter.h"

#include "phy/tables.h"

namespace ranpool::phy {

std::span<const nr::Point> Transmitter::map(const nr::PuschPdu& pdu, const nr::TransportFormat& format,
                                            Bytes block) {
  return mapper_.map(nr::as_pdsch(pdu), format, scrambler_.encode(pdu, format, block)).layer(0);
}

std::span<const nr::Point> Transmitter::map(const Pusch& pusch, Bytes block) {
  return map(pusch.pdu, format(pusch), block);
}

}  // namespace ranpool::phy
