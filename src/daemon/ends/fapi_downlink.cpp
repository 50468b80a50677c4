#include "daemon/ends/fapi_downlink.h"

#include "protocol/pdsch_wire.h"

namespace ranpool::daemon {

FapiDownlink::FapiDownlink(bool radio_maps) {
  pdus_.reserve(protocol::kMaxDownlinkBlocks);
  if (radio_maps) return;
  mapper_.emplace();
  symbols_.resize(phy::PdschMapper::compressed_bytes(nr::kMaxGridPrbs, 8) + phy::kReadPadding);
}

bool FapiDownlink::prepare(std::span<const ru::DownlinkSection> sections) {
  pdus_.clear();
  MutableBytes room = symbols_;
  for (const auto& [pdsch, bits] : sections) {
    const nr::PdschPdu& pdu = pdsch.pdu;
    MutableBytes symbols;
    if (mapper_) {
      if (!phy::has_plain_shape(pdsch)) return false;
      symbols = room.first(phy::PdschMapper::compressed_bytes(pdu.rb_bitmap.count(), pdu.qam_mod_order));
      room = room.subspan(symbols.size());
      mapper_->compress(pdu, bits, symbols);
    }
    pdus_.push_back({pdu.rb_bitmap.first(), pdu.rb_bitmap.count(), pdu.qam_mod_order, symbols, &pdsch, bits});
  }
  if (mapper_) std::ranges::sort(pdus_, {}, &fapi::PdschPdu::rb_start);
  return true;
}

}  // namespace ranpool::daemon
