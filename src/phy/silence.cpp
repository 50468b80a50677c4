#include "phy/silence.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "nr/modulation/sinr.h"

namespace ranpool::phy {
namespace {

/// Whether the pilots' subcarriers are far stronger than the empty ones between them. Then a device has sent,
/// even if its DM-RS is not the granted one. False if the PDU leaves none empty.
bool has_other_pilots(const nr::PuschPdu& pdu, const nr::PuschSamples& grid) {
  constexpr int kMostPrbs = 16;
  constexpr std::size_t kStride = kMostPrbs * nr::kSubcarriersPerPrb + nr::kPadding;
  if (pdu.num_dmrs_cdm_grps_no_data < 2 || pdu.nr_of_layers > 2) return false;
  const int prbs = std::min(pdu.rb_size, kMostPrbs);
  alignas(64) std::array<nr::Iq, kMaxStreams * kStride> samples;
  std::array<float, 2> energy{};
  int pilots = 0;
  for (nr::SymbolMask left = pdu.dmrs_symb_pos; left != 0; left &= left - 1) {
    grid.read(std::countr_zero(left) * pdu.rb_size + (pdu.rb_size - prbs) / 2, prbs, 0, samples.data(),
              kStride);
    for (int stream = 0; stream < grid.antennas(); ++stream, pilots += prbs * nr::kPilotsPerPrb) {
      for (int at = 0; at < prbs * nr::kSubcarriersPerPrb; ++at) {
        const auto i = static_cast<float>(samples[stream * kStride + at].i);
        const auto q = static_cast<float>(samples[stream * kStride + at].q);
        energy[at % 2] += i * i + q * q;
      }
    }
  }
  return energy[0] > energy[1] * (2 + 6 / std::sqrt(static_cast<float>(pilots)));
}

}  // namespace

bool could_be_noise(const Pusch& pusch, float snr) {
  const nr::PuschPdu& pdu = pusch.pdu;
  const auto antennas = static_cast<float>(pusch.antennas);
  // The estimator fits a few unknowns to any band, and some for each PRB. Without empty subcarriers it may
  // also take the noise for less than it is.
  const float few = pdu.num_dmrs_cdm_grps_no_data == 2 ? 1.2F : 2.6F;
  const float each = 0.025F * antennas;
  const auto gain =
      0.5F * static_cast<float>(std::popcount(pdu.dmrs_symb_pos) * pdu.num_dmrs_cdm_grps_no_data);
  return snr * gain < few / static_cast<float>(pdu.rb_size) + each;
}

nr::Hearing hear(const Pusch& pusch, const nr::Equaliser& equaliser, const nr::PuschSamples& samples) {
  const float sinr = nr::equalised_sinr(equaliser);
  const bool is_heard = !could_be_noise(pusch, equaliser.snr);
  // Samples that lack even noise come from a broken radio.
  return {sinr, equaliser.delay_ns, is_heard, !is_heard && sinr > 0 && !has_other_pilots(pusch.pdu, samples)};
}

}  // namespace ranpool::phy
