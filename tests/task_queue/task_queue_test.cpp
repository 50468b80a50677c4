#include "node/task_queue.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace ranpool::node {
namespace {

using Kind = Step::Kind;

// The queue never runs a step, so the bodies are never called.
class IdleJob : public Job {
 public:
  explicit IdleJob(Nanos due = 0, int tasks = 1) {
    deadline = due;
    task_count = tasks;
  }
  Nanos prepare(phy::Phy& /*phy*/) override { return 0; }
  Nanos run_task(int /*task*/, phy::Phy& /*phy*/) override { return 0; }
  Nanos finish(phy::Phy& /*phy*/) override { return 0; }
};

Step take(TaskQueue& queue, int lane = 0) { return queue.take(lane, 0).value_or(Step{}); }

TEST(TaskQueue, RunsTheEarliestDeadlineFirstAndTiesInOrder) {
  TaskQueue queue(1, 8);
  std::array<IdleJob, 4> jobs = {IdleJob(30), IdleJob(10), IdleJob(20), IdleJob(10)};
  for (auto& job : jobs) queue.push(job);
  for (const int expected : {1, 3, 2, 0}) EXPECT_EQ(take(queue).job, &jobs[expected]);
  EXPECT_FALSE(queue.take(0, 0));
}

TEST(TaskQueue, AJobOfOneTaskIsOneStep) {
  TaskQueue queue(1, 8);
  IdleJob job;
  queue.push(job);
  const Step step = take(queue);
  EXPECT_EQ(step.kind, Kind::kWhole);
  EXPECT_FALSE(queue.complete(step, 7, 0));
  EXPECT_EQ(queue.pop_done(), &job);
  EXPECT_TRUE(job.completed);
  EXPECT_EQ(job.spent, 7);
}

TEST(TaskQueue, TasksWaitForPrepareAndTheLastToEndFinishes) {
  TaskQueue queue(1, 8);
  IdleJob job(0, 2);
  queue.push(job);
  const Step prepare = take(queue);
  EXPECT_EQ(prepare.kind, Kind::kPrepare);
  EXPECT_FALSE(queue.take(0, 0));
  queue.complete(prepare, 1, 0);
  const Step first = take(queue);
  const Step second = take(queue);
  EXPECT_EQ(second.task, 1);
  EXPECT_FALSE(queue.complete(second, 1, 0));
  const Step finish = queue.complete(first, 1, 0).value_or(Step{});
  ASSERT_EQ(finish.kind, Kind::kFinish);
  EXPECT_FALSE(queue.has_done());
  queue.complete(finish, 1, 0);
  EXPECT_TRUE(job.completed);
  EXPECT_EQ(job.spent, 4);
}

TEST(TaskQueue, ACancelledJobComesBackOnlyOnceItsRunningTaskEnds) {
  TaskQueue queue(1, 8);
  IdleJob job(0, 3);
  queue.push(job);
  queue.complete(take(queue), 0, 0);
  const Step running = take(queue);
  job.cancelled = true;
  EXPECT_FALSE(queue.take(0, 0));
  EXPECT_FALSE(queue.has_done());
  EXPECT_FALSE(queue.complete(running, 0, 0));
  EXPECT_EQ(queue.pop_done(), &job);
  EXPECT_FALSE(job.completed);
}

TEST(TaskQueue, NoStepStartsAfterDropAfter) {
  TaskQueue queue(1, 8);
  IdleJob job;
  job.drop_after = 5;
  queue.push(job);
  EXPECT_FALSE(queue.take(0, 6));
  EXPECT_EQ(queue.pop_done(), &job);
  EXPECT_FALSE(job.completed);
}

TEST(TaskQueue, LanesDoNotShare) {
  TaskQueue queue(2, 8);
  IdleJob job;
  job.lane = 1;
  queue.push(job);
  EXPECT_FALSE(queue.take(0, 0));
  EXPECT_EQ(take(queue, 1).job, &job);
}

TEST(TaskQueue, EveryJobComesBackOnceWhateverTheInterleaving) {
  Random random(1);
  std::array<IdleJob, 500> jobs;
  TaskQueue queue(1, jobs.size());
  for (auto& job : jobs) {
    job.deadline = static_cast<Nanos>(random() % 50);
    job.task_count = 1 + static_cast<int>(random() % 5);
    queue.push(job);
  }
  std::array<std::optional<Step>, 4> cores;
  std::array<int, jobs.size()> returns{};
  for (int round = 0; round < 50'000; ++round) {
    auto& core = cores[random() % cores.size()];
    core = core ? queue.complete(*core, 1, 0) : queue.take(0, 0);
    if (core && random() % 20 == 0) core->job->cancelled = true;
    while (Job* job = queue.pop_done()) {
      ++returns[static_cast<IdleJob*>(job) - jobs.data()];
      EXPECT_EQ(job->tasks_running, 0);
      EXPECT_TRUE(job->completed || job->cancelled);
    }
  }
  for (const int count : returns) EXPECT_EQ(count, 1);
}

}  // namespace
}  // namespace ranpool::node
