#include "rig/check/slot_encoder.h"

#include "history/digest.h"

namespace ranpool::rig {

std::uint64_t SlotEncoder::digest_of(CarrierId carrier, const history::Submit& block) {
  if (block.digested) return block.payload_seed;
  if (!encoder_) encoder_.emplace(config_);
  phy::Pdsch pdsch;
  phy::expand({block.user, block.first_prb, block.prbs, block.mcs, std::max<std::uint8_t>(block.layers, 1)},
              carrier, block.is_15_khz ? 0 : 1, block.slot, pdsch);
  payload_.resize(std::max<std::size_t>(payload_.size(), pdsch.pdu.tb_size));
  const MutableBytes payload(payload_.data(), pdsch.pdu.tb_size);
  history::fill_payload(block.payload_seed, payload);
  if (block.layers != 0) return phy::digest(pdsch, encoder_->encode(pdsch.pdu, payload));
  if (!released_) released_.emplace(config_);
  return released_->digest(carrier, block, pdsch, payload, *encoder_);
}

std::uint64_t SlotEncoder::digest(CarrierId carrier, std::span<const history::Submit> blocks) {
  std::uint64_t so_far = 0;
  for (const history::Submit& block : blocks)
    so_far = history::add_to_slot_digest(so_far, block.first_prb, block.prbs, digest_of(carrier, block));
  return so_far;
}

}  // namespace ranpool::rig
