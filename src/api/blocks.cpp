#include <fmt/core.h>

#include "api/pool.h"
#include "daemon/ends/fapi_mac.h"
#include "nr/modulation/constellation.h"
#include "phy/transmitter.h"
#include "protocol/block_check.h"

namespace ranpool {

static_assert(kCheckBytes == protocol::kBlockCheckBytes);

std::size_t block_bytes(int prbs, int mcs, int layers) {
  if (layers < 1 || layers > nr::kMaxLayers)
    throw InputError(fmt::format("there is no block of {} layers", layers));
  if (prbs < 1 || prbs > phy::kMaxPrbs || mcs < 0 || mcs > phy::kMaxMcs) {
    throw InputError(fmt::format("there is no block of {} PRBs at MCS {}", prbs, mcs));
  }
  return phy::short_block_bytes(prbs, mcs, layers);
}

void write_check(UserId ue, Seq seq, MutableBytes block) {
  if (block.size() <= kCheckBytes)
    throw InputError("the block is too small for its check and a byte of data");
  protocol::write_block_check(ue, seq, block);
}

std::vector<nr::Iq> modulate_pusch(const Network& network, Slot slot, const fapi::PuschPdu& pdu,
                                   Bytes payload) {
  constexpr float kAmplitude = 2048;
  const std::size_t bytes = block_bytes(pdu.rb_size, pdu.mcs_index);
  if (std::cmp_greater_equal(pdu.ue, network.users()) || pdu.rv_index > 3 ||
      pdu.rb_start + pdu.rb_size > phy::kMaxPrbs) {
    throw InputError("the PDU has no such UE, rv_index or PRBs");
  }
  const CarrierId carrier = pdu.ue / network.users_per_carrier;
  const bool has_check =
      network.carriers.empty() || network.carriers.at(carrier).block_check == protocol::BlockCheck::kPool;
  if (payload.size() + (has_check ? kCheckBytes : 0) > bytes) {
    throw InputError(fmt::format("{} bytes{} do not fit a block of {}", payload.size(),
                                 has_check ? " and the check" : "", bytes));
  }
  std::vector<std::uint8_t> memory(bytes + phy::kReadPadding);
  const MutableBytes block = MutableBytes(memory).first(bytes);
  std::ranges::copy(payload, block.begin());
  if (has_check) write_check(pdu.ue, pdu.seq, block);

  protocol::Settings settings;
  settings.users_per_carrier = network.users_per_carrier;
  const auto transmitter = std::make_unique<phy::Transmitter>();
  const auto points =
      transmitter->map(daemon::check_pdu({settings.carrier_of(pdu.ue)}, slot, pdu).pusch, block);
  std::vector<nr::Complex> values(points.size() + nr::kPadding);
  nr::points_to_values(points, phy::shape(pdu.rb_size, pdu.mcs_index).qm, values.data(),
                       std::size_t{1} * pdu.rb_size * nr::kSubcarriersPerPrb);
  std::vector<nr::Iq> samples(points.size());
  std::ranges::transform(std::span(values).first(points.size()), samples.begin(), [](nr::Complex value) {
    return nr::Iq{static_cast<std::int16_t>(std::lround(kAmplitude * value.real())),
                  static_cast<std::int16_t>(std::lround(kAmplitude * value.imag()))};
  });
  return samples;
}

}  // namespace ranpool
