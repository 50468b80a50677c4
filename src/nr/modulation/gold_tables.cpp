#include "nr/modulation/gold_tables.h"

#include <bit>
#include <vector>

namespace ranpool::nr {
namespace {

constexpr int kDegree = 62;
/// Twice the degree is enough to find a recurrence.
constexpr int kKnownBits = 2 * kDegree;

/// The start of one plane, bit by bit as the standard defines it.
std::vector<bool> plane_by_definition(std::uint32_t c_init, int qm, int plane) {
  constexpr int kSkipped = 1600;
  std::vector<bool> bits;
  std::uint32_t x1 = 1;
  std::uint32_t x2 = c_init & 0x7FFFFFFF;
  for (int n = -kSkipped; bits.size() < kKnownBits; ++n) {
    if (n >= 0 && n % qm == plane) bits.push_back(((x1 ^ x2) & 1) != 0);
    x1 = x1 >> 1 | ((x1 ^ x1 >> 3) & 1) << 30;
    x2 = x2 >> 1 | ((x2 ^ x2 >> 1 ^ x2 >> 2 ^ x2 >> 3) & 1) << 30;
  }
  return bits;
}

/// Coefficient `n` of a polynomial times a series.
bool product_bit(std::uint64_t polynomial, const std::vector<bool>& series, int n) {
  bool sum = false;
  for (int k = 0; k <= std::min(n, kDegree); ++k) sum ^= (polynomial >> k & 1) != 0 && series[n - k];
  return sum;
}

/// Berlekamp-Massey.
std::uint64_t shortest_recurrence(const std::vector<bool>& bits) {
  std::uint64_t recurrence = 1;
  std::uint64_t correction = 1;
  int length = 0;
  for (int n = 0; n < kKnownBits; ++n) {
    correction <<= 1;
    if (!product_bit(recurrence, bits, n)) continue;
    const std::uint64_t before = recurrence;
    recurrence ^= correction;
    if (2 * length <= n) {
      length = n + 1 - length;
      correction = before;
    }
  }
  return recurrence;
}

std::uint64_t numerator(std::uint64_t denominator, const std::vector<bool>& bits) {
  std::uint64_t product = 0;
  for (int n = 0; n < kDegree; ++n) product |= std::uint64_t{product_bit(denominator, bits, n)} << n;
  return product;
}

GoldTable make_table(int qm) {
  GoldTable table;
  const std::uint64_t denominator = shortest_recurrence(plane_by_definition(1, qm, 0));

  std::uint64_t remainder = 1;
  for (std::size_t bit = 64; bit < table.series.size() * 64; ++bit, remainder >>= 1) {
    table.series[bit / 64] |= (remainder & 1) << bit % 64;
    remainder ^= (remainder & 1) * denominator;
  }

  for (int plane = 0; plane < qm; ++plane) {
    const std::uint64_t constant = numerator(denominator, plane_by_definition(0, qm, plane));
    for (auto& entry : table.numerators[0]) entry[plane] = constant;
    for (int bit = 0; bit < 31; ++bit) {
      const std::uint64_t term = numerator(denominator, plane_by_definition(1U << bit, qm, plane)) ^ constant;
      for (int nibble = 0; nibble < 16; ++nibble) {
        if ((nibble >> bit % 4 & 1) != 0) table.numerators[bit / 4][nibble][plane] ^= term;
      }
    }
  }
  return table;
}

}  // namespace

const GoldTable& gold_table(int qm) {
  static const std::array<GoldTable, 4> kTables = {make_table(2), make_table(4), make_table(6),
                                                   make_table(8)};
  return kTables[qm / 2 - 1];
}

void prepare_gold_tables() { gold_table(2); }

}  // namespace ranpool::nr
