#include "rig/launch/core_keeper.h"

#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <future>

#include "rig/launch/cache_probe.h"

namespace ranpool::rig {
namespace {

using live::kWallSecond;
using live::WallNanos;

// A shorter wait makes few slots late.
constexpr WallNanos kLongWait = kWallSecond / 1000;
constexpr WallNanos kShortWhile = 2 * kWallSecond;
// A move costs a short stall itself, and does not help if the other work follows the thread.
constexpr WallNanos kBetweenMoves = kWallSecond;

constexpr WallNanos kBetweenProbes = kWallSecond / 2;

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code ended;
  for (std::filesystem::directory_iterator next(fmt::format("/proc/{}/task", process), ended), end;
       !ended && next != end; next.increment(ended)) {
    threads.push_back(std::stoi(next->path().filename()));
  }
  return threads;
}

/// A core and the process that has it.
struct Seat {
  pid_t process;
  int* cpu;
};

void swap_cores(Seat a, Seat b) {
  // Two threads share a core from the first move to the last, so all is looked up before.
  std::vector<std::pair<pid_t, std::vector<int>>> moves;
  for (const auto& [from, to] : {std::pair(a, b), std::pair(b, a)}) {
    for (const pid_t thread : threads_of(from.process)) {
      std::vector<int> cpus = live::allowed_cpus(thread);
      if (std::erase(cpus, *from.cpu) == 0) continue;
      cpus.push_back(*to.cpu);
      moves.emplace_back(thread, std::move(cpus));
    }
  }
  for (const auto& [thread, cpus] : moves) live::run_on(cpus, thread);
  std::swap(*a.cpu, *b.cpu);
}

}  // namespace

CoreKeeper::Times CoreKeeper::since_last_look(pid_t process, pid_t thread, WallNanos now) {
  Times total{.passed = now};
  if (!(std::ifstream(fmt::format("/proc/{}/task/{}/schedstat", process, thread)) >> total.ran >>
        total.waited))
    return {};
  const Times last = std::exchange(threads_[thread].total, total);
  return {total.passed - last.passed, total.ran - last.ran, total.waited - last.waited};
}

bool CoreKeeper::dodge_noise(const Process& process, WallNanos now) {
  std::vector<std::pair<pid_t, WallNanos>> pollers;
  // The spool's writer would follow a move.
  WallNanos own_work = 0;
  for (const pid_t thread : threads_of(process.id)) {
    const Times times = since_last_look(process.id, thread, now);
    if (times.ran > times.passed / 4) {
      pollers.emplace_back(thread, times.waited);
    } else {
      own_work += times.ran;
    }
  }
  for (const auto& [thread, waited] : pollers) {
    if (waited - own_work < kLongWait) continue;
    WallNanos& held_up_at = threads_[thread].held_up_at;
    if (now > std::exchange(held_up_at, now) + kShortWhile || now < dodged_at_ + kBetweenMoves) continue;
    const std::vector<int> on = live::allowed_cpus(thread);
    const auto noisy = on.size() == 1 ? std::ranges::find(*process.cpus, on[0]) : process.cpus->end();
    if (noisy == process.cpus->end()) continue;
    swap_cores({getpid(), &spare_}, {process.id, &*noisy});
    held_up_at = 0;
    dodged_at_ = now;
    return true;
  }
  return false;
}

int CoreKeeper::regroup(const std::vector<Process>& processes, const Distances& distances) {
  std::vector<Seat> seats;  // by place in `distances`
  std::vector<int> rigs;
  std::vector<std::vector<int>> servers;
  for (const Process& process : processes) {
    std::vector<int>& places = process.is_server ? servers.emplace_back() : rigs;
    for (int& cpu : *process.cpus) {
      places.push_back(static_cast<int>(seats.size()));
      seats.push_back({process.id, &cpu});
    }
  }
  int swaps = 0;
  for (std::vector<int>& own : servers) {
    const std::vector<int> wanted = closer_group(distances, own, rigs);
    for (int& place : own) {
      if (std::ranges::count(wanted, place) > 0) continue;
      int& other = *std::ranges::find_first_of(rigs, wanted);
      swap_cores(seats[other], seats[place]);
      std::swap(seats[other], seats[place]);
      std::swap(other, place);
      ++swaps;
    }
  }
  return swaps;
}

int CoreKeeper::look(const std::vector<Process>& processes, WallNanos now) {
  // If it were interrupted in the middle of a swap, two polling threads would share a core for milliseconds.
  const auto at_high_priority = [&] {
    const sched_param lowest{1};
    return swap_where_needed(processes, now, sched_setscheduler(0, SCHED_FIFO, &lowest) == 0);
  };
  return std::async(std::launch::async, at_high_priority).get();
}

int CoreKeeper::swap_where_needed(const std::vector<Process>& processes, WallNanos now, bool may_probe) {
  int swaps = 0;
  std::vector<int> cpus;
  for (const Process& process : processes) {
    swaps += dodge_noise(process, now) ? 1 : 0;
    cpus.insert(cpus.end(), process.cpus->begin(), process.cpus->end());
  }
  const auto has_a_group = [](const Process& process) {
    return process.is_server && process.cpus->size() > 1;
  };
  if (!may_probe || now < probed_at_ + kBetweenProbes || std::ranges::none_of(processes, has_a_group))
    return swaps;
  probed_at_ = now;
  return swaps + regroup(processes, probe_caches(cpus));
}

}  // namespace ranpool::rig
