#pragma once

#include <cstdlib>

#include "phy/pdsch_digest.h"
#include "phy/pdsch_mapper.h"
#include "protocol/pdsch_wire.h"

namespace ranpool::fake {

inline protocol::Settings four_layers_down() {
  protocol::Settings settings;
  settings.dl_layers = nr::kMaxLayers;
  return settings;
}

inline std::vector<std::uint8_t> wire_form(const auto& pdsch) {
  std::vector<std::uint8_t> bytes(protocol::kMaxPdschWireBytes);
  WireWriter writer(bytes.data());
  protocol::write_pdsch(writer, pdsch);
  bytes.resize(writer.at() - bytes.data());
  return bytes;
}

/// Does with untrusted descriptors all that a server and a site do.
class DownlinkReading {
 public:
  /// Returns how many passed. Aborts if one of those reads otherwise once it is written again.
  int play(Bytes descriptors) {
    protocol::DownlinkSlot rules(settings_, 0, 0);
    WireReader reader(descriptors);
    int passed = 0;
    for (phy::Pdsch pdsch; !rules.read(reader, pdsch); ++passed) {
      const Bytes bits = encoder_.encode(pdsch.pdu, std::vector<std::uint8_t>(pdsch.pdu.tb_size, 0x5A));
      mapper_.samples(pdsch, bits);
      if (phy::has_plain_shape(pdsch)) {
        std::vector<std::uint8_t> symbols(
            phy::PdschMapper::compressed_bytes(pdsch.pdu.rb_bitmap.count(), pdsch.pdu.qam_mod_order));
        mapper_.compress(pdsch.pdu, bits, symbols);
      }
      const std::vector<std::uint8_t> written = wire_form(pdsch);
      WireReader again(written);
      phy::Pdsch same;
      if (protocol::DownlinkSlot(settings_, 0, 0).read(again, same) ||
          phy::digest(same, bits) != phy::digest(pdsch, bits) || wire_form(same) != written) {
        std::abort();
      }
    }
    return passed;
  }

 private:
  protocol::Settings settings_ = four_layers_down();
  phy::SecondEncoder encoder_{{}};
  phy::PdschMapper mapper_;
};

}  // namespace ranpool::fake
