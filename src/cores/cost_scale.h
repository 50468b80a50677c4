#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.h"

namespace ranpool::cores {

/// Jobs that have ended: what they took, and what the table says of them.
struct JobTimes {
  /// A job counts as at most this many times its estimate, and at least the inverse.
  static constexpr double kMostError = 4;
  /// A block that fails takes up to twice its estimate. This much more is a stall.
  static constexpr double kShortestStall = micros(200);

  double spent = 0;
  double by_table = 0;
  double stalled = 0;  ///< the part of `spent` in which their cores seem to have stood still

  /// One job, which `scale` times its table was expected of. A time far from that is a stalled core or a
  /// wrong clock, and says little about the next job. A job that skipped code blocks can only show that the
  /// machine is slow.
  void add(Nanos job_spent, Nanos job_by_table, double scale, bool is_whole) {
    const double expected = scale * static_cast<double>(job_by_table);
    const double counted = std::clamp(static_cast<double>(job_spent),
                                      is_whole ? expected / kMostError : expected, expected * kMostError);
    spent += counted;
    if (static_cast<double>(job_spent) > 2 * expected + kShortestStall) stalled += counted - expected;
    by_table += static_cast<double>(job_by_table);
  }
};

/// How many times the cost tables' figure work takes on this host, in air time.
class CostScale {
 public:
  /// `usual` is what it is taken to be until jobs show otherwise.
  explicit CostScale(double usual = 1) : usual_(usual) {}

  /// The mean would take tens of slots to follow a host that slows down. One slow slot is only a stall.
  double value() const {
    return std::min(std::max(mean(), std::ranges::min(last_slots_) / kNoise), kSlowest);
  }

  /// From 0 to 1, which it is once `value` rests on a slot's worth of one core's jobs.
  double evidence() const { return std::clamp((recent_.by_table - kPrior) / kSlotTime, 0.0, 1.0); }

  void add(const JobTimes& times) {
    for (JobTimes* sum : {&recent_, &slot_}) {
      sum->spent += times.spent;
      sum->by_table += times.by_table;
    }
  }
  /// Once a slot. With no jobs the scale drifts back, so a host that admits nothing does not stay so.
  void tick() {
    const JobTimes slot = std::exchange(slot_, {});
    std::shift_right(last_slots_.begin(), last_slots_.end(), 1);
    last_slots_.front() = (slot.spent + mean() * kPrior) / (slot.by_table + kPrior);
    recent_.spent += (usual_ * kPrior - recent_.spent) / kSlotsRemembered;
    recent_.by_table += (kPrior - recent_.by_table) / kSlotsRemembered;
  }

 private:
  static constexpr double kSlotsRemembered = 128;
  static constexpr double kSlowest = 16;
  static constexpr double kPrior = kSlotTime / 8.0;
  /// Several slots in a row may be this much slower than the mean by chance.
  static constexpr double kNoise = 1.15;

  double mean() const { return recent_.spent / recent_.by_table; }

  double usual_;
  JobTimes recent_{usual_ * kPrior, kPrior};
  JobTimes slot_;
  std::array<double, 3> last_slots_{};
};

}  // namespace ranpool::cores
