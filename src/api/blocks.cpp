#include <fmt/core.h>

#include "api/pool.h"
#include "daemon/ends/fapi_mac.h"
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
  if (std::cmp_greater_equal(pdu.ue, network.users()))
    throw InputError(fmt::format("there is no UE {}", pdu.ue));
  const CarrierId id = pdu.ue / network.users_per_carrier;
  const protocol::Carrier carrier = network.carriers.empty() ? protocol::Carrier{} : network.carriers.at(id);
  const auto [pusch, fault] = daemon::check_pdu({id, carrier.numerology(), nr::kMaxAntennas}, slot, pdu);
  if (fault) throw InputError(fmt::format("the PDU's {} {}", fault->field, fault->rule));
  const bool has_check = carrier.block_check == protocol::BlockCheck::kPool;
  if (payload.size() + (has_check ? kCheckBytes : 0) > pusch.bytes()) {
    throw InputError(fmt::format("{} bytes{} do not fit a block of {}", payload.size(),
                                 has_check ? " and the check" : "", pusch.bytes()));
  }
  std::vector<std::uint8_t> memory(pusch.bytes() + phy::kReadPadding);
  const MutableBytes block = MutableBytes(memory).first(pusch.bytes());
  std::ranges::copy(payload, block.begin());
  if (has_check) write_check(pdu.ue, pdu.seq, block);

  const auto transmitter = std::make_unique<phy::Transmitter>();
  const phy::Signal signal = transmitter->send(pusch.pdu, block);
  const std::size_t count = pusch.pdu.nr_of_layers * nr::grid_elements(pusch.pdu.rb_size);
  std::vector<nr::Iq> samples(count + nr::kPadding);
  if (signal.transformed != nullptr) {
    constexpr auto kLess = static_cast<int>(phy::Signal::kUnit / kAmplitude);
    std::transform(signal.transformed, signal.transformed + count, samples.begin(), [](nr::Iq value) {
      return nr::Iq{static_cast<std::int16_t>(value.i / kLess), static_cast<std::int16_t>(value.q / kLess)};
    });
  } else {
    const nr::PdschPdu same = nr::as_pdsch(pusch.pdu);
    nr::Precoding precoding = phy::port_for_each_layer(same.nr_of_layers);
    precoding.data_amplitude = kAmplitude;
    precoding.dmrs_amplitude = kAmplitude * (same.has_data_beside_pilots() ? 1 : precoding.dmrs_amplitude);
    nr::precode(same, precoding, signal.points, samples.data());
  }
  samples.resize(count);
  return samples;
}

}  // namespace ranpool
