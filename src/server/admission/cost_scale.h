#pragma once

#include <algorithm>

#include "server/admission/admission_constants.h"

namespace ranpool::server {

/// Jobs that have ended: what they took, and what the table says of them.
struct JobTimes {
  /// A job counts as at most this many times its estimate, and at least the inverse.
  static constexpr double kMostError = 4;

  double spent = 0;
  double by_table = 0;

  /// One job, which `scale` times its table was expected of. A time far from that is a stalled core or a
  /// wrong clock, and says little about the next job. A job that skipped code blocks can only show that the
  /// machine is slow.
  void add(Nanos job_spent, Nanos job_by_table, double scale, bool is_whole) {
    const double expected = scale * static_cast<double>(job_by_table);
    spent += std::clamp(static_cast<double>(job_spent), is_whole ? expected / kMostError : expected,
                        expected * kMostError);
    by_table += static_cast<double>(job_by_table);
  }
};

/// How many times the cost tables' figure work takes on this host, in air time.
class CostScale {
 public:
  /// `usual` is what it is taken to be until jobs show otherwise.
  explicit CostScale(double usual = 1) : usual_(usual) {}

  double value() const { return std::min(recent_.spent / recent_.by_table, kSlowest); }

  void add(const JobTimes& times) {
    recent_.spent += times.spent;
    recent_.by_table += times.by_table;
  }
  /// Once a slot. With no jobs the scale drifts back, so a host that admits nothing does not stay so.
  void tick() {
    recent_.spent += (usual_ * kPrior - recent_.spent) / kMachineSlots;
    recent_.by_table += (kPrior - recent_.by_table) / kMachineSlots;
  }

 private:
  static constexpr double kSlowest = 16;
  static constexpr double kPrior = kSlotTime / 8.0;
  double usual_;
  JobTimes recent_{usual_ * kPrior, kPrior};
};

}  // namespace ranpool::server
