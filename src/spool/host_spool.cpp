#include "spool/host_spool.h"

#include "node/air_clock.h"

namespace ranpool::spool {

using node::Counter;

HostSpool::HostSpool(const protocol::Settings& settings, NodeId server, node::Host& host)
    : context_(settings, server, host, 4096, 0), held_(settings.shards) {
  node::Disk* disk = host.disk();
  for (const Counter gauge : {Counter::spool_foreign_files, Counter::spool_unread})
    context_.counters.set(gauge, 0);
  context_.counters.set(Counter::disk_sick, settings.acks_after_disk() ? 1 : 0);
  if (disk == nullptr) return;
  if (settings.spool.bytes > 0 || disk->may_have_more() || !disk->files().empty())
    log_.emplace(context_, *disk, settings.acks_after_disk() ? &watch_ : nullptr);
}

void HostSpool::restore(Log::Keep keep) {
  keepers_.push_back(std::move(keep));
  if (!log_ || std::ssize(keepers_) < context_.settings.shards) return;
  log_->restore(
      [this](const protocol::Copy& copy, Bytes bytes) {
        Entry* entry = keepers_[context_.settings.shard_of_site(copy.attempt.site)](copy, bytes);
        if (entry != nullptr && !std::exchange(entry->is_hosts, true)) needed_ += record_bytes(*entry);
        return entry;
      },
      due_);
}

void HostSpool::take(Queue& blocks) {
  if (blocks.empty()) return;
  std::size_t bytes = 0;
  for (Entry& entry : blocks) {
    entry.is_hosts = true;
    bytes += record_bytes(entry);
  }
  const std::scoped_lock lock(lock_);
  needed_ += bytes;
  due_.splice(due_.end(), blocks);
}

std::size_t HostSpool::note_held(int shard, std::size_t bytes) {
  held_[shard].store(bytes, std::memory_order_relaxed);
  std::size_t sum = 0;
  for (const std::atomic<std::size_t>& held : held_) sum += held.load(std::memory_order_relaxed);
  return sum - bytes;
}

HostSpool::Progress HostSpool::step(Nanos now) {
  if (!log_) return {};
  const std::scoped_lock lock(lock_);
  // Another shard's turn may have begun later than this one.
  context_.now = std::max(context_.now, now);
  watch_the_bound();
  const bool more = log_->step(due_, needed_);
  context_.counters.set(Counter::spool_bytes, static_cast<std::int64_t>(log_->bytes()));
  if (context_.settings.acks_after_disk())
    context_.counters.set(Counter::disk_sick, watch_.is_sick() ? 1 : 0);
  return {more, log_->is_awaited(), log_->synced_writes()};
}

bool HostSpool::is_synced(const Entry& entry) {
  if (!entry.is_hosts) return false;
  const std::scoped_lock lock(lock_);
  return entry.is_synced && !log_->may_have_lost();
}

void HostSpool::watch_the_bound() {
  const Nanos now = context_.now;
  const protocol::Settings::Spool& settings = context_.settings.spool;
  // What came before the node knew the time is dated years back, and counts from when it learnt it.
  if (!node::AirClock::is_set(now)) return;
  first_watched_ = std::min(first_watched_, now);
  const Nanos oldest = std::max(
      first_watched_,
      std::min({log_ ? log_->oldest() : kNever, due_.empty() ? kNever : due_.front().spool_due, now}));
  context_.counters.set(Counter::spool_lag_ns, now - oldest);
  const Nanos overdue_from = std::max(std::exchange(watched_, now), oldest + settings.bound - settings.after);
  // A server that was paused has yet to read the confirmations of that time, and its disk is not to blame.
  constexpr Nanos kLongestTurn = 4 * kSlotTime;
  if (now > overdue_from)
    context_.count(Counter::spool_overdue_ns, std::min(now - overdue_from, kLongestTurn));
}

}  // namespace ranpool::spool
