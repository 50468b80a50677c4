#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "rig/sizing/trial.h"

namespace ranpool::rig::sizing {

/// What some runs of one size showed. It does not depend on how many were played at once.
struct Verdict {
  Size size;
  bool held = false;
  int runs = 0;      ///< up to the one that decided it
  int failures = 0;  ///< runs that, each by itself, were not held
  int unsound = 0;   ///< those of them that broke a promise or left load unplayed
  /// Means over the runs.
  double refused = 0;
  double blank = 0;
  int worst = -1;    ///< the number of the most strained run
  std::string note;  ///< why it did not hold
};

/// Some runs, by number. Refusals and blank slots are judged over all of them together.
struct Batch {
  int first = 0;
  int count = 1;
  int may_be_unsound = 0;
  double share_of_limits = 1;                      ///< that the means may reach
  int may_fail = std::numeric_limits<int>::max();  ///< each by itself
};

/// Plays runs for any number of threads, `jobs` at a time, and none twice.
class Runs {
 public:
  using Player = std::function<Trial(const Size&, int run)>;

  Runs(Player player, int jobs) : player_(std::move(player)), jobs_(jobs), free_(jobs) {}

  Trial play(const Size& size, int run);
  /// Stops once the verdict is certain to be against.
  Verdict judge(const Size& size, const Batch& batch);
  /// Calls `work(index)` for each index below `count` in rising order, as one of the jobs, until one returns
  /// false.
  void for_each(int count, const std::function<bool(int)>& work);

 private:
  void take_job();
  void end_job();

  Player player_;
  int jobs_;
  /// Not a std::counting_semaphore, which in GCC 12 can leave a thread asleep beside a free count.
  int free_;
  std::condition_variable freed_;
  std::mutex mutex_;
  std::map<std::pair<Size, int>, Trial> trials_;
};

}  // namespace ranpool::rig::sizing
