#include "phy/capture.h"

#include <algorithm>

#include "nr/modulation/aligned_vector.h"
#include "phy/ldpc_phy.h"
#include "phy/uplink_compression.h"

namespace ranpool::phy {

std::optional<std::vector<std::uint8_t>> receive_capture(const Config& config, const Capture& capture,
                                                         int width) {
  const auto phy = make_ldpc_phy(config);
  const ShortPusch form{capture.first_prb, capture.prbs, capture.mcs};
  const Pusch block = make_pusch(config.carrier(), 0, 0, form);
  const std::size_t count = nr::grid_elements(capture.prbs) * config.antennas;
  const std::size_t bytes = sample_bytes(block, width);
  std::vector<std::uint8_t> compressed(capture.slots.size() * bytes + kReadPadding);
  nr::AlignedVector<std::uint8_t> progress(progress_bytes(block));
  nr::AlignedVector<std::uint8_t> scratch(kMaxTransmissions * scratch_bytes(config, block));
  Decoding decoding{.progress = progress.data(), .scratch = scratch.data()};
  for (const Slot slot : capture.slots) {
    const int at = decoding.reception_count++;
    Pusch pusch = make_pusch(config.carrier(), slot, 0, form);
    pusch.pdu.rv_index = capture.rvs.at(at);
    pusch.pdu.rnti = capture.rnti;
    pusch.pdu.data_scrambling_id = pusch.pdu.dmrs_scrambling_id = capture.n_id;
    const MutableBytes held = std::span(compressed).subspan(at * bytes, bytes);
    compress_uplink(pusch, capture.samples.subspan(at * count, count), width, held);
    decoding.receptions.at(at) = {pusch, static_cast<std::uint8_t>(width), held.data()};
    phy->prepare(decoding);
    for (int code_block = 0; code_block < block.code_blocks(); ++code_block)
      phy->decode(decoding, code_block);
    if (phy->finish(decoding)) return std::vector(progress.begin(), progress.begin() + block.pdu.tb_size);
    decoding.resume = true;
  }
  return std::nullopt;
}

}  // namespace ranpool::phy
