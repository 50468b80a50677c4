#include "spool/log.h"

#include <algorithm>

namespace ranpool::spool {
namespace {

using node::Counter;
using node::Disk;

constexpr std::size_t kLargestWrite = std::size_t{4} << 20;
constexpr std::size_t kFilesInASpool = 32;
// More than the spool's bytes need. Beyond this, the short files that failed writes leave are merged.
constexpr std::size_t kSpareFiles = 4 * kFilesInASpool;
// Each new file costs a sync of the folder.
constexpr std::size_t kLeastFileBytes = std::size_t{256} << 10;
// Nobody may be left to confirm a block again that a start finds long after it was delivered.
constexpr Nanos kLongestStale = millis(10'000);
// A sync costs much the same whatever it carries. There is no such pause where ACKs wait.
constexpr Nanos kWriteInterval = millis(4);
constexpr Nanos kLongestRetryInterval = millis(256);
// The uplink may be waiting for the disk to be mended.
constexpr Nanos kLongestAwaitedRetryInterval = millis(16);
// Making and removing a file for each straggler would cost three syncs in place of one.
constexpr Nanos kKeepOpen = millis(1000);
// About 10 us of a turn, from memory that has gone cold.
constexpr std::size_t kBytesPerStep = 48'000;
constexpr int kBlocksPerStep = 64;

// A start holds a few files of confirmed blocks again, and they must leave room in the held memory.
std::size_t file_bytes_for(const protocol::Settings& settings) {
  return std::min(settings.spool.bytes / kFilesInASpool, std::max(settings.held_bytes / 8, kLeastFileBytes));
}

}  // namespace

Log::Log(protocol::Context& context, Disk& disk, DiskWatch* watch)
    : context_(context),
      disk_(disk),
      watch_(watch),
      format_(owner_of(context.settings, context.self, disk.epoch())),
      limit_(context.settings.spool.bytes),
      file_bytes_(file_bytes_for(context.settings)),
      found_(disk.files()),
      arena_(2 * kLargestWrite, context.host.prefault() ? 2 * kLargestWrite : 0) {
  for (Write& write : writes_) write.buffer = static_cast<std::uint8_t*>(arena_.allocate(kLargestWrite));
  files_.reserve(found_.size() + 2 * kSpareFiles);
}

Log::~Log() {
  disk_.wait();
  for (const Disk::FileNumber file : to_remove_) {
    // A stop does not wait long for a sync.
    if (disk_.state() == Disk::State::kBusy) return;
    disk_.start({.remove = file});
    disk_.wait();
  }
}

void Log::on_stop() {
  // Blocks that are on their way to the disk are in no file's list.
  if (!gathering_->moved.empty() || !writing_->moved.empty()) return;
  for (const File& file : files_) {
    if (file.blocks.empty() && (&file != &files_.back() || writing_->fresh.empty()))
      to_remove_.push_back(file.number);
  }
}

std::size_t Log::bytes_found() const {
  std::size_t sum = 0;
  for (const auto& [number, size] : found_) sum += size;
  return sum;
}

// Oldest first, so that a block counts as being in its latest file: the earlier may be one whose sync failed.
void Log::restore(const Keep& keep, Queue& due) {
  std::int64_t left_alone = 0;
  is_unread_ = disk_.may_have_more();
  for (const auto& [number, size] : found_) {
    next_number_ = number + 1;
    const std::optional<Disk::Contents> contents = disk_.read(number);
    if (!contents) continue;
    File file{.number = number, .size = size, .blocks = {}, .room = size, .is_complete = size >= file_bytes_};
    bool all_kept = contents->is_whole;
    const auto take = [&](const protocol::Copy& copy, Bytes block) {
      Entry* entry = keep(copy, block);
      all_kept = all_kept && entry != nullptr;
      if (entry == nullptr) return;
      entry->spool_hook.unlink();
      entry->is_synced = true;
      file.first_block = kLongAgo;
      file.blocks.push_back(*entry);
    };
    const Reading reading = format_.read(contents->bytes, take);
    if (reading == Reading::kTorn && contents->is_whole) context_.count(Counter::spool_torn_files);
    // It may hold acknowledged blocks that only another program or configuration, or a later try, can read.
    const bool is_unread = reading != Reading::kOtherPool && (reading == Reading::kForeign || !all_kept);
    is_unread_ |= is_unread;
    if (is_unread || reading == Reading::kOtherPool || !contents->is_synced) {
      ++left_alone;
      for (Entry& entry : file.blocks) {
        entry.spool_due = kNever;
        entry.is_synced = false;
      }
      if (limit_ > 0) due.splice(due.end(), file.blocks);
      continue;
    }
    bytes_ += size;
    files_.push_back(std::move(file));
  }
  if (watch_ != nullptr) limit_ = std::max(limit_, bytes_ + bytes_ / 4);
  context_.counters.set(Counter::spool_foreign_files, left_alone);
  context_.counters.set(Counter::spool_unread, is_unread_ ? 1 : 0);
}

bool Log::gather(Queue& from, Queue& to, std::size_t limit) {
  Write& write = *gathering_;
  const std::size_t end_of_step = write.size + kBytesPerStep;
  for (int count = 0; !from.empty(); ++count) {
    if (count == kBlocksPerStep || write.size >= end_of_step) return true;
    Entry& entry = from.front();
    const std::size_t most = Format::padded(std::max(write.size, Format::kHeaderBytes) +
                                            Format::kRecordOverheadBytes + entry.bytes.size());
    if (write.size >= file_bytes_ || most + (watch_ == nullptr ? 0 : kPageBytes) > kLargestWrite ||
        bytes_ + Format::padded(writing_->size) + most > limit) {
      break;
    }
    write.size = format_.append(write.buffer, write.size, entry.as_copy(), entry.bytes);
    if (&to == &write.fresh) {
      write.oldest = std::min(write.oldest, entry.spool_due);
      context_.count(Counter::spooled_blocks);
    } else {
      moved_ += Format::kRecordOverheadBytes + entry.bytes.size();
    }
    from.pop_front();
    to.push_back(entry);
  }
  return false;
}

bool Log::step(Queue& due, std::size_t needed) {
  if (busy_) {
    const Disk::State state = disk_.state();
    busy_ = state == Disk::State::kBusy;
    if (state == Disk::State::kFailed) context_.count(Counter::spool_errors);
    if (!busy_ && busy_writing_) conclude(state == Disk::State::kDone);
  }
  if (watch_ != nullptr) stretch_limit(needed);
  bool more = gather(due, gathering_->fresh, fresh_limit());
  const bool is_wasteful = is_worth_moving(needed);
  // Moved, and not made due again, so that a file which is still there stays until its blocks are synced.
  may_have_lost_ = note_losses();
  // A write that ACKs wait for must stay short.
  const bool may_move = watch_ == nullptr || may_have_lost_ || gathering_->moved.empty();
  if (!more && may_move && (may_have_lost_ || (is_wasteful && files_.size() > 1))) {
    more = gather(files_.front().blocks, gathering_->moved, limit_);
  }
  if (!busy_) {
    if (watch_ != nullptr) close_if_stale();
    order(!is_wasteful && !may_have_lost_ && !is_full());
  }
  if (watch_ != nullptr) tell_watch(due);
  return more;
}

// Where ACKs wait, a spool that is full of blocks would refuse those that they wait for, and stay full. Only
// the held memory's quota can tell them apart, so the spool takes whatever that has let in. It shrinks again
// no faster than its files, which need room to be moved.
void Log::stretch_limit(std::size_t needed) {
  limit_ = std::max({context_.settings.spool.bytes, needed + needed / 2 + 4 * file_bytes_,
                     std::min(limit_, bytes_ + bytes_ / 4)});
}

bool Log::is_worth_moving(std::size_t needed) {
  if (std::exchange(needed_, needed) != needed) moved_ = 0;
  if (bytes_ > needed + needed / 2 + 4 * file_bytes_) return true;
  if (files_.size() > kSpareFiles && files_.size() * file_bytes_ > 4 * bytes_) return true;
  // It begins halfway to being full, so that it is done in time. The padding that one round leaves would
  // outlast any other.
  return bytes_ > needed && 2 * bytes_ + file_bytes_ > needed + fresh_limit() && moved_ < needed;
}

// The next write then begins a file, which takes the place of the oldest that has no block left.
void Log::close_if_stale() {
  const Nanos written_by = context_.steady(context_.now) - kLongestStale;
  const auto is_stale = [&](const File& file) {
    return file.first_block <= written_by && file.blocks.empty();
  };
  if (!last_is_open_ ||
      std::ranges::none_of(std::span(files_).last(std::min<std::size_t>(2, files_.size())), is_stale))
    return;
  last_is_open_ = false;
  files_.back().is_complete = true;
}

void Log::tell_watch(const Queue& due) {
  const Nanos first_due = due.empty() ? kNever : due.front().spool_due;
  watch_->look(context_.now, {.oldest = std::min({oldest(), first_due, busy_ ? began_ : kNever}),
                              .is_faulty = retry_interval_ > 0 || may_have_lost_ || is_full()});
}

bool Log::note_losses() {
  const Disk::FileNumber before = std::exchange(intact_from_, disk_.intact_from());
  if (files_.empty() || files_.front().number >= intact_from_) return false;
  if (intact_from_ != before) context_.count(Counter::spool_errors);
  if (files_.back().number < intact_from_) last_is_open_ = false;
  return true;
}

void Log::conclude(bool synced) {
  File& file = files_.back();
  file.size += Format::padded(writing_->size);
  bytes_ += std::max(file.size, file.room) - file.room;
  file.room = std::max(file.size, file.room);
  if (!synced) {
    // A second sync of the same pages can succeed without writing them, so the next try is in a new file.
    last_is_open_ = false;
    retry_interval_ = std::clamp(2 * retry_interval_, kWriteInterval,
                                 watch_ == nullptr ? kLongestRetryInterval : kLongestAwaitedRetryInterval);
    next_write_ = context_.now + retry_interval_;
    return;
  }
  retry_interval_ = 0;
  ++synced_writes_;
  context_.count(Counter::spool_writes);
  context_.count(
      Counter::spool_written_bytes,
      static_cast<std::int64_t>(Format::padded(writing_->size) + (file.is_recycled ? kPageBytes : 0)));
  context_.count(Counter::spool_write_ns, context_.now - began_);
  if (watch_ != nullptr) {
    watch_->on_synced(context_.now, context_.now - began_);
    for (Entry& entry : writing_->fresh) entry.is_synced = true;
  }
  if (writing_->size > Format::kHeaderBytes)
    file.first_block = std::min(file.first_block, context_.steady(context_.now));
  file.blocks.splice(file.blocks.end(), writing_->fresh);
  file.blocks.splice(file.blocks.end(), writing_->moved);
  file.is_complete = file.size >= file_bytes_;
  last_is_open_ = !file.is_complete;
  writing_->is_probe = false;
  writing_->size = 0;
  writing_->oldest = kNever;
}

std::optional<Log::File> Log::drop_a_file(bool keeps_spare) {
  auto first = files_.begin();
  if (!gathering_->moved.empty() || !writing_->moved.empty()) ++first;
  const auto is_empty = [](const File& one) { return one.blocks.empty(); };
  auto file = std::find_if(first, files_.end(), is_empty);
  if (keeps_spare && file != files_.end() && file->is_complete)
    file = std::find_if(file + 1, files_.end(), is_empty);
  if (file == files_.end()) return std::nullopt;
  if (file + 1 == files_.end()) {
    if (last_is_open_ && (watch_ != nullptr || context_.now < next_write_ + kKeepOpen)) return std::nullopt;
    last_is_open_ = false;
  }
  File dropped = std::move(*file);
  bytes_ -= dropped.room;
  files_.erase(file);
  return dropped;
}

void Log::order(bool has_room_for_spare) {
  for (Write* write : {writing_, gathering_}) {
    if (write->is_wanted()) continue;
    write->size = 0;
    write->oldest = kNever;
  }
  const bool may_write = context_.now >= next_write_;
  if (may_write && !writing_->is_wanted()) std::swap(writing_, gathering_);
  if (may_write && !writing_->is_wanted() && watch_ != nullptr && !is_full() &&
      (retry_interval_ > 0 || watch_->wants_probe(context_.now))) {
    writing_->is_probe = true;
    writing_->size = format_.begin(writing_->buffer);
  }
  busy_writing_ = may_write && writing_->is_wanted();
  // A sync of a file that grows must write its size and its extents too, and one that is overwritten need
  // not.
  const bool recycles = watch_ != nullptr;
  Disk::Order order;
  const auto dropped = drop_a_file(recycles && has_room_for_spare && (last_is_open_ || !busy_writing_));
  if (dropped) order.remove = dropped->number;
  if (busy_writing_) {
    if (!std::exchange(last_is_open_, true)) {
      const bool is_recycled = recycles && dropped;
      files_.push_back({next_number_++, 0, {}, is_recycled ? dropped->room : 0, is_recycled});
      bytes_ += files_.back().room;
    }
    order.file = files_.back().number;
    order.offset = files_.back().size;
    order.bytes =
        (files_.back().is_recycled ? Format::pad_and_end : Format::pad)(writing_->buffer, writing_->size);
    next_write_ = context_.now + (watch_ == nullptr ? kWriteInterval : 0);
  }
  busy_ = busy_writing_ || order.remove;
  if (!busy_) return;
  began_ = context_.now;
  disk_.start(order);
}

}  // namespace ranpool::spool
