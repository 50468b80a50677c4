#include "phy/silence.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "phy/compressed_grid.h"

namespace ranpool::phy {

bool could_be_noise(const Pusch& pusch, float snr) {
  const nr::PuschPdu& pdu = pusch.pdu;
  const auto antennas = static_cast<float>(pusch.antennas);
  // The estimator fits a few unknowns to any band, and some for each PRB. Without empty subcarriers it may
  // also take the noise for less than it is.
  float few = pdu.num_dmrs_cdm_grps_no_data == 2 ? 1.2F : 2.6F;
  float each = 0.025F * antennas;
  // A radio unit that combines has turned each antenna's noise towards its own fit.
  if (pusch.streams < pusch.antennas) {
    few *= std::sqrt(antennas);
    each *= 5;
  }
  const auto gain =
      0.5F * static_cast<float>(std::popcount(pdu.dmrs_symb_pos) * pdu.num_dmrs_cdm_grps_no_data);
  return snr * gain < few / static_cast<float>(pdu.rb_size) + each;
}

bool has_other_pilots(const Reception& reception) {
  constexpr int kMostPrbs = 16;
  constexpr std::size_t kStride = kMostPrbs * nr::kSubcarriersPerPrb + nr::kPadding;
  const nr::PuschPdu& pdu = reception.pusch.pdu;
  if (pdu.num_dmrs_cdm_grps_no_data < 2 || pdu.nr_of_layers > 2) return false;
  const CompressedGrid grid(reception);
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

}  // namespace ranpool::phy
