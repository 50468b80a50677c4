#include "nr/modulation/scrambler.h"

#include "nr/modulation/gold.h"

namespace ranpool::nr {

Scrambler::Scrambler(int layers) : coded_(8 * plane_words(kMaxElements * layers)) { prepare_gold_tables(); }

BitPlanes Scrambler::encode(const Pdu& pdu, const TransportFormat& format, Bytes block) {
  const BitPlanes coded{coded_.data(), plane_words(format.symbols)};
  nr::encode(format, pdu.rv_index, block, coded);
  scramble(pdu, format.symbols, coded);
  return coded;
}

void Scrambler::scramble(const Pdu& pdu, int symbols, BitPlanes bits) {
  add_gold_planes(pdu.scrambling_seed(), pdu.qam_mod_order, symbols, bits);
}

}  // namespace ranpool::nr
