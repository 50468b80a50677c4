#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <semaphore>

#include "rig/sizing/trial.h"

namespace ranpool::rig::sizing {

/// What some runs of one size showed. It does not depend on how many were played at once.
struct Verdict {
  Size size;
  bool held = false;
  int runs = 0;  ///< up to the failure that decided it
  int failures = 0;
  int first_failure = -1;  ///< its run number
  std::string note;        ///< and its reason
};

/// Some runs, by number, and how many of them may fail.
struct Batch {
  int first = 0;
  int count = 1;
  int may_fail = 0;
};

/// Plays runs for any number of threads, `jobs` at a time, and none twice.
class Runs {
 public:
  using Player = std::function<Trial(const Size&, int run)>;

  Runs(Player player, int jobs) : player_(std::move(player)), jobs_(jobs), free_(jobs) {}

  Trial play(const Size& size, int run);
  /// Stops once too many have failed.
  Verdict judge(const Size& size, const Batch& batch);
  /// Calls `work(index)` for each index below `count` in rising order, as one of the jobs, until one returns
  /// false.
  void for_each(int count, const std::function<bool(int)>& work);

 private:
  Player player_;
  int jobs_;
  std::counting_semaphore<> free_;
  std::mutex mutex_;
  std::map<std::pair<Size, int>, Trial> trials_;
};

}  // namespace ranpool::rig::sizing
