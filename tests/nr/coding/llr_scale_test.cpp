#include "nr/coding/llr_scale.h"

#include <gtest/gtest.h>

#include "nr/coding/block_codec.h"
#include "support/awgn_link.h"

namespace ranpool::nr {
namespace {

constexpr DecodeOptions kOptions{.give_up = false};

/// Each coded bit as `amplitude` times BPSK with noise of deviation `sigma`.
std::vector<std::int8_t> received(const TransportFormat& format, std::span<const int> rvs, Bytes block,
                                  double amplitude, double sigma, Random& random) {
  std::vector<std::int8_t> soft;
  std::normal_distribution<double> noise;
  for (const int rv : rvs) {
    const std::vector<std::uint8_t> coded = encode_block(format, rv, block);
    for (int bit = 0; bit < format.coded_bits(); ++bit) {
      const double value = ((coded[bit / 8] >> (7 - bit % 8) & 1) != 0 ? -1 : 1) + sigma * noise(random);
      soft.push_back(static_cast<std::int8_t>(std::lround(std::clamp(amplitude * value, -127.0, 127.0))));
    }
  }
  return soft;
}

TEST(LlrScale, ACleanVersionDecodesWheneverItDoesAtFullCertainty) {
  Random random(1);
  std::vector formats = {make_format(7424, {.qm = 4, .rate = 553}, 13824)};
  for (int mcs = 0; mcs < std::ssize(kMcsTable); mcs += 3) {
    for (const int prbs : {1, 5, 40}) formats.push_back(make_format(kMcsTable[mcs], prbs));
  }
  int without_message_bits = 0;
  for (const TransportFormat& format : formats) {
    const auto block = random_bytes(format.bytes, random);
    for (int rv = 0; rv < 4; ++rv) {
      const auto soft = received(format, {&rv, 1}, block, 32, 0, random);
      if (decode_at_scale(format, {&rv, 1}, soft, 1, kOptions) != block) continue;
      without_message_bits += rv == 2 ? 1 : 0;
      EXPECT_EQ(decode_at_scale(format, {&rv, 1}, soft, {}, kOptions), block) << format.bytes << " rv " << rv;
    }
  }
  EXPECT_GT(without_message_bits, 3);
}

TEST(LlrScale, TheEstimateDecodesAsOftenAsTheTrueScaleAtTheEdge) {
  struct Case {
    TransportFormat format;
    std::vector<int> rvs;
    double snr_db;
  };
  const auto of = [](int mcs, int prbs) { return make_format(kMcsTable[mcs], prbs); };
  constexpr int kBlocks = 40;
  Random random(2);
  for (const auto& [format, rvs, snr_db] :
       std::vector<Case>{{of(0, 20), {0, 2, 3, 1}, -11.4},
                         {of(0, 20), {0}, -5.4},
                         {make_format(800, kMcsTable[0], 40000), {0}, -13},
                         {of(10, 4), {0, 0, 0}, -1.3},
                         {of(10, 4), {0, 2}, -0.6},
                         {of(4, 4), {3}, 4.2},
                         {of(27, 2), {0}, 7.7}}) {
    const double sigma = std::pow(10, -snr_db / 20);
    const double amplitude = 25 / sigma;
    int known = 0;
    int estimated = 0;
    for (int round = 0; round < kBlocks; ++round) {
      const auto block = random_bytes(format.bytes, random);
      const auto soft = received(format, rvs, block, amplitude, sigma, random);
      known += decode_at_scale(format, rvs, soft, amplitude * sigma * sigma / 2, kOptions) == block ? 1 : 0;
      estimated += decode_at_scale(format, rvs, soft, {}, kOptions) == block ? 1 : 0;
    }
    EXPECT_GT(known, kBlocks / 4) << snr_db;
    EXPECT_GE(estimated, known - 1) << snr_db;
  }
}

}  // namespace
}  // namespace ranpool::nr
