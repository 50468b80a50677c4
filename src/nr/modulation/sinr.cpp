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
double capacity_product(const MatchedFilter& filter, int subcarrier, int symbol) {
  constexpr int kWidth = MatchedFilter::Row::kSubcarriers;
  const MatchedFilter::Tile tile = filter.tile;
  const MatchedFilter::Row* rows = filter.rows + subcarrier / kWidth * tile.rows(filter.antennas);
  const double per_noise = 1.0 / filter.noise[symbol];
  const auto gram = [&](int row, int column) {
    double value = 0;
    for (int term = tile.gram_terms() - 1; term >= 0; --term)
      value = value * filter.time[symbol] + rows[tile.gram(row, column, term)].values[subcarrier % kWidth];
    return value * per_noise;
  };
  using Entry = std::complex<double>;
  std::array<std::array<Entry, kMaxLayers>, kMaxLayers> matrix;
  for (int row = 0; row < tile.layers; ++row) {
    matrix[row][row] = 1 + gram(row, row);
    for (int column = 0; column < row; ++column) {
      matrix[row][column] = {gram(row, column), gram(column, row)};
      matrix[column][row] = std::conj(matrix[row][column]);
    }
  }
  // Gauss-Jordan, in place.
  for (int step = 0; step < tile.layers; ++step) {
    // Rounding could take it below the noise, where layers arrive alike.
    const double reciprocal = 1 / std::max(1.0, matrix[step][step].real());
    matrix[step][step] = 1;
    for (int column = 0; column < tile.layers; ++column) matrix[step][column] *= reciprocal;
    for (int row = 0; row < tile.layers; ++row) {
      if (row == step) continue;
      const Entry factor = matrix[row][step];
      matrix[row][step] = 0;
      for (int column = 0; column < tile.layers; ++column)
        matrix[row][column] -= factor * matrix[step][column];
    }
  }
  double errors = 1;
  for (int layer = 0; layer < tile.layers; ++layer) errors *= std::min(1.0, matrix[layer][layer].real());
  return 1 / errors;
}

}  // namespace

float sinr_of_separated_layers(const Equaliser& equaliser) {
  const PuschPdu& pdu = equaliser.pdu;
  const int symbol = std::countr_zero(pdu.dmrs_symb_pos);
  const int count = std::min(pdu.rb_size, kMostSubcarriers);
  double bits = 0;
  for (int at = 0; at < count; ++at)
    bits +=
        std::log2(capacity_product(equaliser.filter, (2 * at + 1) * pdu.subcarriers() / (2 * count), symbol));
  return static_cast<float>(std::exp2(bits / (count * pdu.nr_of_layers)) - 1);
}

}  // namespace ranpool::nr
