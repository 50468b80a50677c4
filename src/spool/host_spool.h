#pragma once

#include <mutex>

#include "base/spin_lock.h"
#include "spool/log.h"

namespace ranpool::spool {

/// A server's one log, whatever the number of its shards. They hand it the blocks that fall due, which is
/// seldom while the upper layers run, and the first of them writes. Where ACKs wait for the disk, every block
/// is due at once, and any shard writes.
class HostSpool {
 public:
  /// It does nothing if the host has no disk, and only reads if the settings allow no space. `host` is the
  /// first shard's.
  HostSpool(const protocol::Settings& settings, NodeId server, node::Host& host);

  bool is_on() const { return log_ && context_.settings.spool.bytes > 0; }
  /// Once all shards have called `restore`, and then for good. The server may have acknowledged blocks that
  /// it does not hold, so it must not be taken at its word that it has none.
  bool is_unread() const { return log_ && log_->is_unread(); }
  /// What is on the disk at the start.
  std::size_t bytes_found() const { return log_ ? log_->bytes_found() : 0; }
  /// Each shard calls it once, in order. The last call reads the disk, and gives each block to its site's
  /// shard.
  void restore(Log::Keep keep);

  std::unique_lock<SpinLock> lock() { return std::unique_lock(lock_); }
  /// Empties `blocks`.
  void take(Queue& blocks);
  /// Under the lock, for an entry that it has taken or restored.
  void on_freed(const Entry& entry) { needed_ -= record_bytes(entry); }
  /// Returns the memory that all other shards hold.
  std::size_t note_held(int shard, std::size_t bytes);
  struct Progress {
    bool has_more = false;    ///< to do at once
    bool is_awaited = false;  ///< as Log::is_awaited
    std::uint64_t synced_writes = 0;
  };
  Progress step(Nanos now);
  /// As Log::on_stop, once no shard runs.
  void on_stop() {
    if (log_) log_->on_stop();
  }

  // These are for where ACKs wait for the disk. A server without one lags for ever.
  DiskWatch& watch() { return watch_; }
  bool is_synced(const Entry& entry);

 private:
  static std::size_t record_bytes(const Entry& entry) {
    return Format::kRecordOverheadBytes + entry.bytes.size();
  }
  void watch_the_bound();

  protocol::Context context_;
  std::vector<Log::Keep> keepers_;
  std::vector<std::atomic<std::size_t>> held_;
  SpinLock lock_;
  DiskWatch watch_{context_.timing};
  std::optional<Log> log_;
  Queue due_;
  std::size_t needed_ = 0;  ///< as for Log::step
  Nanos watched_ = kNever;
  Nanos first_watched_ = kNever;
};

}  // namespace ranpool::spool
