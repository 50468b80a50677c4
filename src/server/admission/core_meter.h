#pragma once

#include "server/admission/books.h"
#include "server/admission/cost_scale.h"

namespace ranpool::server {

/// What one shard has measured since its last tick.
struct Measurements {
  JobTimes jobs;
  Nanos overhead = 0;            ///< all of its core time so far that was not jobs, by a monotonic clock
  Nanos shortest_wait = kNever;  ///< of a plan, in its queue
};

/// Learns how much of the cost tables' work the host's cores, and one shard's core, do in a nanosecond.
class CoreMeter {
 public:
  CoreMeter(const protocol::Settings& settings, HostBooks& books)
      : books_(books),
        cores_(settings.cores_per_server),
        scale_(1 / settings.time_scale),
        unbooked_(books.unbooked) {}

  /// Once a slot, with what was booked for the last: for the shard's packets, and for all the cores.
  void tick(Nanos now, const Measurements& measured, Nanos packets, Nanos all);

  double scale() const { return scale_.value(); }
  double host_rate() const { return host_rate_; }
  double crash_rate() const { return crash_rate_; }
  double shard_rate() const { return shard_rate_; }
  /// The work by which the shard's poll loop is behind.
  Nanos behind() const { return static_cast<Nanos>(static_cast<double>(behind_) * shard_rate_); }

 private:
  /// The cores that a poll loop takes beyond what is booked: for polling, plans and repair. It is negative
  /// where packets are cheaper than the table says.
  struct Unbooked {
    double cores = 0;
    Nanos spent = 0;
    void measure(double elapsed, Nanos spent_so_far, double booked_cores);
  };

  HostBooks& books_;
  int cores_;
  CostScale scale_;
  Nanos spent_seen_ = 0;
  Nanos by_table_seen_ = 0;
  Unbooked shard_;
  Unbooked heartbeats_;
  Addend unbooked_;
  Nanos ticked_ = kLongAgo;
  Nanos last_wait_ = 0;
  Nanos behind_ = 0;
  double busy_cores_ = 0;
  double host_rate_ = 1;
  double crash_rate_ = 1;
  double shard_rate_ = 1;
};

}  // namespace ranpool::server
