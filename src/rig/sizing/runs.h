#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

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
  /// Runs beside the failures that were not held for what no size can change, and the first one's reason.
  int spoilt = 0;
  std::string why_spoilt = {};
  /// If it did not hold for its refusals, the commonest of Trial::refused_for.
  std::string refused_for = {};

  int runs_held() const { return runs - failures - spoilt; }
  /// Of the means: 1 is at the limits.
  double strain() const { return std::max(refused / kMostRefused, blank / kMostBlank); }
};

/// Some runs, by number. Refusals and blank slots are judged over all of them together.
struct Batch {
  int first = 0;
  int count = 1;
  int may_be_unsound = 0;
  double share_of_limits = 1;                      ///< that the means may reach
  int may_fail = std::numeric_limits<int>::max();  ///< each by itself
  std::optional<int> load = {};                    ///< this one alone, and not those that are searched
};

/// Plays runs for any number of threads, `jobs` at a time, and none twice.
///
/// A day has several loads, by number. A run is the most strained of those that are searched, at first only
/// 0.
class Runs {
 public:
  using Player = std::function<Trial(const Size&, int run)>;

  Runs(Player player, int jobs) : Runs(std::vector{std::move(player)}, jobs) {}
  Runs(std::vector<Player> by_load, int jobs) : players_(std::move(by_load)), jobs_(jobs), free_(jobs) {}

  std::vector<int> unsearched_loads() const;
  /// Not while anything is being played.
  void search_too(int load) { searched_.push_back(load); }

  Trial play(const Size& size, int run);
  /// Stops once the verdict is certain to be against.
  Verdict judge(const Size& size, const Batch& batch);
  /// Calls `work(index)` for each index below `count` in rising order, as one of the jobs, until one returns
  /// false.
  void for_each(int count, const std::function<bool(int)>& work);

 private:
  Trial play(const Size& size, int run, int load);
  void take_job();
  void end_job();

  std::vector<Player> players_;
  std::vector<int> searched_ = {0};
  int jobs_;
  /// Not a std::counting_semaphore, which in GCC 12 can leave a thread asleep beside a free count.
  int free_;
  std::condition_variable freed_;
  std::mutex mutex_;
  std::map<std::tuple<Size, int, int>, Trial> trials_;
};

}  // namespace ranpool::rig::sizing
