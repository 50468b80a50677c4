#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "base/spin_lock.h"
#include "node/readers.h"
#include "node/task_queue.h"

namespace ranpool::node {

/// Decides what each core of a server does next, for the live runtime and for the simulator alike. Any core
/// may call it at any time, and none ever waits for another's work.
///
/// A server's *parts* are its shards and, last, its heartbeats. In a *round* one core reads a part's queue,
/// gives it a turn and sends what it wrote. Each part has a home core, whose cache holds its state, and any
/// other core takes a round that is overdue. Between rounds a core runs its own shards' jobs, and steals
/// another's large ones when it has none or theirs are more urgent. With no job, it *reads* for a shard
/// that has more datagrams than its rounds should take: see Readers.
///
/// `now` is monotonic, and `clock` is the node's own time, which jobs are dated by.
class Scheduler {
 public:
  /// A round costs a system call for each destination whatever it carries, so packets and finished jobs wait
  /// this long from the start of the last one, or longer if the shard is busy.
  static constexpr Nanos kRoundInterval = micros(60);
  /// The same for a shard's timer.
  static constexpr Nanos kShortestInterval = micros(35);
  /// The same for all three while the shard is pressed.
  static constexpr Nanos kPressedInterval = micros(25);
  /// A round leaves the rest of a backlog to the next, so that what it has to send does not wait for all of
  /// it.
  static constexpr Nanos kLongestRead = micros(50);
  /// The same for the round after news of a peer, whose turn may be a takeover. For every hurried round it
  /// would cost an overloaded server a twentieth of its uplink.
  static constexpr Nanos kReadAfterNews = micros(10);

  struct Shape {
    int cores = 1;
    int shards = 1;
    int lanes = 1;
    bool has_heartbeats = true;
    /// All parts are at home on core 0. That is for threads that sleep, where each hand-over is a wake-up.
    bool one_home = false;
    Nanos window = kNever;  ///< from a slot's last sample to its last useful result
  };
  /// A round of the part, a step of one of its jobs, or a read of its queue.
  struct Work {
    int part = 0;
    std::optional<Step> step;
    std::optional<int> reader = {};
  };

  explicit Scheduler(const Shape& shape);

  int parts() const { return static_cast<int>(parts_.size()); }
  bool is_shard(int part) const { return part < shape_.shards; }
  int home_of(int part) const { return parts_[part].home; }

  /// The core then owes `end_round`, `end_step` or `end_read`.
  std::optional<Work> next(int core, Nanos now, Nanos clock);
  /// At a break in a step: a part whose round cannot wait for the step's end, since a takeover may hang on
  /// it. The core then owes `end_round`.
  std::optional<int> next_urgent(int core, Nanos now);
  /// `wake` is when the part wants its next turn if nothing arrives. `is_pressed` is as in Node.
  void end_round(int core, int part, Nanos now, Nanos wake, bool has_backlog = false,
                 bool is_pressed = false);
  /// Returns the job's `finish` if this was its last task. The same core runs that next.
  std::optional<Work> end_step(const Work& work, Nanos spent, Nanos clock);
  void end_read(const Work& work);

  /// The shard may have datagrams or finished jobs, and gets a round at its next poll.
  void poll(int part, Nanos now);
  /// The part gets a round at once, on whichever core is free first. The heartbeats are hurried only by news
  /// of a peer, and then before the shards.
  void hurry(int part);
  bool is_hurried(int part) const { return parts_[part].hurried.load(std::memory_order_relaxed); }
  /// From when its home core, or another, would start a round. kNever during one.
  Nanos due(int part, bool at_home) const;
  /// How many parts have begun no round since then.
  int still_since(Nanos time) const;
  /// A part whose rounds never call Readers::note_round gets no reads.
  Readers& readers(int part) { return parts_[part].readers; }

  // For the core that has the part's round.
  Nanos longest_read(int part) const { return parts_[part].follows_news ? kReadAfterNews : kLongestRead; }
  /// Takes the jobs away.
  void post(int part, std::vector<Job*>& jobs);
  /// Appends the jobs that are done.
  void collect(int part, std::vector<Job*>& jobs);
  bool has_done(int part) const { return parts_[part].has_done.load(std::memory_order_relaxed); }
  /// Whether a core with nothing to do would find a job to steal, or a queue to read.
  bool has_offers() const;

 private:
  /// What other cores poll has cache lines of its own, which are seldom written.
  struct alignas(64) Published {
    std::atomic<Nanos> value = kNever;
    Nanos get() const { return value.load(std::memory_order_relaxed); }
  };
  struct Part {
    Part(int lanes, int its_home, std::size_t jobs)
        : home(its_home), own(lanes), offered(lanes), queue(lanes, jobs) {}

    const int home;
    /// The earliest deadline in each lane, and that of the jobs that are worth stealing.
    std::vector<Published> own;
    std::vector<Published> offered;
    alignas(64) std::atomic<Nanos> due = kLongAgo;
    std::atomic<bool> hurried = false;
    std::atomic<bool> has_news = false;
    std::atomic<Nanos> started = kLongAgo;
    std::atomic<Nanos> poll_interval = kRoundInterval;
    std::atomic<bool> has_long_rounds = false;
    Nanos length = 0;           ///< of its recent rounds
    bool follows_news = false;  ///< its present round
    alignas(64) SpinLock lock;
    std::atomic<bool> has_done = false;
    TaskQueue queue;
    Readers readers;
  };
  struct alignas(64) Core {
    std::vector<int> homes;
    int adopted = -1;  ///< the shard of its latest round
    int victim = 0;    ///< the shard that it last stole from
    int looked = 0;    ///< the last of the shards that it looks at in turn
    Nanos rests_until = kLongAgo;
  };

  bool claim(int part, bool at_home, Nanos now);
  std::optional<Work> take_step(int core, int looks, Nanos clock);
  static void lower_due(Part& part, Nanos due);
  TaskQueue::Sizes for_thieves(const Part& part) const;
  void publish(Part& part) const;

  Shape shape_;
  std::deque<Part> parts_;
  std::vector<Core> cores_;
};

}  // namespace ranpool::node
