// First-try errors under three rules for choosing the MCS, by the link curve. The rig uses the last.

#include <benchmark/benchmark.h>

#include <numeric>

#include "phy/link_curve.h"
#include "rig/traffic/channel.h"
#include "rig/traffic/link_adaptation.h"

namespace ranpool::rig {
namespace {

constexpr double kTarget = 0.1;

double errors(int mcs, int prbs, double snr_db) { return phy::block_error_rate(mcs, prbs, snr_db, 1); }

int highest_within_target(const LinkAdaptation& /*link*/, double snr_db, int prbs, Random& /*random*/) {
  int mcs = 0;
  while (mcs < phy::kMaxMcs && errors(mcs + 1, prbs, snr_db) <= kTarget) ++mcs;
  return mcs;
}

int nearest_to_target(const LinkAdaptation& link, double snr_db, int prbs, Random& random) {
  const int low = highest_within_target(link, snr_db, prbs, random);
  const int high = std::min(low + 1, phy::kMaxMcs);
  return errors(high, prbs, snr_db) - kTarget < kTarget - errors(low, prbs, snr_db) ? high : low;
}

int drawn_between_two(const LinkAdaptation& link, double snr_db, int prbs, Random& random) {
  return link.choose_mcs(snr_db, prbs, 1, random);
}

/// Reports the mean over users from 5 to 25 dB, where the table has an MCS to offer, and its extremes.
template <auto Rule>
void BM_McsRule(benchmark::State& state) {
  constexpr int kUsers = 200;
  const Channel channel(Scenario{}, 0);
  const LinkAdaptation link(Scenario{}, 0, Direction::kUplink);
  Random random;
  std::vector<double> by_user(kUsers);
  for ([[maybe_unused]] auto _ : state) {
    for (int user = 0; user < kUsers; ++user) {
      const double snr_db = 5 + 0.1 * user;
      const int prbs = 1 + static_cast<int>(random() % 4);
      by_user[user] += errors(Rule(link, snr_db, prbs, random), prbs, snr_db);
    }
  }
  const auto average = benchmark::Counter::kAvgIterations;
  state.counters["mean"] = {std::accumulate(by_user.begin(), by_user.end(), 0.0) / kUsers, average};
  state.counters["least"] = {std::ranges::min(by_user), average};
  state.counters["most"] = {std::ranges::max(by_user), average};
}
BENCHMARK(BM_McsRule<highest_within_target>);
BENCHMARK(BM_McsRule<nearest_to_target>);
BENCHMARK(BM_McsRule<drawn_between_two>);

}  // namespace
}  // namespace ranpool::rig
