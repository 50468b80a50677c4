#include "rig/launch/core_survey.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "live/system.h"

namespace ranpool::rig {
namespace {

constexpr std::int64_t kFar = 1000;
constexpr int kTries = 4;
constexpr int kRoundTrips = 16;
// On a busy machine, the pairs that were not reached by then count as far apart.
constexpr live::WallNanos kLongestSurvey = live::kWallSecond / 2;

// The first hardware thread of the CPU's core.
int core_of(int cpu) {
  int first = 0;
  const std::string file = fmt::format("/sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu);
  return std::ifstream(file) >> first ? first : cpu;
}

// Grows a group from `seed`, each time by the place that is nearest to all in it. Returns its spread too.
std::pair<std::int64_t, std::vector<int>> grow_group(const Distances& distances, std::vector<int> others,
                                                     int seed, int size) {
  std::vector<int> group = {seed};
  std::erase(others, seed);
  const auto distance_to_group = [&](int place) {
    return std::accumulate(group.begin(), group.end(), std::int64_t{0},
                           [&](std::int64_t sum, int member) { return sum + distances[member][place]; });
  };
  std::int64_t spread = 0;
  while (std::ssize(group) < size) {
    const auto nearest = std::ranges::min_element(others, {}, distance_to_group);
    spread += distance_to_group(*nearest);
    group.push_back(*nearest);
    others.erase(nearest);
  }
  return {spread, group};
}

}  // namespace

std::vector<int> close_groups(const Distances& distances, int groups, int size) {
  std::vector<int> left(distances.size());
  std::iota(left.begin(), left.end(), 0);
  std::vector<int> order;
  for (int group = 0; group < groups; ++group) {
    auto best = grow_group(distances, left, left.front(), size);
    for (const int seed : left) best = std::min(best, grow_group(distances, left, seed, size));
    for (const int place : best.second) {
      order.push_back(place);
      std::erase(left, place);
    }
  }
  order.insert(order.end(), left.begin(), left.end());
  return order;
}

std::vector<int> closer_group(const Distances& distances, const std::vector<int>& own,
                              const std::vector<int>& others) {
  std::vector<int> all = own;
  all.insert(all.end(), others.begin(), others.end());
  // Among equals the first wins, which is why `own` comes first.
  auto best = grow_group(distances, own, own.front(), static_cast<int>(own.size()));
  for (const int seed : all) {
    auto group = grow_group(distances, all, seed, static_cast<int>(own.size()));
    if (group.first < best.first) best = std::move(group);
  }
  return best.second;
}

CoreSurvey::CoreSurvey(std::vector<int> cpus)
    : cpus_(std::move(cpus)), distances_(cpus_.size(), std::vector<std::int64_t>(cpus_.size(), kFar)) {
  std::vector<int> cores(cpus_.size());
  std::ranges::transform(cpus_, cores.begin(), core_of);
  for (int first = 0; first < std::ssize(cpus_); ++first) {
    for (int second = 0; second < first; ++second) {
      if (cores[first] != cores[second]) pairs_.emplace_back(first, second);
    }
  }
  for (int place = 0; place < std::ssize(cpus_); ++place)
    threads_.emplace_back([=, this] { take_part(place); });
  const live::WallNanos deadline = live::wall_now() + kLongestSurvey;
  while (threads_done_ < cpus_.size()) {
    live::sleep_for(live::kWallSecond / 200);
    if (live::wall_now() > deadline) given_up_ = true;
  }
}

void CoreSurvey::wait_for_ball(std::int64_t value) const {
  while (ball_.load(std::memory_order_acquire) < value && !given_up_.load(std::memory_order_relaxed)) {
  }
}

void CoreSurvey::take_part(int place) {
  live::run_on({cpus_[place]});
  for (std::size_t pair = 0; pair < pairs_.size() && !given_up_; ++pair) {
    const auto [server, receiver] = pairs_[pair];
    if (place != server && place != receiver) continue;
    while (pairs_done_ < pair && !given_up_) spin_pause();
    // The ball counts up through all pairs: the server makes it odd, and the receiver even.
    std::int64_t ball = static_cast<std::int64_t>(pair) * kTries * kRoundTrips * 2;
    std::int64_t best = kFar;
    for (int attempt = 0; attempt < kTries; ++attempt) {
      const live::WallNanos start = live::wall_now();
      for (int trip = 0; trip < kRoundTrips; ++trip, ball += 2) {
        if (place == server) ball_.store(ball + 1, std::memory_order_release);
        wait_for_ball(place == server ? ball + 2 : ball + 1);
        if (place == receiver) ball_.store(ball + 2, std::memory_order_release);
      }
      best = std::min(best, (live::wall_now() - start) / (2 * kRoundTrips));
    }
    if (place != server || given_up_) continue;
    distances_[server][receiver] = distances_[receiver][server] = best;
    ++pairs_done_;
  }
  ++threads_done_;
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
  while (!ended_.load(std::memory_order_relaxed)) std::this_thread::yield();
}

}  // namespace ranpool::rig
