#include "membership/follower_thread.h"

#include "live/system.h"

namespace ranpool::membership {
namespace {

constexpr int kNiceness = 10;
constexpr Millis kLeastGap{20};
constexpr Millis kWhileDraining{50};
constexpr Millis kFirstRetry{250};
// Also how long an etcd member that has silently gone can hide a change.
constexpr Millis kLongestGap{900};

}  // namespace

FollowerThread::FollowerThread(const protocol::Settings& settings, std::unique_ptr<MapStore> store,
                               Follower::Process process, Millis first_wait, std::vector<int> cpus)
    : store_(std::move(store)), follower_(settings, *store_, std::move(process)), cpus_(std::move(cpus)) {
  std::promise<void> looked;
  const std::future<void> first = looked.get_future();
  thread_ = std::jthread(
      [this, looked = std::move(looked)](const std::stop_token& stop) mutable { follow(looked, stop); });
  first.wait_for(first_wait);
}

void FollowerThread::follow(std::promise<void>& looked, const std::stop_token& stop) {
  std::optional<MapStore::Stored> known = follower_.look(stop);
  looked.set_value();
  cpus_.empty() ? live::yield_to_others(kNiceness) : live::run_on(cpus_);
  for (Millis retry = kFirstRetry;; known = follower_.look(stop)) {
    pause_for(known ? kLeastGap : retry, stop);
    retry = known ? kFirstRetry : std::min(2 * retry, kLongestGap);
    if (known) store_->wait(*known, follower_.is_draining() ? kWhileDraining : kLongestGap, stop);
    if (stop.stop_requested()) return;
  }
}

}  // namespace ranpool::membership
