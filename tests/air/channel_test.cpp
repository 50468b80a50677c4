#include "rig/air/channel.h"

#include <cmath>
#include <set>

#include "nr/modulation/constellation.h"
#include "rig/air/uplink.h"
#include "support/every_target.h"
#include "support/phy_link.h"

namespace ranpool::rig {
namespace {

using Wide = std::complex<double>;

RANPOOL_EVERY_TARGET_SUITE(Channel);

TEST_P(Channel, NoiseIsWhiteCircularAndGaussian) {
  constexpr std::size_t kCount = 400'000;
  constexpr float kRms = 2000;
  Uplink uplink;
  std::vector<Wide> noise;
  for (std::uint64_t seed = 0; noise.size() < kCount; ++seed) {
    for (const nr::Iq sample : uplink.noise({kRms, mix(seed, 0)}, 1000))
      noise.emplace_back(sample.i / kRms, sample.q / kRms);
  }
  const auto mean = [&](auto term) {
    Wide sum;
    for (std::size_t at = 0; at < kCount; ++at) sum += term(noise[at], at);
    return std::abs(sum) / kCount;
  };
  // Limits are about four standard errors.
  EXPECT_LT(mean([](Wide z, std::size_t) { return z; }), 0.006);
  EXPECT_LT(mean([](Wide z, std::size_t) { return z * z; }), 0.008);
  EXPECT_NEAR(mean([](Wide z, std::size_t) { return std::norm(z); }), 1, 0.006);
  for (const std::size_t lag : {1, 2, 16, 1000}) {
    EXPECT_LT(mean([&](Wide z, std::size_t at) { return z * std::conj(noise[(at + lag) % kCount]); }), 0.006);
  }
  for (const double limit : {0.5, 1.5, 2.5}) {
    const double expected = std::erfc(limit) / 2;
    const double error = 4 * std::sqrt(expected / kCount);
    EXPECT_NEAR(mean([&](Wide z, std::size_t) { return z.real() > limit ? 1.0 : 0.0; }), expected, error);
    EXPECT_NEAR(mean([&](Wide z, std::size_t) { return z.imag() < -limit ? 1.0 : 0.0; }), expected, error);
  }
}

TEST(Noise, HasGaussianTailsInEveryDirection) {
  constexpr int kDraws = 200;
  constexpr std::size_t kCount = 50'000;
  constexpr float kSigma = 1000;
  constexpr std::array kSigmas = {3.0, 3.5, 4.0};
  const std::array<Wide, 4> directions = {1, {0, -1}, std::polar(1.0, 0.6), std::polar(1.0, 2.5)};
  std::array<std::array<int, kSigmas.size()>, directions.size()> beyond{};
  Uplink uplink;
  for (int draw = 0; draw < kDraws; ++draw) {
    for (const nr::Iq sample : uplink.noise({kSigma * std::sqrt(2.0F), mix(draw, 1)}, kCount)) {
      if (std::abs(sample.i) + std::abs(sample.q) < kSigmas[0] * kSigma) continue;
      for (std::size_t way = 0; way < directions.size(); ++way) {
        const double along = (Wide(sample.i, sample.q) * directions[way]).real() / kSigma;
        for (std::size_t at = 0; at < kSigmas.size(); ++at) beyond[way][at] += along > kSigmas[at] ? 1 : 0;
      }
    }
  }
  for (const auto& counts : beyond) {
    for (std::size_t at = 0; at < kSigmas.size(); ++at) {
      const double expected = std::erfc(kSigmas[at] / std::sqrt(2.0)) / 2 * kDraws * kCount;
      EXPECT_NEAR(counts[at], expected, 4 * std::sqrt(expected)) << kSigmas[at];
    }
  }
}

TEST_P(Channel, EachUserHasItsOwnGainAndTheSnrAskedFor) {
  PhyLink link;
  Uplink uplink;
  phy::Transmitter transmitter;
  std::set<std::pair<int, int>> gains;
  for (const int mcs : {0, 6, 15, 27}) {
    link.start(273, mcs);
    const double snr_db = mcs - 3;
    const auto heard = uplink.arrive({}, link.pusch(), {link.block(), snr_db});
    std::vector<nr::Complex> sent(heard.size());
    nr::points_to_values(transmitter.map(link.pusch(), link.block()), link.pusch().pdu.qam_mod_order,
                         sent.data(), 12 * 273);
    Wide correlation;
    double energy = 0;
    for (std::size_t at = 0; at < sent.size(); ++at) {
      correlation += Wide(heard[at].i, heard[at].q) * std::conj(Wide(sent[at]));
      energy += std::norm(sent[at]);
    }
    const Wide gain = correlation / energy;
    double noise = 0;
    for (std::size_t at = 0; at < sent.size(); ++at)
      noise += std::norm(Wide(heard[at].i, heard[at].q) - gain * Wide(sent[at]));
    EXPECT_NEAR(10 * std::log10(std::norm(gain) * sent.size() / noise), snr_db, 0.15);
    gains.emplace(gain.real() / 100, gain.imag() / 100);
  }
  EXPECT_EQ(gains.size(), 4);
}

}  // namespace
}  // namespace ranpool::rig
