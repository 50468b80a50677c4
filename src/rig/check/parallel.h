#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace ranpool::rig {

/// `wanted`, or for 0 the cores that this process may use.
inline int thread_count(int wanted) {
  if (wanted > 0) return wanted;
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

/// Calls `work(item, thread)` for each item below `count`, starting them in order. The caller is thread 0. An
/// exception is passed on.
void parallel_for(std::size_t count, int threads, const auto& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_items = [&](int thread) {
    for (std::size_t item = next++; item < count; item = next++) work(item, thread);
  };
  std::vector<std::future<void>> others;
  for (int thread = 1; thread < std::min<std::int64_t>(threads, count); ++thread) {
    others.push_back(std::async(std::launch::async, take_items, thread));
  }
  take_items(0);
  for (std::future<void>& other : others) other.get();
}

}  // namespace ranpool::rig
