#include "spool/log.h"

#include <algorithm>

namespace ranpool::spool {
namespace {

using node::Counter;
using node::Disk;

constexpr std::size_t kLargestWrite = std::size_t{4} << 20;
constexpr std::size_t kFilesInASpool = 32;
// More than a full spool needs. Beyond this, the short files that failed writes leave are merged.
constexpr std::size_t kSpareFiles = 4 * kFilesInASpool;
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

}  // namespace

Log::Log(protocol::Context& context, Disk& disk, DiskWatch* watch)
    : context_(context),
      disk_(disk),
      watch_(watch),
      format_(owner_of(context.settings, context.self, disk.epoch())),
      limit_(context.settings.spool.bytes),
      file_bytes_(limit_ / kFilesInASpool),
      found_(disk.files()),
      arena_(2 * kLargestWrite, context.host.prefault() ? 2 * kLargestWrite : 0) {
  for (Write& write : writes_) write.buffer = static_cast<std::uint8_t*>(arena_.allocate(kLargestWrite));
  files_.reserve(found_.size() + 2 * kSpareFiles);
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
    File file{number, size, {}};
    bool all_kept = contents->is_whole;
    const auto take = [&](const protocol::Copy& copy, Bytes block) {
      Entry* entry = keep(copy, block);
      all_kept = all_kept && entry != nullptr;
      if (entry == nullptr) return;
      entry->spool_hook.unlink();
      entry->is_synced = true;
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
    }
    from.pop_front();
    to.push_back(entry);
  }
  return false;
}

bool Log::step(Queue& due, std::size_t held_bytes) {
  if (busy_) {
    const Disk::State state = disk_.state();
    busy_ = state == Disk::State::kBusy;
    if (state == Disk::State::kFailed) context_.count(Counter::spool_errors);
    if (!busy_ && busy_writing_) conclude(state == Disk::State::kDone);
  }
  // An eighth of the spool is kept for moving blocks, which is how a few that stay long give up their files.
  const std::size_t reserve = limit_ / 8;
  bool more = gather(due, gathering_->fresh, limit_ - reserve);
  const bool is_wasteful = bytes_ > held_bytes + held_bytes / 2 + reserve || files_.size() > kSpareFiles;
  // Moved, and not made due again, so that a file which is still there stays until its blocks are synced.
  may_have_lost_ = note_losses();
  // A write that ACKs wait for must stay short.
  const bool may_move = watch_ == nullptr || may_have_lost_ || gathering_->moved.empty();
  if (!more && may_move && (may_have_lost_ || (is_wasteful && files_.size() > 1))) {
    more = gather(files_.front().blocks, gathering_->moved, limit_);
  }
  if (!busy_) order(!is_wasteful && !may_have_lost_ && !is_full());
  if (watch_ != nullptr) tell_watch(due);
  return more;
}

bool Log::is_full() const { return bytes_ + file_bytes_ > limit_ - limit_ / 8; }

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
  bytes_ += Format::padded(writing_->size);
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
  file.blocks.splice(file.blocks.end(), writing_->fresh);
  file.blocks.splice(file.blocks.end(), writing_->moved);
  last_is_open_ = file.size < file_bytes_;
  writing_->is_probe = false;
  writing_->size = 0;
  writing_->oldest = kNever;
}

std::optional<Disk::FileNumber> Log::drop_a_file(bool keeps_spare) {
  auto first = files_.begin();
  if (!gathering_->moved.empty() || !writing_->moved.empty()) ++first;
  const auto is_empty = [](const File& one) { return one.blocks.empty(); };
  auto file = std::find_if(first, files_.end(), is_empty);
  if (keeps_spare && file != files_.end() && file->size >= file_bytes_)
    file = std::find_if(file + 1, files_.end(), is_empty);
  if (file == files_.end()) return std::nullopt;
  if (file + 1 == files_.end()) {
    if (last_is_open_ && (watch_ != nullptr || context_.now < next_write_ + kKeepOpen)) return std::nullopt;
    last_is_open_ = false;
  }
  const Disk::FileNumber number = file->number;
  bytes_ -= file->size;
  files_.erase(file);
  return number;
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
  order.remove = drop_a_file(recycles && has_room_for_spare && (last_is_open_ || !busy_writing_));
  if (busy_writing_) {
    if (!std::exchange(last_is_open_, true))
      files_.push_back({next_number_++, 0, {}, recycles && order.remove});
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
