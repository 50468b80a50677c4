#include <cmath>
#include <functional>
#include <numbers>

#include "compression/bfp.h"
#include "nr/modulation/constellation.h"
#include "phy/link_curve.h"
#include "phy/transmitter.h"
#include "rig/air/channel.h"
#include "support/every_target.h"
#include "support/phy_link.h"
#include "support/reference_curve.h"

namespace ranpool::phy {
namespace {

/// The channel's response at a frequency in hertz.
using Response = std::function<nr::Complex(double)>;

nr::Complex delayed(double hertz, double nanos) {
  return std::polar(1.0F, static_cast<float>(-2 * std::numbers::pi * hertz * nanos * 1e-9));
}

/// Of 40 blocks.
int failures_through(const Response& response, int prbs, int mcs, double snr_db, float amplitude = 2000,
                     int width = 0) {
  PhyLink link;
  Transmitter transmitter;
  if (width == 0) width = adaptive_width(make_pusch({}, 0, 0, {0, 1, mcs}));
  const std::size_t count = nr::grid_elements(prbs);
  std::vector<nr::Complex> gains(12 * prbs);
  for (std::size_t at = 0; at < gains.size(); ++at) gains[at] = amplitude * response(30e3 * at);
  std::vector<nr::Complex> values(count);
  std::vector<nr::Iq> padded(count + nr::kPadding);
  const auto samples = std::span(padded).first(count);
  int failed = 0;
  for (int block = 0; block < 40; ++block) {
    link.start(prbs, mcs);
    const MutableBytes out = link.send(0, width);
    nr::points_to_values(transmitter.map(link.pusch(), link.block()), link.pusch().pdu.qam_mod_order,
                         values.data(), gains.size());
    rig::fill_with_noise({amplitude * static_cast<float>(std::pow(10, -snr_db / 20)), link.random()()},
                         samples);
    for (std::size_t at = 0; at < count; ++at) {
      const nr::Complex value = values[at] * gains[at % gains.size()];
      samples[at].i += std::lround(value.real());
      samples[at].q += std::lround(value.imag());
    }
    compression::compress_bfp(samples, width, out);
    failed += !link.delivers();
  }
  return failed;
}

double usual_db(int prbs, int mcs) {
  return waterfall(mcs, prbs).half_db + 2 * waterfall(mcs, prbs).sigma_db;
}

TEST(LinkCurve, IsWithinAFifthOfADecibelOfTheReference) {
  PhyLink link;
  const std::vector<ReferencePoint> points = reference_curve();
  ASSERT_EQ(points.size(), 56);
  for (const ReferencePoint& point : points) {
    const int blocks = point.prbs == 2 ? 200 : 40;
    int failed = 0;
    for (int block = 0; block < blocks; ++block) {
      failed += !link.first_try_delivers(point.prbs, point.mcs, point.snr_db + 0.2);
    }
    EXPECT_LE(failed, blocks / 10) << "MCS " << point.mcs << ", " << point.prbs << " PRBs";
  }
}

RANPOOL_EVERY_TARGET_SUITE(Receiver);

TEST_P(Receiver, WorksCloseToItsCurveAtEveryModulation) {
  PhyLink link;
  for (const int mcs : {0, 4, 7, 14, 22, 27}) {
    for (const int prbs : {1, 7, 45}) {
      int failed = 0;
      for (int block = 0; block < 10; ++block)
        failed += !link.first_try_delivers(prbs, mcs, usual_db(prbs, mcs) + 0.5);
      EXPECT_LE(failed, 1) << mcs << ", " << prbs;
    }
  }
}

TEST_P(Receiver, CopesWithATimingOffset) {
  for (const double nanos : {-500.0, 20.0, 2000.0}) {
    const Response response = [=](double hertz) { return delayed(hertz, nanos); };
    EXPECT_LE(failures_through(response, 2, 12, usual_db(2, 12) + 1), 2) << nanos;
    EXPECT_LE(failures_through(response, 20, 24, usual_db(20, 24) + 0.4), 2) << nanos;
  }
}

TEST(Estimator, FindsATimingOffsetBelowTheNoise) {
  EXPECT_LE(failures_through([](double hertz) { return delayed(hertz, 1000); }, 64, 0, usual_db(64, 0) + 0.4),
            2);
}

TEST(Estimator, ReportsTheSnrWithTheAntennasCombined) {
  for (const int antennas : {1, 4}) {
    for (const double offset_hz : {0, 500}) {
      PhyLink link({.phy = {.antennas = antennas}, .propagation = {.offset_hz = offset_hz}});
      for (const double snr_db : {0, 20}) {
        link.first_try_delivers(50, 9, snr_db, 9);
        EXPECT_NEAR(link.decoding().snr_db, snr_db + 10 * std::log10(antennas), 0.7)
            << antennas << ", " << offset_hz;
      }
    }
  }
}

TEST(Estimator, CopesWithEchoes) {
  // Echoes 10 and 16 dB down make the response ripple by 9 dB, which itself costs about half a decibel.
  const Response response = [](double hertz) {
    return 0.94F * (delayed(hertz, 200) + 0.32F * delayed(hertz, 350) - 0.16F * delayed(hertz, 700));
  };
  EXPECT_LE(failures_through(response, 100, 3, usual_db(100, 3) + 1), 2);
  EXPECT_LE(failures_through(response, 100, 14, usual_db(100, 14) + 1.5), 2);
  EXPECT_LE(failures_through(response, 100, 24, usual_db(100, 24) + 2), 2);
}

TEST(Estimator, TakesAnySignalLevel) {
  const Response flat = [](double) { return nr::Complex(0.6F, -0.8F); };
  for (const float amplitude : {100.0F, 1000.0F, 4095.0F, 4097.0F, 16000.0F}) {
    for (const int width : {9, 16}) {
      EXPECT_EQ(failures_through(flat, 4, 27, 32, amplitude, width), 0) << amplitude;
      EXPECT_EQ(failures_through(flat, 4, 4, 90, amplitude, width), 0) << amplitude;
    }
  }
}

}  // namespace
}  // namespace ranpool::phy
