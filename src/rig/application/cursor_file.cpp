#include "rig/application/cursor_file.h"

#include <algorithm>

#include "base/random.h"

namespace ranpool::rig {

using node::Disk;

CursorFile::CursorFile(const protocol::Settings& settings, std::size_t places, Disk& disk,
                       node::Counters& counters)
    : disk_(disk),
      counters_(counters),
      // All that must agree for a place in the file to mean the same blocks.
      file_(mix(mix(disk.epoch(), settings.users_per_site()), settings.uppers)),
      bytes_((places * sizeof(Seq) + Disk::kPageBytes - 1) / Disk::kPageBytes * Disk::kPageBytes),
      pages_(2 * bytes_, 0),
      cursors_(static_cast<Seq*>(pages_.allocate(bytes_)), places) {
  if (const auto saved = disk.read(file_)) {
    copy_bytes(Bytes(*saved).first(std::min(saved->size(), cursors_.size_bytes())),
               reinterpret_cast<std::uint8_t*>(cursors_.data()));
  }
}

void CursorFile::write(std::span<const Seq> cursors) {
  std::ranges::copy(cursors, cursors_.begin());
  disk_.start({.file = file_, .bytes = {reinterpret_cast<const std::uint8_t*>(cursors_.data()), bytes_}});
  writing_ = true;
}

Disk::State CursorFile::state() {
  const Disk::State state = writing_ ? disk_.state() : Disk::State::kDone;
  if (state == Disk::State::kFailed) counters_.add(node::Counter::spool_errors);
  writing_ = state == Disk::State::kBusy;
  return state;
}

}  // namespace ranpool::rig
