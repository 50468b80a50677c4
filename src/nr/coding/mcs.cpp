#include "nr/coding/mcs.h"

#include <algorithm>
#include <bit>
#include <cstdint>

#include "nr/coding/arithmetic.h"

namespace ranpool::nr {
namespace {

/// Table 5.1.3.2-1.
constexpr std::array<int, 93> kSmallSizes = {
    24,   32,   40,   48,   56,   64,   72,   80,   88,   96,   104,  112,  120,  128,  136,  144,
    152,  160,  168,  176,  184,  192,  208,  224,  240,  256,  272,  288,  304,  320,  336,  352,
    368,  384,  408,  432,  456,  480,  504,  528,  552,  576,  608,  640,  672,  704,  736,  768,
    808,  848,  888,  928,  984,  1032, 1064, 1128, 1160, 1192, 1224, 1256, 1288, 1320, 1352, 1416,
    1480, 1544, 1608, 1672, 1736, 1800, 1864, 1928, 2024, 2088, 2152, 2216, 2280, 2408, 2472, 2536,
    2600, 2664, 2728, 2792, 2856, 2976, 3104, 3240, 3368, 3496, 3624, 3752, 3824};

constexpr int kMaxElementsPerPrb = 156;

/// The least of those that holds so many bytes.
constexpr auto kSmallSizeFor = [] {
  std::array<std::uint16_t, kSmallSizes.back() / 8 + 1> sizes{};
  for (int bytes = 0; bytes < std::ssize(sizes); ++bytes)
    sizes[bytes] = *std::ranges::lower_bound(kSmallSizes, 8 * bytes);
  return sizes;
}();

int whole_log2(int value) { return static_cast<int>(std::bit_width(static_cast<unsigned>(value))) - 1; }

// The steps are whole bits, so the information's fraction never changes how it rounds.
int small_size(int information) {
  const int step = 1 << std::max(3, whole_log2(information) - 6);
  return kSmallSizeFor[(information & -step) / 8];
}

int large_size(int information, double rate) {
  const int step = 1 << (whole_log2(information - 24) - 5);
  const int bits = 24 + std::max(3840, (information - 24 + step / 2) & -step);
  int code_blocks = 1;
  if (rate <= 256) {
    code_blocks = divide_up(bits, 3816);
  } else if (bits - 24 > 8424) {
    code_blocks = divide_up(bits, 8424);
  }
  return round_up(bits, 8 * code_blocks) - 24;
}

}  // namespace

int transport_block_size(Mcs mcs, int prbs, int elements_per_prb) {
  const double information = std::min(elements_per_prb, kMaxElementsPerPrb) * prbs * mcs.qm * mcs.rate / 1024;
  const auto whole = static_cast<int>(information);
  return information <= kSmallSizes.back() ? small_size(whole) : large_size(whole, mcs.rate);
}

}  // namespace ranpool::nr
