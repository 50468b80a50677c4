#include "live/job_board.h"

#include <thread>

#include "live/system.h"
#include "node/node.h"

namespace ranpool::live {
namespace {
// The lock is held for a heap operation, so a holder that takes longer than this has lost its core.
constexpr int kSpinsBeforeYield = 500;
}  // namespace

void JobBoard::Flag::set(bool wanted) {
  if (value.load(std::memory_order_relaxed) != wanted) value.store(wanted, std::memory_order_relaxed);
}

JobBoard::JobBoard(int lanes) : waiting_(lanes), queue_(lanes, node::Host::kMaxJobs) {}

bool JobBoard::try_lock() { return !locked_.exchange(true, std::memory_order_acquire); }

void JobBoard::lock() {
  while (!try_lock()) {
    for (int spins = 0; locked_.load(std::memory_order_relaxed); ++spins) {
      spins < kSpinsBeforeYield ? spin_pause() : std::this_thread::yield();
    }
  }
}

void JobBoard::unlock(int changed_lane) {
  waiting_[changed_lane].set(queue_.has_waiting(changed_lane));
  done_.set(queue_.has_done());
  locked_.store(false, std::memory_order_release);
}

void JobBoard::post(std::vector<node::Job*>& jobs) {
  if (jobs.empty()) return;
  lock();
  for (node::Job* job : jobs) queue_.push(*job);
  for (const node::Job* job : jobs) waiting_[job->lane].set(true);
  unlock(0);
  jobs.clear();
}

void JobBoard::collect(std::vector<node::Job*>& jobs) {
  if (!has_done()) return;
  lock();
  while (node::Job* job = queue_.pop_done()) jobs.push_back(job);
  unlock(0);
}

std::optional<node::Step> JobBoard::take(int lane, Nanos now) {
  if (!has_waiting(lane) || locked_.load(std::memory_order_relaxed) || !try_lock()) return std::nullopt;
  const std::optional<node::Step> step = queue_.take(lane, now);
  unlock(lane);
  return step;
}

std::optional<node::Step> JobBoard::complete(const node::Step& step, Nanos spent, Nanos now, bool take_more) {
  const int lane = step.job->lane;
  lock();
  std::optional<node::Step> next = queue_.complete(step, spent, now);
  if (!next && take_more) next = queue_.take(lane, now);
  unlock(lane);
  return next;
}

}  // namespace ranpool::live
