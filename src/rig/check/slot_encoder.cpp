#include "rig/check/slot_encoder.h"

#include "history/digest.h"

namespace ranpool::rig {
namespace {

MutableBytes room(std::vector<std::uint8_t>& buffer, std::size_t bytes) {
  if (buffer.size() < bytes + phy::kReadPadding) buffer.resize(bytes + phy::kReadPadding);
  return {buffer.data(), bytes};
}

}  // namespace

std::uint64_t SlotEncoder::digest(CarrierId carrier, std::span<const history::Submit> blocks) {
  if (!phy_) phy_ = phy::make_phy(config_);
  std::uint64_t so_far = 0;
  for (const history::Submit& block : blocks) {
    if (block.digested) {
      so_far = history::add_to_slot_digest(so_far, block.first_prb, block.prbs, block.payload_seed);
      continue;
    }
    const phy::BlockShape& shape = phy::shape(block.prbs, block.mcs);
    const MutableBytes payload = room(payload_, shape.bytes);
    const MutableBytes symbols = room(symbols_, phy::downlink_bytes(block.prbs, shape.qm));
    history::fill_payload(block.payload_seed, payload);
    phy_->encode({block.slot, carrier, block.user, block.first_prb, block.prbs, block.mcs}, payload, symbols);
    so_far = history::add_to_slot_digest(so_far, block.first_prb, block.prbs, symbols);
  }
  return so_far;
}

}  // namespace ranpool::rig
