// Sends one transport block through noise that is too strong for a single transmission, and combines
// retransmissions until it decodes.
#include <ranpool/api/codec.h>

#include <algorithm>
#include <cmath>
#include <iostream>
#include <random>

namespace nr = ranpool::nr;

int main() {
  constexpr float kSigma = 1.0F;
  const nr::TransportFormat format = nr::make_format(nr::kMcsTable[10], /*prbs=*/50);
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same output every time
  std::vector<std::uint8_t> block(format.bytes);
  std::ranges::generate(block, [&] { return static_cast<std::uint8_t>(random()); });

  std::normal_distribution<float> noise(0, kSigma);
  std::vector<int> rvs;
  std::vector<std::int8_t> soft_bits;
  for (const int rv : {0, 2, 3, 1}) {
    const std::vector<std::uint8_t> coded = nr::encode_block(format, rv, block);
    for (int at = 0; at < format.coded_bits(); ++at) {
      const float sent = (coded[at / 8] >> (7 - at % 8) & 1) == 0 ? 1 : -1;
      const float llr = 2 * (sent + noise(random)) / (kSigma * kSigma);
      soft_bits.push_back(
          static_cast<std::int8_t>(std::clamp(std::round(nr::kLlrScale * llr), -127.F, 127.F)));
    }
    rvs.push_back(rv);
    const auto decoded = nr::decode_block(format, rvs, soft_bits, {.max_iterations = 12});
    std::cout << block.size() << " bytes, with redundancy version " << rv << ": "
              << (decoded ? "decoded" : "failed") << '\n';
    if (decoded) return *decoded == block ? 0 : 1;
  }
  return 1;
}
