// What a bad antenna, a jammer or a spur costs, beyond the samples that it spoils.

#include "support/interference.h"

#include <fmt/format.h>

#include "points.h"

namespace ranpool {
namespace {

using Kind = Interference::Kind;
using Model = rig::Propagation::Model;

constexpr std::array kDecibels = {-10, 0, 10, 30};

struct Case {
  Kind kind;
  rig::AirConfig air;
  int prbs;
  int mcs;
};

std::vector<Case> all_cases() {
  std::vector<Case> cases;
  for (std::size_t index = 0; index < Interference::kNames.size(); ++index) {
    const auto kind = static_cast<Kind>(index);
    const auto add = [&](int antennas, bool combine, Model model, int prbs, int mcs) {
      const rig::Propagation propagation{model, model == Model::kFlat ? 0.0 : 50.0};
      cases.push_back(
          {kind,
           {.phy = {.antennas = antennas, .combine_at_radio = combine}, .propagation = propagation},
           prbs,
           mcs});
    };
    if (Interference::hits_an_antenna(kind)) {
      add(4, false, Model::kFlat, 1, 9);
      add(4, false, Model::kFlat, 4, 2);
      add(4, false, Model::kFlat, 25, 22);
      add(4, false, Model::kTdlC300, 8, 13);
      add(4, true, Model::kTdlA30, 4, 9);
    } else {
      const int narrow = kind == Kind::kSpur ? 2 : 10;
      add(1, false, Model::kFlat, narrow, 2);
      add(1, false, Model::kFlat, narrow, 13);
      add(1, false, Model::kFlat, 51, 9);
      add(1, false, Model::kFlat, 25, 20);
      add(1, false, Model::kTdlC300, 25, 9);
      add(4, false, Model::kTdlB100, narrow, 13);
      add(2, true, Model::kTdlA30, narrow, 9);
    }
  }
  return cases;
}

}  // namespace

int compare_with_blanking(const Options& options) {
  constexpr double kToleranceDb = 0.5;
  // Each case blanked, and then at each power. All of them get the same blocks, fades and noise.
  constexpr std::size_t kArms = 1 + kDecibels.size();
  const std::vector<Case> cases = all_cases();
  std::vector<double> snrs(kArms * cases.size());
  for_each_point(options, snrs.size(), [&](PhyLink& /*link*/, std::size_t at) {
    Case one = cases[at / kArms];
    one.air.seed = mix(options.seed, at / kArms);
    PhyLink link(one.air);
    const std::size_t arm = at % kArms;
    link.disturb = Interference(one.kind, arm == 0 ? 0 : kDecibels[arm - 1], arm == 0);
    snrs[at] = snr_for(link, options, one.prbs, one.mcs, 0.1, one.air.propagation.model != Model::kFlat);
  });
  fmt::print("kind,antennas,streams,channel,prbs,mcs,blanked_db,loss_db_at_{}\n",
             fmt::join(kDecibels, ",at_"));
  double worst = -kCleanDb;
  for (std::size_t at = 0; at < cases.size(); ++at) {
    const Case& one = cases[at];
    const double blanked = snrs[kArms * at];
    fmt::print("{},{},{},{},{},{},{:.2f}", Interference::kNames[static_cast<int>(one.kind)],
               one.air.phy.antennas, one.air.phy.combine_at_radio ? 1 : one.air.phy.antennas,
               rig::Propagation::kModelNames[static_cast<int>(one.air.propagation.model)], one.prbs, one.mcs,
               blanked);
    for (std::size_t arm = 1; arm < kArms; ++arm) {
      fmt::print(",{:+.2f}", snrs[kArms * at + arm] - blanked);
      worst = std::max(worst, snrs[kArms * at + arm] - blanked);
    }
    fmt::print("\n");
  }
  fmt::print(stderr, "worst loss {:+.2f} dB\n", worst);
  return worst <= kToleranceDb ? 0 : 1;
}

}  // namespace ranpool
