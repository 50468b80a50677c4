#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "node/job.h"

namespace ranpool::node {

/// What one core does next.
struct Step {
  /// kWhole is all three steps of a job with one task.
  enum class Kind : std::uint8_t { kWhole, kPrepare, kTask, kFinish };

  Job* job = nullptr;
  Kind kind = Kind::kWhole;
  int task = 0;
  std::uint64_t order = 0;  ///< the job's place among equal deadlines

  /// Does the work, touching nothing of the queue, and returns its cost by the cost table.
  Nanos run(phy::Phy& phy) const;
};

/// A shard's jobs as steps, earliest deadline first. Not thread-safe: the scheduler locks around these calls,
/// which are short and never allocate, and not around Step::run. A core's loop is
///
///     for (auto step = queue.take(lane, now); step; step = queue.complete(*step, spent, now))
///       spent = step->run(phy);
class TaskQueue {
 public:
  /// A job that costs less by the table is *small*: the core that read its samples does it sooner than
  /// another could fetch them.
  static constexpr Nanos kSmallJob = micros(25);
  enum class Sizes : std::uint8_t { kAll, kLarge };

  /// At most `capacity` jobs may be between `push` and `pop_done`.
  TaskQueue(int lanes, std::size_t capacity);

  void push(Job& job);
  /// The lane's most urgent step. Cancelled and overdue jobs that it meets on the way become done, so look
  /// at `has_done` even when there is no step.
  std::optional<Step> take(int lane, Nanos now, Sizes sizes = Sizes::kAll);
  /// Returns the job's `finish` if this was its last task; the same core runs that next.
  std::optional<Step> complete(const Step& step, Nanos spent, Nanos now);
  /// A job that the runtime is through with, completed or not; null if there is none.
  Job* pop_done();

  /// kNever if nothing waits.
  Nanos earliest(int lane, Sizes sizes = Sizes::kAll) const;
  /// What the small jobs that wait cost by the table.
  Nanos small_backlog() const { return small_backlog_; }
  bool has_done() const { return !done_.empty(); }

 private:
  struct Entry {
    Nanos deadline = 0;
    std::uint64_t order = 0;
    Job* job = nullptr;
    std::int32_t small_cost = 0;
    bool prepared = false;

    bool operator>(const Entry& other) const {
      return deadline != other.deadline ? deadline > other.deadline : order > other.order;
    }
  };

  using Heap = std::vector<Entry>;
  struct Lane {
    Heap small;
    Heap large;

    bool is_small_next(Sizes sizes) const {
      return sizes == Sizes::kAll && !small.empty() && (large.empty() || large.front() > small.front());
    }
  };

  void enqueue(Job& job, std::uint64_t order, bool prepared);
  void pop(Heap& heap);

  std::vector<Lane> lanes_;
  boost::circular_buffer<Job*> done_;
  std::uint64_t next_order_ = 0;
  Nanos small_backlog_ = 0;
};

}  // namespace ranpool::node
