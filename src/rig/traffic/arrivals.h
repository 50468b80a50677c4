#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/random/discrete_distribution.hpp>

#include "base/random.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// The traffic model's parameters for one direction of one site.
class TrafficModel {
 public:
  /// For a site's carrier with this index, or any that is like it. `load` holds outside surges.
  TrafficModel(const Scenario& scenario, int site, Direction direction, double load, int index = 0);

  /// No slot has any load.
  bool silent() const;
  /// Over the slots from `first` up to `end`, which is later.
  double mean_load(Slot first, Slot end) const;
  Direction direction() const { return direction_; }

 private:
  friend class Arrivals;
  struct Step {
    Slot from;
    double load;
  };

  int draw_width(Random& random) const;

  protocol::Carrier carrier_;
  Direction direction_;
  std::uint64_t seed_;
  std::vector<Step>
      steps_;  ///< the first is from slot 0, and the last is no load from the end of the traffic
  int narrowest_;
  int widest_;
  double log_width_range_;
  double burst_slots_;
  double log_burst_goes_on_;
  double small_rate_;  ///< arrivals a slot at a load of 1
  double burst_rate_;
  boost::random::discrete_distribution<int, float> users_;
};

/// The models of one site's carriers. Those that are alike share one, which keeps it in the cache.
class SiteTraffic {
 public:
  /// `loads` is from `site_loads`, or empty for surges only.
  SiteTraffic(const Scenario& scenario, int site, Direction direction, const std::vector<double>& loads);

  const TrafficModel& of(std::size_t index) const { return models_[std::min(index, models_.size() - 1)]; }
  bool silent() const { return std::ranges::all_of(models_, &TrafficModel::silent); }

 private:
  std::vector<TrafficModel> models_;
};

/// What arrives for one carrier's users, slot by slot: small blocks, and a slot's worth of each open burst.
class Arrivals {
 public:
  struct Arrival {
    int user;  ///< within the carrier
    std::uint16_t prbs;
    bool small;
  };

  /// The model outlives it. It starts in the steady state at `first`, with bursts already under way.
  Arrivals(const TrafficModel& model, CarrierId carrier, Slot first);

  /// The slot that `step` gives next.
  Slot slot() const { return slot_; }
  /// Calls `take` with each of that slot's arrivals. A tick that names no slot of the carrier has none.
  template <typename Take>
  void step(const Take& take) {
    if (!model_.carrier_.names_a_slot(model_.direction_, slot_)) {
      ++slot_;
      return;
    }
    if (slot_ >= next_change_) change_load();
    const auto end = static_cast<double>(++slot_);
    while (next_small_ < end) take(next_small());
    while (next_burst_ < end) next_burst();
    for (std::size_t index = 0; index < bursts_.size();) {
      Burst& burst = bursts_[index];
      take(Arrival{burst.user, burst.prbs, false});
      if (--burst.slots_left > 0) {
        ++index;
      } else {
        burst = bursts_.back();
        bursts_.pop_back();
      }
    }
  }
  /// Goes on from a later slot, without the arrivals before it.
  void skip_to(Slot slot);

 private:
  struct Burst {
    std::uint16_t user;
    std::uint16_t prbs;
    std::int32_t slots_left;
  };
  /// A full carrier has 3 open on average, and this many less than once in 10^20 slots.
  static constexpr std::size_t kMostBursts = 32;

  void change_load();
  Arrival next_small();
  void next_burst();
  void start_burst();
  double gap(double rate);

  const TrafficModel& model_;
  Slot slot_;
  Slot next_change_;
  double next_small_ = 0;  ///< in ticks
  double next_burst_ = 0;
  double load_ = 0;
  Random random_;
  boost::container::static_vector<Burst, kMostBursts> bursts_;
};

}  // namespace ranpool::rig
