#include "rig/released/symbols.h"

#include <cstring>

#include "base/random.h"
#include "history/digest.h"

namespace ranpool::rig {

ReleasedSymbols::ReleasedSymbols(const phy::Config& config) {
  if (!config.modelled) mapper_.emplace();
}

std::uint64_t ReleasedSymbols::digest(CarrierId carrier, const history::Submit& block,
                                      const phy::Pdsch& pdsch, Bytes payload, phy::SecondEncoder& encoder) {
  symbols_.assign(phy::PdschMapper::compressed_bytes(block.prbs, pdsch.pdu.qam_mod_order), 0);
  if (mapper_) {
    mapper_->compress(pdsch.pdu, encoder.encode(pdsch.pdu, payload), symbols_);
    return history::digest(symbols_);
  }
  // The model wrote one word over and over.
  std::uint64_t word = mix(mix(mix(history::digest(payload), block.slot), carrier), block.user);
  word = mix(word, block.mcs << 20 | block.first_prb << 10 | block.prbs);
  for (std::size_t at = 0; at + sizeof word <= symbols_.size(); at += sizeof word)
    std::memcpy(&symbols_[at], &word, sizeof word);
  return history::digest(symbols_);
}

}  // namespace ranpool::rig
