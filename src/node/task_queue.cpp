#include "node/task_queue.h"

#include <algorithm>
#include <functional>

namespace ranpool::node {
namespace {

// The `next_task` of a job that left the queue with tasks still to start.
constexpr int kAbandoned = -1;

bool is_unwanted(const Job& job, Nanos now) {
  return now > job.drop_after || job.cancelled.load(std::memory_order_relaxed);
}

}  // namespace

Nanos Step::run(phy::Phy& phy) const {
  switch (kind) {
    case Kind::kPrepare:
      return job->prepare(phy);
    case Kind::kTask:
      return job->run_task(task, phy);
    case Kind::kFinish:
      return job->finish(phy);
    case Kind::kWhole:
      break;
  }
  Nanos cost = job->prepare(phy);
  if (job->task_count == 1) cost += job->run_task(0, phy);
  return cost + job->finish(phy);
}

TaskQueue::TaskQueue(int lanes, std::size_t capacity) : lanes_(lanes), done_(capacity) {
  for (Lane& lane : lanes_) {
    lane.small.reserve(capacity);
    lane.large.reserve(capacity);
  }
}

void TaskQueue::push(Job& job) {
  job.completed = false;
  job.spent = 0;
  job.next_task = 0;
  job.tasks_running = 0;
  enqueue(job, next_order_++, false);
}

void TaskQueue::enqueue(Job& job, std::uint64_t order, bool prepared) {
  const bool is_small = job.by_table > 0 && job.by_table < kSmallJob;
  Heap& heap = is_small ? lanes_[job.lane].small : lanes_[job.lane].large;
  const auto cost = static_cast<std::int32_t>(is_small ? job.by_table : 0);
  small_backlog_ += cost;
  heap.push_back({job.deadline, order, &job, cost, prepared});
  std::push_heap(heap.begin(), heap.end(), std::greater{});
}

Nanos TaskQueue::earliest(int lane, Sizes sizes) const {
  const Heap& heap = lanes_[lane].is_small_next(sizes) ? lanes_[lane].small : lanes_[lane].large;
  return heap.empty() ? kNever : heap.front().deadline;
}

std::optional<Step> TaskQueue::take(int lane, Nanos now, Sizes sizes) {
  for (;;) {
    Heap& heap = lanes_[lane].is_small_next(sizes) ? lanes_[lane].small : lanes_[lane].large;
    if (heap.empty()) return std::nullopt;
    const Entry entry = heap.front();
    Job& job = *entry.job;
    job.warm();
    if (is_unwanted(job, now)) {
      pop(heap);
      job.next_task = kAbandoned;
      if (job.tasks_running == 0) done_.push_back(&job);
      continue;
    }
    if (!entry.prepared) {
      pop(heap);
      return Step{&job, job.task_count <= 1 ? Step::Kind::kWhole : Step::Kind::kPrepare, 0, entry.order};
    }
    const int task = job.next_task++;
    ++job.tasks_running;
    if (job.next_task == job.task_count) pop(heap);
    return Step{&job, Step::Kind::kTask, task, entry.order};
  }
}

void TaskQueue::pop(Heap& heap) {
  small_backlog_ -= heap.front().small_cost;
  std::pop_heap(heap.begin(), heap.end(), std::greater{});
  heap.pop_back();
}

std::optional<Step> TaskQueue::complete(const Step& step, Nanos spent, Nanos now) {
  Job& job = *step.job;
  job.spent += spent;
  if (step.kind == Step::Kind::kPrepare) {
    enqueue(job, step.order, true);
    return std::nullopt;
  }
  if (step.kind == Step::Kind::kTask) {
    const bool all_started = job.next_task == job.task_count;
    if (--job.tasks_running > 0 || (!all_started && job.next_task != kAbandoned)) return std::nullopt;
    if (all_started && !is_unwanted(job, now)) return Step{&job, Step::Kind::kFinish, 0, step.order};
  } else {
    job.completed = true;
  }
  done_.push_back(&job);
  return std::nullopt;
}

Job* TaskQueue::pop_done() {
  if (done_.empty()) return nullptr;
  Job* job = done_.front();
  done_.pop_front();
  return job;
}

}  // namespace ranpool::node
