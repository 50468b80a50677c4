#pragma once

#include "history/events.h"
#include "upper/application.h"

namespace ranpool::daemon {

/// The record of a block that the checker cannot make again from a seed. `pdsch` is what the block stands
/// for, and a `digest` of 0 says that its bytes are unknown.
inline history::Submit digested_submit(Slot slot, const upper::DownlinkBlock& block, const phy::Pdsch& pdsch,
                                       std::uint64_t digest, bool follows) {
  const nr::PdschPdu& pdu = pdsch.pdu;
  return {.slot = slot,
          .user = block.user,
          .first_prb = static_cast<std::uint16_t>(pdu.rb_bitmap.first()),
          .prbs = static_cast<std::uint16_t>(pdu.rb_bitmap.count()),
          .mcs = block.pdsch == nullptr ? block.mcs : std::uint8_t{0},
          .payload_seed = digest,
          .digested = true,
          .layers = static_cast<std::uint8_t>(pdu.nr_of_layers),
          .bytes = static_cast<std::uint32_t>(pdu.tb_size),
          .follows = follows};
}

}  // namespace ranpool::daemon
