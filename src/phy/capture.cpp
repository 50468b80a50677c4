#include "phy/capture.h"

#include <algorithm>

#include "nr/modulation/aligned_vector.h"
#include "phy/ldpc_phy.h"
#include "phy/uplink_compression.h"

namespace ranpool::phy {
namespace {

/// A capture names its own identities, which need not be ones that the pool would give.
nr::PuschPdu as_named(const Allocation& allocation) {
  nr::PuschPdu named = placement(allocation);
  named.rnti = static_cast<int>(allocation.user);
  named.data_scrambling_id = named.dmrs_scrambling_id = static_cast<int>(allocation.carrier);
  return named;
}

}  // namespace

std::optional<std::vector<std::uint8_t>> receive_capture(const Config& config, const Capture& capture,
                                                         int width) {
  const auto phy = make_ldpc_phy(config, nullptr, as_named);
  const BlockShape& block = shape(capture.prbs, capture.mcs);
  const std::size_t count = nr::grid_elements(capture.prbs) * config.antennas;
  const std::size_t bytes = sample_bytes(config, capture.prbs, width);
  std::vector<std::uint8_t> compressed(capture.slots.size() * bytes + kReadPadding);
  nr::AlignedVector<std::uint8_t> progress(progress_bytes(capture.prbs, capture.mcs));
  nr::AlignedVector<std::uint8_t> scratch(scratch_bytes(config, capture.prbs, kMaxTransmissions));
  Decoding decoding{.progress = progress.data(), .scratch = scratch.data()};
  for (const Slot slot : capture.slots) {
    const int at = decoding.reception_count++;
    const auto transmission =
        std::ranges::find(kRedundancyVersions, capture.rvs.at(at)) - kRedundancyVersions.begin();
    const Allocation allocation{slot,
                                static_cast<CarrierId>(capture.n_id),
                                static_cast<UserId>(capture.rnti),
                                static_cast<std::uint16_t>(capture.first_prb),
                                static_cast<std::uint16_t>(capture.prbs),
                                static_cast<std::uint8_t>(capture.mcs),
                                static_cast<std::uint8_t>(transmission)};
    const MutableBytes held = std::span(compressed).subspan(at * bytes, bytes);
    compress_uplink(config, as_named(allocation), capture.samples.subspan(at * count, count), width, held);
    decoding.receptions.at(at) = {allocation, static_cast<std::uint8_t>(width), held.data()};
    phy->prepare(decoding);
    for (int code_block = 0; code_block < block.code_blocks; ++code_block) phy->decode(decoding, code_block);
    if (phy->finish(decoding)) return std::vector(progress.begin(), progress.begin() + block.bytes);
    decoding.resume = true;
  }
  return std::nullopt;
}

}  // namespace ranpool::phy
