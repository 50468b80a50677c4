#pragma once

#include "cores/books.h"
#include "cores/close_calls.h"

namespace ranpool::cores {

/// What one shard has measured since its last tick.
struct Measurements {
  JobTimes jobs;
  Nanos overhead = 0;            ///< all of its core time so far that was not jobs, by a monotonic clock
  Nanos shortest_wait = kNever;  ///< of a plan, in its queue
  double latest_result = 0;      ///< of a block that it granted, as a share of the window
  Nanos readers = 0;             ///< as `overhead`: what other cores have spent on reading its queue
  bool may_be_slower = false;    ///< than the tables say, unlike a simulated host
};

/// Learns how much of the cost tables' work the host's cores, and one shard's core, do in a nanosecond.
class Meter {
 public:
  /// `period` is as in CloseCalls.
  Meter(Books& books, int cores, double usual_scale, Slot period = 1)
      : books_(books), cores_(cores), scale_(usual_scale), close_calls_(period), unbooked_(books.unbooked) {}

  /// Once a slot, with what was booked for the last: for the shard's core, for its readers, and in all.
  void tick(Nanos now, const Measurements& measured, Nanos packets, Nanos reading, Nanos all);

  double scale() const { return scale_.value(); }
  /// What the table's packets are worth in its jobs: under 1 where this host handles them faster than those.
  double packet_price() const { return packet_price_; }
  double host_rate() const { return host_rate_; }
  double crash_rate() const { return crash_rate_; }
  /// What the cores could do beyond `host_rate`, if every estimate were right.
  double unsold_rate() const;
  double shard_rate() const { return shard_rate_; }
  /// The work by which the shard's poll loop is behind.
  Nanos behind() const { return static_cast<Nanos>(static_cast<double>(behind_) * shard_rate_); }

 private:
  /// The cores that a poll loop takes beyond what is booked: for polling, plans and repair. It is negative
  /// where packets are cheaper than the table says.
  struct Unbooked {
    double cores = 0;
    double most = 1;  ///< that it can take at once
    Nanos spent = 0;
    void measure(double elapsed, Nanos spent_so_far, double booked_cores);
  };

  void price_packets(double spent, Nanos booked);

  Books& books_;
  int cores_;
  CostScale scale_;
  CloseCalls close_calls_;
  Nanos spent_seen_ = 0;
  Nanos by_table_seen_ = 0;
  Nanos close_calls_seen_ = 0;
  double caution_ =
      0;  ///< the share of the rates that is held back, since results have lately come close to late
  Unbooked shard_{0.15};  ///< the first slots are granted before it is measured
  Unbooked readers_{.most = static_cast<double>(cores_)};
  Unbooked heartbeats_;
  Addend unbooked_;
  JobTimes rounds_;  ///< lately, in a slot: all that was not jobs, and what the table says of the packets
  double packet_price_ = 1;
  Nanos ticked_ = kLongAgo;
  Nanos last_wait_ = 0;
  Nanos behind_ = 0;
  double busy_cores_ = 0;
  double host_rate_ = 1;
  double crash_rate_ = 1;
  double shard_rate_ = 1;
};

}  // namespace ranpool::cores
