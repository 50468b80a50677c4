#include "rig/air/fading.h"

#include <cmath>
#include <numbers>
#include <random>

#include "rig/air/link_model.h"
#include "support/every_target.h"
#include "support/phy_link.h"

namespace ranpool::rig {
namespace {

using Model = Propagation::Model;
using Wide = std::complex<double>;

/// The channel of two antennas, read from a grid whose every point is the same.
class Response {
 public:
  static constexpr int kPrbs = 7;
  static constexpr int kRow = 12 * kPrbs;

  Response(const Propagation& propagation, std::uint64_t user, Slot slot, std::uint16_t first_prb = 0,
           int numerology = 1) {
    const std::vector<nr::Point> grid(nr::grid_elements(kPrbs) + nr::kPadding);
    const std::vector<nr::Iq> silence(samples_.size());
    fade({propagation, 2, mix(user, 1), kAmplitude},
         phy::make_pusch({0, numerology}, slot, 0, {first_prb, kPrbs}),
         {{grid.data(), nr::grid_elements(kPrbs)}}, silence.data(), samples_.data());
  }
  Wide at(int symbol, int subcarrier, int antenna = 0) const {
    const nr::Iq sample = samples_[(antenna * nr::kGridSymbols + symbol) * kRow + subcarrier];
    return Wide(sample.i, sample.q) / std::polar<double>(kAmplitude, std::numbers::pi / 4);
  }

 private:
  static constexpr float kAmplitude = 4000;
  std::vector<nr::Iq> samples_ = std::vector<nr::Iq>(2 * nr::grid_elements(kPrbs) + nr::kPadding);
};

template <class Of>
Wide mean_over_users(Of of) {
  constexpr int kUsers = 1500;
  Wide sum;
  for (int user = 0; user < kUsers; ++user) sum += of(user);
  return sum / double{kUsers};
}

RANPOOL_EVERY_TARGET_SUITE(Fading);

TEST_P(Fading, HasUnitPowerRayleighsFadesAndUncorrelatedAntennas) {
  const auto response = [](int user) { return Response({Model::kTdlA30, 10}, user, 5); };
  EXPECT_NEAR(mean_over_users([&](int user) { return std::norm(response(user).at(6, 83)); }).real(), 1, 0.08);
  EXPECT_NEAR(mean_over_users([&](int user) {
                return std::norm(response(user).at(6, 0, 1)) < 0.1 ? 1.0 : 0.0;
              }).real(),
              1 - std::exp(-0.1), 0.025);
  const auto across = [&](int user) {
    const Response both = response(user);
    return both.at(6, 9) * std::conj(both.at(6, 9, 1));
  };
  EXPECT_LT(std::abs(mean_over_users(across)), 0.08);
}

TEST_P(Fading, HasTheDelaySpreadOfItsName) {
  for (const auto& [model, nanos] :
       {std::pair{Model::kTdlA30, 30}, {Model::kTdlB100, 100}, {Model::kTdlC300, 300}}) {
    // The first and second moments of the delays, from the difference of neighbouring subcarriers.
    const Propagation propagation{model};
    Wide first;
    double second = 0;
    const double power = mean_over_users([&](int user) {
                           const Response response(propagation, user, 0, 100);
                           const Wide slope =
                               (response.at(0, 41) - response.at(0, 40)) / (2e-9 * std::numbers::pi * 30e3);
                           first += slope * std::conj(response.at(0, 40)) / 1500.0;
                           second += std::norm(slope) / 1500;
                           return std::norm(response.at(0, 40));
                         }).real();
    EXPECT_NEAR(std::sqrt(second / power - std::norm(first / power)), nanos, 0.07 * nanos);
  }
}

TEST_P(Fading, FollowsClarkesModelWithinAndBetweenSlotsHoweverLongTheRun) {
  constexpr Slot kLate = Slot{1} << 41;
  for (const int slots : {0, 1, 2, 3}) {
    const Wide correlation = mean_over_users([&](int user) {
      return Response({Model::kTdlB100, 400}, user, kLate + slots).at(13, 5) *
             std::conj(Response({Model::kTdlB100, 400}, user, kLate).at(0, 5));
    });
    // Waves come from behind as often as from ahead, so there is no mean shift that a receiver could take
    // out.
    EXPECT_NEAR(correlation.imag(), 0, 0.08) << slots;
    EXPECT_NEAR(correlation.real(),
                std::cyl_bessel_j(0, 2 * std::numbers::pi * 400 * 0.5e-3 * (slots + 13.0 / 14)), 0.08)
        << slots;
  }
}

TEST_P(Fading, WithoutDopplerIsStillForASlotAndThenNew) {
  const Response first({Model::kTdlC300}, 1, 0);
  EXPECT_EQ(first.at(0, 20), first.at(13, 20));
  EXPECT_NE(first.at(0, 20), Response({Model::kTdlC300}, 1, 1).at(0, 20));
}

TEST_P(Fading, OffsetsTurnSymbolsAndSubcarriers) {
  for (const int numerology : {0, 1}) {
    const Response response({Model::kFlat, 0, 300, 200}, 1, 3, 0, numerology);
    for (const auto [symbol, subcarrier] : {std::array{0, 83}, {13, 0}, {7, 41}}) {
      const double turns =
          300 * 1e-3 / (1 << numerology) * symbol / 14 - 15e3 * (1 << numerology) * 200e-9 * subcarrier;
      EXPECT_LT(std::abs(response.at(symbol, subcarrier) / response.at(0, 0) -
                         std::polar(1.0, 2 * std::numbers::pi * turns)),
                2e-3);
    }
  }
}

TEST_P(Fading, MovesTwiceAsFarInASlotOf15Kilohertz) {
  const Wide correlation = mean_over_users([](int user) {
    const Response response({Model::kTdlB100, 200}, user, 1, 0, 0);
    return response.at(13, 5) * std::conj(response.at(0, 5));
  });
  EXPECT_NEAR(correlation.real(), std::cyl_bessel_j(0, 2 * std::numbers::pi * 200 * 1e-3 * 13 / 14), 0.08);
}

TEST(LinkModel, PredictsTheRealReceiverAndTheModelledOne) {
  struct Case {
    phy::Config config;
    Propagation propagation;
    int prbs;
    int mcs;
    LinkModel::Sender sender = {1, 1};
  };
  for (const Case& one : {Case{{}, {Model::kTdlA30}, 3, 7},
                          {{.antennas = 2}, {Model::kTdlB100, 400, 200}, 9, 13},
                          {{.antennas = 4}, {Model::kTdlA30, 10, 200, 300}, 2, 2},
                          {{.antennas = 4, .combine_at_radio = true}, {Model::kTdlC300, 100}, 7, 22},
                          {{.antennas = 2}, {}, 6, 17},
                          {{.antennas = 2}, {}, 5, 21, {2, 1}},
                          {{.antennas = 2}, {Model::kTdlA30, 10}, 8, 8, {2, 1}},
                          {{.antennas = 4}, {Model::kTdlB100, 100, 200}, 6, 16, {2, 1}},
                          {{.antennas = 4}, {Model::kTdlA30}, 3, 6, {4, 1}},
                          {{.antennas = 2}, {Model::kTdlC300, 100, 200}, 24, 12, {1, 0}},
                          {{}, {Model::kTdlB100, 200}, 10, 7, {1, 0}},
                          {{.antennas = 4}, {Model::kTdlC300, 30}, 12, 18, {2, 0}}}) {
    const LinkModel model(one.config, one.propagation, one.sender);
    const double snr_db = model.snr_needed_db(one.mcs, one.prbs, 0.1, 1);
    EXPECT_NEAR(model.block_error_rate(one.mcs, one.prbs, snr_db, 1), 0.1, 1e-3);
    for (const bool modelled : {false, true}) {
      AirConfig config{.phy = one.config, .propagation = one.propagation};
      config.phy.modelled = modelled;
      PhyLink link(config);
      link.layers = one.sender.layers;
      link.subcarrier_spacing = one.sender.subcarrier_spacing;
      std::normal_distribution<double> varied(snr_db, 1);
      int failed = 0;
      for (int block = 0; block < 5000; ++block)
        failed += !link.first_try_delivers(one.prbs, one.mcs, varied(link.random()));
      EXPECT_NEAR(failed, 500, 150) << one.mcs << ", " << modelled;
    }
  }
}

}  // namespace
}  // namespace ranpool::rig
