#pragma once

#include <future>
#include <mutex>

#include "rig/sizing/dry_run.h"
#include "rig/sizing/sizing.h"

namespace ranpool::rig::sizing {

/// Stands in for the simulator with dry runs.
///
/// Most of a server's time goes on what admission does not book, and how much depends on how full it is. So a
/// few of the network's own sites are simulated briefly, on as many cores each as the answer gives them.
class Estimator {
 public:
  /// `scenario` lasts one run.
  Estimator(const Scenario& scenario, Options options, int jobs);

  /// With as many runs as an estimate has time for.
  const Options& options() const { return options_; }
  /// Unless it is empty, why no estimate can be trusted: the pool refuses for something that dry runs lack.
  const std::string& blind_spot() const { return blind_spot_; }
  Nanos run_length() const { return ticks_ * kSlotTime; }
  /// As sizing::play, for a scenario that trial.h has made of the first. Any threads may call it at once.
  /// For one that is made of another hour of the first's day, `hour` is a number of its own above 0.
  Trial play(const Scenario& scenario, int hour = 0);
  /// For `Runs`. Run numbers from `Options::search_runs` on begin again with the first draw.
  Runs::Player player() { return player(scenario_, 0); }
  /// `scenario` outlives it.
  Runs::Player player(const Scenario& scenario, int hour);

 private:
  /// Works each value out once, on the first thread that asks for it.
  template <typename Key, typename Value>
  class Memo {
   public:
    const Value& get(const Key& key, const std::function<Value()>& make) {
      std::unique_lock lock(mutex_);
      const std::shared_future<Value> value =
          values_.try_emplace(key, std::async(std::launch::deferred, make)).first->second;
      lock.unlock();
      return value.get();
    }
    void clear() { values_.clear(); }

   private:
    std::mutex mutex_;
    std::map<Key, std::shared_future<Value>> values_;
  };
  /// Whether it is a box's, the seed, the sites, the MTU, the deadline and the hour.
  using LoadKey = std::tuple<bool, std::uint64_t, int, int, Nanos, int>;

  Scenario scenario_;
  Options options_;
  Slot ticks_;
  Spending spending_;
  Spending of_a_box_;
  std::string blind_spot_;
  Memo<LoadKey, Load> loads_;
  /// By the servers, their cores and ports, and the stretch.
  Memo<std::tuple<LoadKey, int, int, double, int>, Shortfall> on_servers_;
};

/// The mean cores that a load's PDUs take, by the tables.
struct MeanCores {
  double jobs = 0;
  double packets = 0;
};
MeanCores mean_cores(const Scenario& scenario, const Load& load);

}  // namespace ranpool::rig::sizing
