#pragma once

#include "protocol/context.h"
#include "spool/disk_watch.h"
#include "spool/entry.h"
#include "spool/format.h"

namespace ranpool::spool {

/// A server's spool files. It gathers one write while the disk has the other, and removes a file once all of
/// its blocks are confirmed or are in a later one. Every call but `restore` takes a bounded time.
class Log {
 public:
  /// Makes a block held, or returns null if it is none of this server's.
  using Keep = std::function<Entry*(const protocol::Copy&, Bytes)>;

  /// With a `watch`, ACKs wait for the disk. It then writes without a pause, and tells the watch how that
  /// goes. The disk may then give a new file the room of one that the same order removes.
  Log(protocol::Context& context, node::Disk& disk, DiskWatch* watch = nullptr);
  ~Log();
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  std::size_t bytes_found() const;
  /// Once, before all else. It reads the disk, and so it blocks. Blocks of files that cannot be trusted to
  /// last go to `due`.
  void restore(const Keep& keep, Queue& due);
  /// The disk may have blocks of this pool that `restore` did not get.
  bool is_unread() const { return is_unread_; }

  /// Takes some blocks from the front of `due`, if there is room, and keeps the disk busy. `needed` is what
  /// the records of all its unconfirmed blocks take, those in `due` too. Returns whether it could take more
  /// at once.
  bool step(Queue& due, std::size_t needed);
  /// After the last step of a server that does not crash, while it still holds its blocks. The destructor
  /// then removes the files whose blocks are all confirmed.
  void on_stop();
  /// The earliest `spool_due` of what it has taken and not yet synced.
  Nanos oldest() const { return std::min(gathering_->oldest, writing_->oldest); }
  std::size_t bytes() const { return bytes_; }
  /// Files may have gone from the disk, and their blocks are not all written again yet.
  bool may_have_lost() const { return may_have_lost_; }
  /// An ACK may be waiting for the order under way.
  bool is_awaited() const { return busy_ && watch_ != nullptr && watch_->is_in_time(context_.now, began_); }
  std::uint64_t synced_writes() const { return synced_writes_; }

 private:
  struct File {
    node::Disk::FileNumber number = 0;
    std::size_t size = 0;
    Queue blocks;
    std::size_t room = 0;  ///< on the disk. One that took another's place has that one's at least
    bool is_recycled = false;
    bool is_complete = false;    ///< it was closed for its size or age, so its room suits the next
    Nanos first_block = kNever;  ///< when it was synced, on the steady clock
  };
  struct Write {
    std::uint8_t* buffer = nullptr;
    std::size_t size = 0;
    Nanos oldest = kNever;
    Queue fresh;
    Queue moved;  ///< from the oldest file, which must stay until they are synced
    bool is_probe = false;

    bool is_wanted() const { return is_probe || !fresh.empty() || !moved.empty(); }
  };

  bool gather(Queue& from, Queue& to, std::size_t limit);
  void conclude(bool synced);
  /// Returns whether the oldest file may be lost.
  bool note_losses();
  /// With `keeps_spare`, one whole file stays, for the next to overwrite.
  std::optional<File> drop_a_file(bool keeps_spare);
  void stretch_limit(std::size_t needed);
  bool is_worth_moving(std::size_t needed);
  /// A start holds every block of every file again, so confirmed ones must not stay in the last files.
  void close_if_stale();
  void order(bool has_room_for_spare);
  /// An eighth of the spool is kept for moving blocks, so that a few that stay long give up their files.
  std::size_t fresh_limit() const { return limit_ - limit_ / 8; }
  /// No fresh block may fit, though there is room to move some.
  bool is_full() const { return bytes_ + file_bytes_ > fresh_limit(); }
  void tell_watch(const Queue& due);

  protocol::Context& context_;
  node::Disk& disk_;
  DiskWatch* const watch_;
  const Format format_;
  std::size_t limit_;
  const std::size_t file_bytes_;
  std::map<node::Disk::FileNumber, std::size_t> found_;
  Arena arena_;
  std::array<Write, 2> writes_;
  Write* gathering_ = &writes_.front();
  Write* writing_ = &writes_.back();               ///< until it is synced, however many tries that takes
  std::vector<File> files_;                        ///< oldest first
  std::vector<node::Disk::FileNumber> to_remove_;  ///< at the end
  std::size_t bytes_ = 0;
  std::size_t needed_ = 0;
  std::size_t moved_ = 0;  ///< bytes, since `needed_` last changed
  node::Disk::FileNumber next_number_ = 0;
  node::Disk::FileNumber intact_from_ = 0;
  bool is_unread_ = false;
  bool last_is_open_ = false;
  bool busy_ = false;
  bool busy_writing_ = false;
  bool may_have_lost_ = false;
  std::uint64_t synced_writes_ = 0;
  Nanos began_ = kLongAgo;  ///< the latest order
  Nanos next_write_ = kLongAgo;
  Nanos retry_interval_ = 0;
};

}  // namespace ranpool::spool
