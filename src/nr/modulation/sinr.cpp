#include "nr/modulation/sinr.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <complex>

namespace ranpool::nr {
namespace {

/// More would change the mean by little, and each costs a matrix inverse.
constexpr int kMostSubcarriers = 12;

/// The product of `1 + SINR` over the layers of one element. A layer's is the reciprocal of its entry on the
/// diagonal of `(1 + Gram / noise)`'s inverse.
double capacity_product(const Track& track, int layers, int subcarrier, int symbol) {
  using Entry = std::complex<double>;
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  std::array<std::array<Entry, kMaxLayers>, kMaxLayers> matrix{};
  for (int antenna = 0; antenna < track.antennas; ++antenna) {
    const double weight = (track.is_weighted ? track.weights(antenna)[subcarrier] : 1) / track.noise[symbol];
    std::array<Entry, kMaxLayers> channel;
    for (int row = 0; row < layers; ++row) {
      const float* own = track.channel(antenna, row) + subcarrier;
      channel[row] = {own[0], own[plane]};
      if (track.drifts) channel[row] += Entry(own[2 * plane], own[3 * plane]) * double{track.time[symbol]};
      for (int column = 0; column <= row; ++column)
        matrix[row][column] += weight * std::conj(channel[row]) * channel[column];
    }
  }
  for (int row = 0; row < layers; ++row) {
    matrix[row][row] += 1;
    for (int column = 0; column < row; ++column) matrix[column][row] = std::conj(matrix[row][column]);
  }
  // Gauss-Jordan, in place.
  for (int step = 0; step < layers; ++step) {
    // Rounding could take it below the noise, where layers arrive alike.
    const double reciprocal = 1 / std::max(1.0, matrix[step][step].real());
    matrix[step][step] = 1;
    for (int column = 0; column < layers; ++column) matrix[step][column] *= reciprocal;
    for (int row = 0; row < layers; ++row) {
      if (row == step) continue;
      const Entry factor = matrix[row][step];
      matrix[row][step] = 0;
      for (int column = 0; column < layers; ++column) matrix[row][column] -= factor * matrix[step][column];
    }
  }
  double errors = 1;
  for (int layer = 0; layer < layers; ++layer) errors *= std::min(1.0, matrix[layer][layer].real());
  return 1 / errors;
}

}  // namespace

float sinr_of_separated_layers(const PuschPdu& pdu, const Track& track) {
  const int symbol = std::countr_zero(pdu.dmrs_symb_pos);
  const int count = std::min(pdu.rb_size, kMostSubcarriers);
  double bits = 0;
  for (int at = 0; at < count; ++at)
    bits += std::log2(
        capacity_product(track, pdu.nr_of_layers, (2 * at + 1) * pdu.subcarriers() / (2 * count), symbol));
  return static_cast<float>(std::exp2(bits / (count * pdu.nr_of_layers)) - 1);
}

}  // namespace ranpool::nr
