#include "membership/follower_thread.h"

#include "history/syncer.h"
#include "live/system.h"

namespace ranpool::membership {
namespace {

constexpr int kNiceness = 10;
constexpr Millis kLeastGap{20};
constexpr Millis kSoon{50};
constexpr Millis kFirstRetry{250};
// Also how long an etcd member that has silently gone can hide a change.
constexpr Millis kLongestGap{900};
constexpr int kLongestLookSeconds = 5;

}  // namespace

FollowerThread::FollowerThread(const protocol::Settings& settings, Stores stores, Follower::Process process,
                               Millis first_wait, std::vector<int> cpus)
    : stores_(std::move(stores)),
      turns_(process.turns),
      known_map_(*process.known_map),
      follower_(settings, stores_, std::move(process)),
      cpus_(std::move(cpus)) {
  if (turns_ != nullptr) turns_->on_wish([this] { wake(); });
  known_map_.on_question([this] { wake(); });
  known_map_.petitions().on_heard([this] { wake(); });
  std::promise<void> looked;
  const std::future<void> first = looked.get_future();
  thread_ = std::jthread(
      [this, looked = std::move(looked)](const std::stop_token& stop) mutable { follow(looked, stop); });
  first.wait_for(first_wait);
}

FollowerThread::~FollowerThread() {
  if (turns_ != nullptr) turns_->on_wish([] {});
  known_map_.on_question([] {});
  known_map_.petitions().on_heard([] {});
}

std::stop_source FollowerThread::begin_round() {
  const std::scoped_lock lock(lock_);
  return round_ = std::stop_source();
}

void FollowerThread::wake() {
  const std::scoped_lock lock(lock_);
  round_.request_stop();
}

void FollowerThread::watch() {
  if (++seconds_in_look_ > kLongestLookSeconds) follower_.note_stuck();
}

std::optional<MapStore::Stored> FollowerThread::look(const std::stop_token& stop) {
  const history::StoppableSyncs syncs(stop);
  std::optional<MapStore::Stored> known = follower_.look(stop);
  seconds_in_look_ = 0;
  return known;
}

void FollowerThread::follow(std::promise<void>& looked, const std::stop_token& stop) {
  std::stop_source round = begin_round();
  std::optional<MapStore::Stored> known = look(stop);
  looked.set_value();
  if (!cpus_.empty()) live::run_on(cpus_);
  if (cpus_.empty() && turns_ == nullptr) live::yield_to_others(kNiceness);
  for (Millis retry = kFirstRetry;; round = begin_round(), known = look(stop)) {
    const std::stop_callback end_round(stop, [round]() mutable { round.request_stop(); });
    pause_for(known ? kLeastGap : retry, round.get_token());
    retry = known ? kFirstRetry : std::min(2 * retry, kLongestGap);
    if (known && !round.stop_requested())
      stores_.map->wait(*known, follower_.is_to_look_soon() ? kSoon : kLongestGap, round.get_token());
    if (stop.stop_requested()) return;
  }
}

}  // namespace ranpool::membership
