#include "node/scheduler.h"

#include <algorithm>
#include <mutex>

#include "node/node.h"

namespace ranpool::node {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// How long the other cores leave a round to the home core. A shard's state is worth about one task's wait.
constexpr Nanos kShardPatience = micros(30);
constexpr Nanos kHeartbeatPatience = micros(5);
// However many packets come, a core spends some of its time on the jobs that they bring.
constexpr Nanos kLongestRest = micros(25);
// Small jobs leave their core only from a long queue, or from a short one if long rounds leave it little
// time.
constexpr Nanos kLongQueue = micros(150);
constexpr Nanos kShortQueue = micros(12);
constexpr Nanos kLongRound = micros(30);
// Deadlines within one slot differ by less, and a core then prefers its own jobs.
constexpr Nanos kMuchEarlier = kSlotTime / 2;
// Each look at another shard is a cache miss, so a core that has work looks at only a few between steps.
constexpr int kLooksWhenBusy = 3;
// A busy shard takes fewer rounds, which saves their fixed cost when cores are scarce and latency when they
// are not. Longer intervals make more slots late after a crash.
constexpr Nanos kIntervalPerLength = 4;
constexpr Nanos kLongestInterval = micros(100);
// A block waits for three rounds: with its samples, with its result, and with its copy. They must leave two
// fifths of a short window for decoding.
constexpr Nanos kIntervalsInWindow = 5;
constexpr Nanos kRoundsAveraged = 8;

}  // namespace

Scheduler::Scheduler(const Shape& shape) : shape_(shape), cores_(shape.cores) {
  const int homes = shape.one_home ? 1 : shape.cores;
  for (int shard = 0; shard < shape.shards; ++shard) {
    parts_.emplace_back(shape.lanes, shard % homes, Host::kMaxJobs);
    cores_[shard % homes].homes.push_back(shard);
  }
  if (shape.has_heartbeats) parts_.emplace_back(0, homes - 1, 0);
  for (int core = 0; core < shape.cores; ++core) cores_[core].looked = core % shape.shards;
}

Nanos Scheduler::due(int part, bool at_home) const {
  const Nanos due = parts_[part].due.load(kRelaxed);
  return at_home || due == kNever ? due : due + (is_shard(part) ? kShardPatience : kHeartbeatPatience);
}

int Scheduler::still_since(Nanos time) const {
  return static_cast<int>(
      std::ranges::count_if(parts_, [&](const Part& part) { return part.started.load(kRelaxed) < time; }));
}

bool Scheduler::claim(int part, bool at_home, Nanos now) {
  Part& claimed = parts_[part];
  if (now < due(part, at_home) || claimed.due.exchange(kNever, std::memory_order_acquire) == kNever)
    return false;
  claimed.hurried = false;
  claimed.follows_news = claimed.has_news.load(kRelaxed) && claimed.has_news.exchange(false);
  claimed.started.store(now, kRelaxed);
  return true;
}

std::optional<Scheduler::Work> Scheduler::next(int core, Nanos now, Nanos clock) {
  Core& self = cores_[core];
  const int shards = shape_.shards;
  if (shape_.has_heartbeats && claim(shards, home_of(shards) == core, now)) return Work{shards, {}};
  const int few = std::min(kLooksWhenBusy, shards);
  if (now < self.rests_until &&
      std::ranges::none_of(self.homes, [&](int shard) { return is_hurried(shard); })) {
    if (auto work = take_step(core, few, clock)) return work;
  }
  // The longest overdue first, so that one flooded shard cannot starve the core's others.
  const auto home = std::ranges::min_element(self.homes, {}, [&](int shard) { return due(shard, true); });
  if (home != self.homes.end() && claim(*home, true, now)) return Work{self.adopted = *home, {}};
  for (const int looks : {few, shards}) {
    for (int look = 1; look <= looks; ++look) {
      const int shard = (self.looked + look) % shards;
      if (claim(shard, false, now)) return Work{self.adopted = shard, {}};
    }
    if (auto work = take_step(core, looks, clock)) return work;
    if (few == shards) break;
  }
  for (int look = 0; look < shards; ++look) {
    const int shard = (core + look) % shards;
    if (const std::optional<int> reader = parts_[shard].readers.claim(now)) return Work{shard, {}, reader};
  }
  return std::nullopt;
}

std::optional<int> Scheduler::next_urgent(int core, Nanos now) {
  const int shards = shape_.shards;
  if (shape_.has_heartbeats && claim(shards, false, now)) return shards;
  for (int look = 0; look < shards; ++look) {
    const int shard = (core + look) % shards;
    if (is_hurried(shard) && claim(shard, false, now)) return shard;
  }
  return std::nullopt;
}

void Scheduler::end_read(const Work& work) {
  Part& part = parts_[work.part];
  part.readers.finish(work.reader.value());
  lower_due(part, part.started.load(kRelaxed) + kShortestInterval);
}

std::optional<Scheduler::Work> Scheduler::take_step(int core, int looks, Nanos clock) {
  Core& self = cores_[core];
  const int lane = core % shape_.lanes;
  const int first = self.looked;
  self.looked = (first + looks) % shape_.shards;
  for (;;) {
    int best = 0;
    bool steals = false;
    Nanos earliest = kNever;
    const auto consider = [&](int shard, bool as_thief) {
      const Nanos deadline = (as_thief ? parts_[shard].offered : parts_[shard].own)[lane].get();
      const Nanos handicap = as_thief ? kMuchEarlier : 0;
      if (deadline != kNever && deadline + handicap < earliest)
        std::tie(best, steals, earliest) = std::tuple(shard, as_thief, deadline + handicap);
    };
    for (const int shard : self.homes) consider(shard, false);
    if (self.adopted >= 0) consider(self.adopted, false);
    for (int look = 0; look <= looks; ++look)
      consider(look == 0 ? self.victim : (first + look) % shape_.shards, true);
    if (earliest == kNever) return std::nullopt;
    Part& part = parts_[best];
    if (part.home != core) self.victim = best;
    const std::scoped_lock lock(part.lock);
    const std::optional<Step> step =
        part.queue.take(lane, clock, steals ? for_thieves(part) : TaskQueue::Sizes::kAll);
    publish(part);
    if (step) return Work{best, step};
  }
}

// A lane's cores need not be its shard's.
TaskQueue::Sizes Scheduler::for_thieves(const Part& part) const {
  const Nanos most = part.has_long_rounds.load(kRelaxed) ? kShortQueue : kLongQueue;
  return shape_.lanes > 1 || part.queue.small_backlog() > most ? TaskQueue::Sizes::kAll
                                                               : TaskQueue::Sizes::kLarge;
}

void Scheduler::publish(Part& part) const {
  const auto set = [](Published& published, Nanos deadline) {
    if (std::abs(published.get() - deadline) > kMuchEarlier / 4) published.value.store(deadline, kRelaxed);
  };
  for (int lane = 0; lane < shape_.lanes; ++lane) {
    set(part.own[lane], part.queue.earliest(lane));
    set(part.offered[lane], part.queue.earliest(lane, for_thieves(part)));
  }
  part.has_done.store(part.queue.has_done(), kRelaxed);
}

bool Scheduler::has_offers() const {
  return std::ranges::any_of(parts_, [](const Part& part) {
    return part.readers.due() != kNever ||
           std::ranges::any_of(part.offered, [](const Published& lane) { return lane.get() != kNever; });
  });
}

std::optional<Scheduler::Work> Scheduler::end_step(const Work& work, Nanos spent, Nanos clock) {
  Part& part = parts_[work.part];
  const std::scoped_lock lock(part.lock);
  const std::optional<Step> finish = part.queue.complete(work.step.value(), spent, clock);
  publish(part);
  return finish ? std::optional(Work{work.part, finish}) : std::nullopt;
}

void Scheduler::end_round(int core, int part, Nanos now, Nanos wake, bool has_backlog, bool is_pressed) {
  Part& ended = parts_[part];
  const Nanos started = ended.started.load(kRelaxed);
  if (is_shard(part)) cores_[core].rests_until = now + std::min(now - started, kLongestRest);
  ended.length += (std::min(now - started, kLongestInterval) - ended.length) / kRoundsAveraged;
  const Nanos longest = std::clamp(shape_.window / kIntervalsInWindow, kRoundInterval, kLongestInterval);
  const Nanos interval = is_pressed
                             ? kPressedInterval
                             : std::clamp(kIntervalPerLength * ended.length, kShortestInterval, longest);
  ended.poll_interval.store(is_pressed ? interval : std::max(interval, kRoundInterval), kRelaxed);
  ended.has_long_rounds.store(ended.length > kLongRound, kRelaxed);
  const Nanos soonest = started + (is_shard(part) ? interval : kHeartbeatPatience);
  ended.due = has_backlog ? now : std::clamp(wake, soonest, kNever - kSlotTime);
  // Another core may have the round by now, so Readers::oldest would race with a new claim.
  for (int reader = 0; reader < Readers::kCount; ++reader) {
    if (ended.readers.has_finished(reader)) lower_due(ended, started + kShortestInterval);
  }
  if (ended.hurried) lower_due(ended, kLongAgo);
}

void Scheduler::lower_due(Part& part, Nanos due) {
  Nanos was = part.due;
  while (was != kNever && due < was && !part.due.compare_exchange_weak(was, due)) {
  }
}

// Polls that find nothing still set when the next one comes, even in the simulator, which skips them.
void Scheduler::poll(int part, Nanos now) {
  const Nanos started = parts_[part].started.load(kRelaxed);
  const Nanos interval = parts_[part].poll_interval.load(kRelaxed);
  lower_due(parts_[part], started + std::max<Nanos>((now - started + interval - 1) / interval, 1) * interval);
}

void Scheduler::hurry(int part) {
  if (!is_shard(part)) {
    for (int shard = 0; shard < shape_.shards; ++shard) parts_[shard].has_news = true;
  }
  parts_[part].hurried = true;
  lower_due(parts_[part], kLongAgo);
}

void Scheduler::post(int part, std::vector<Job*>& jobs) {
  if (jobs.empty()) return;
  const std::scoped_lock lock(parts_[part].lock);
  for (Job* job : jobs) parts_[part].queue.push(*job);
  publish(parts_[part]);
  jobs.clear();
}

void Scheduler::collect(int part, std::vector<Job*>& jobs) {
  if (!has_done(part)) return;
  const std::scoped_lock lock(parts_[part].lock);
  while (Job* job = parts_[part].queue.pop_done()) jobs.push_back(job);
  parts_[part].has_done.store(false, kRelaxed);
}

}  // namespace ranpool::node
