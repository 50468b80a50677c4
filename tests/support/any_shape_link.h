#pragma once

#include <functional>
#include <random>

#include "phy/vectors/player.h"
#include "support/awgn_link.h"
#include "support/reference_transmitter.h"

/// PUSCHs of any shape, from the reference transmitter through a still channel with an echo.
namespace ranpool {

/// Sets the block's size and graph for a first transmission of `elements` resource elements.
inline void size_block(nr::Pdu& pdu, int elements, double rate) {
  const int bits = nr::transport_block_size({pdu.qam_mod_order, rate}, elements * pdu.nr_of_layers, 1);
  pdu.tb_size = bits / 8;
  pdu.ldpc_base_graph = nr::choose_graph(bits, rate);
}

inline nr::PuschPdu pusch_of(int prbs, nr::Mcs mcs, const std::function<void(nr::PuschPdu&)>& change = {}) {
  nr::PuschPdu pdu;
  pdu.slot = 7;
  pdu.rnti = 17921;
  pdu.data_scrambling_id = pdu.dmrs_scrambling_id = 500;
  pdu.rb_start = (nr::kMaxGridPrbs - prbs) / 3;
  pdu.rb_size = prbs;
  pdu.qam_mod_order = mcs.qm;
  if (change) change(pdu);
  size_block(pdu, pdu.elements(), mcs.rate);
  return pdu;
}

struct EchoChannel {
  int antennas = 1;
  /// Of all layers together, at one antenna.
  double snr_db = 30;
  /// In turns: from one subcarrier to the next, and from one symbol to the next.
  double delay = 0;
  double offset = 0;
  /// The amplitude of a second path, 250 ns later at 30 kHz.
  double echo = 0.25;
  /// In these symbols the device sends nothing, and in these the samples are lost too.
  nr::SymbolMask silent = 0;
  nr::SymbolMask lost = 0;

  /// The layers' first paths are orthogonal across the antennas, so that an SNR means about the same each
  /// time.
  phy::PuschTransmission carry(const nr::PuschPdu& pdu, Bytes block, Random& random) const {
    constexpr double kAmplitude = 2000;
    const auto turn = [](double turns) { return std::polar(1.0, 2 * reference::kPi * turns); };
    const reference::Grid sent = reference::pusch(pdu, block, random);
    const int row = pdu.subcarriers();
    const int elements = nr::grid_elements(pdu.rb_size);
    const double scale = kAmplitude / std::sqrt(pdu.nr_of_layers * (1 + echo * echo));
    std::normal_distribution<double> noise(0, kAmplitude * std::pow(10, -snr_db / 20) / std::sqrt(2));
    phy::PuschTransmission heard{pdu, antennas};
    for (int antenna = 0; antenna < antennas; ++antenna) {
      reference::Grid sum(elements);
      const double phase = random.uniform();
      for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
        const std::complex<double> first = turn(phase + 1.0 * antenna * layer / antennas);
        const std::complex<double> second = echo * turn(random.uniform());
        for (int k = 0; k < row; ++k) {
          std::complex<double> gain = scale * (first + second * turn(-0.0075 * k)) * turn(-delay * k);
          const std::complex<double> step = turn(offset);
          for (int at = k; at < elements; at += row, gain *= step)
            sum[at] += gain * sent[layer * elements + at];
        }
      }
      for (int at = 0; at < elements; ++at) {
        const bool is_heard = nr::has_bit(pdu.symbols() & ~lost, at / row);
        const std::complex<double> value = nr::has_bit(silent, at / row) ? 0 : sum[at];
        const auto rounded = [&](double part) {
          return static_cast<std::int16_t>(
              is_heard ? std::clamp(std::round(part + noise(random)), -32767.0, 32767.0) : 0);
        };
        heard.samples.push_back({rounded(value.real()), rounded(value.imag())});
      }
    }
    return heard;
  }
};

}  // namespace ranpool
