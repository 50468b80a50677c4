#include "rig/launch/core_keeper.h"

#include <gtest/gtest.h>

#include "rig/launch/cache_probe.h"
#include "rig/launch/child.h"

namespace ranpool::rig {
namespace {

TEST(CoreKeeper, APollerThatSharesItsCoreSwapsWithTheLauncher) {
  const std::vector<int> allowed = live::allowed_cpus();
  if (allowed.size() < 2) GTEST_SKIP() << "needs two cores";
  const int noisy = allowed[0];
  const int spare = allowed[1];
  const Child::Command spin{{"/bin/sh", "-c", "while :; do :; done"}, {}, {noisy}};
  const Child poller(spin);
  const Child other(spin);
  live::run_on({spare});

  CoreKeeper keeper(spare);
  std::vector<int> cpus = {noisy};
  int looks = 1;
  for (; keeper.look({{poller.pid(), &cpus}}, live::wall_now()) == 0 && looks < 200; ++looks)
    live::sleep_for(live::kWallSecond / 10);

  EXPECT_GE(looks, 3) << "one wait is no reason to move";
  EXPECT_EQ(cpus, std::vector{spare});
  EXPECT_EQ(live::allowed_cpus(poller.pid()), std::vector{spare});
  EXPECT_EQ(live::allowed_cpus(other.pid()), std::vector{noisy});
  EXPECT_EQ(live::allowed_cpus(), std::vector{noisy});
  live::run_on(allowed);
}

/// Regroups processes that have no threads, on CPUs numbered from 0 that lie in the caches named.
std::pair<int, std::vector<std::vector<int>>> regrouped(std::string_view caches,
                                                        std::vector<std::vector<int>> cpus, int servers) {
  Distances distances(caches.size());
  for (std::size_t row = 0; row < caches.size(); ++row) {
    for (const char cache : caches) distances[row].push_back(cache == caches[row] ? 0 : 1);
  }
  std::vector<CoreKeeper::Process> processes;
  processes.reserve(cpus.size());
  for (std::vector<int>& own : cpus) processes.push_back({-1, &own, std::ssize(processes) < servers});
  const int swaps = CoreKeeper::regroup(processes, distances);
  return {swaps, cpus};
}

TEST(CoreKeeper, AServerGetsCoresThatShareACacheFromTheRigWithFewSwaps) {
  using Cpus = std::vector<std::vector<int>>;
  const Cpus start = {{0, 1, 2}, {3, 4, 5}, {6, 7}, {8}};
  EXPECT_EQ(regrouped("aaabbbaaa", start, 2), std::pair(0, start));
  EXPECT_EQ(regrouped("abcdefghi", start, 2), std::pair(0, start));
  EXPECT_EQ(regrouped("aabcccbba", start, 2), std::pair(1, Cpus{{0, 1, 8}, {3, 4, 5}, {6, 7}, {2}}));
  EXPECT_EQ(regrouped("abcaaaddd", start, 2), std::pair(3, Cpus{{6, 7, 8}, {3, 4, 5}, {0, 1}, {2}}));
}

TEST(CoreKeeper, TheProbeGivesEachPairOneAnswerAndLeavesItsThreadWhereItWas) {
  const std::vector<int> cpus = live::allowed_cpus();
  if (cpus.size() < 2) GTEST_SKIP() << "needs two cores";
  const Distances distances = probe_caches(cpus);
  EXPECT_EQ(live::allowed_cpus(), cpus);
  ASSERT_EQ(distances.size(), cpus.size());
  for (std::size_t row = 0; row < cpus.size(); ++row) {
    for (std::size_t column = 0; column < row; ++column) {
      EXPECT_EQ(distances[row][column], distances[column][row]);
      EXPECT_LE(distances[row][column], 1);
    }
  }
}

}  // namespace
}  // namespace ranpool::rig
