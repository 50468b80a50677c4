#include "rig/application/cursor_file.h"

#include <algorithm>

#include "base/random.h"

namespace ranpool::rig {

using node::Disk;

namespace {

std::size_t whole_pages(std::size_t cursors) {
  return (cursors * sizeof(Seq) + Disk::kPageBytes - 1) / Disk::kPageBytes * Disk::kPageBytes;
}

}  // namespace

CursorFile::CursorFile(const protocol::Settings& settings, std::size_t places, std::size_t cursors,
                       Disk& disk, node::Counters& counters)
    : disk_(disk),
      counters_(counters),
      // All that must agree for a place in the file to mean the same blocks.
      file_(mix(mix(disk.epoch(), settings.users_per_site()), settings.uppers)),
      bytes_(whole_pages(cursors)),
      pages_(2 * bytes_, 0),
      cursors_(static_cast<Seq*>(pages_.allocate(bytes_)), cursors),
      places_(places) {
  if (const auto saved = disk.read(file_)) {
    copy_bytes(Bytes(*saved).first(std::min(saved->size(), cursors_.size_bytes())),
               reinterpret_cast<std::uint8_t*>(cursors_.data()));
  }
}

void CursorFile::write(std::span<const Seq> cursors, bool aside_changed) {
  aside_unsynced_ |= aside_changed;
  if (aside_unsynced_) {
    of_places_.assign(cursors.begin(), cursors.begin() + static_cast<std::ptrdiff_t>(places_));
    std::ranges::copy(cursors.subspan(places_), cursors_.subspan(places_).begin());
    return start(cursors_.size());
  }
  std::ranges::copy(cursors.first(places_), cursors_.begin());
  // The first takes the file's whole room, while the disk has some.
  start(std::exchange(has_grown_, true) ? places_ : cursors_.size());
}

void CursorFile::start(std::size_t cursors) {
  disk_.start({.file = file_,
               .bytes = {reinterpret_cast<const std::uint8_t*>(cursors_.data()), whole_pages(cursors)}});
  writing_ = true;
}

Disk::State CursorFile::state() {
  const Disk::State state = writing_ ? disk_.state() : Disk::State::kDone;
  if (state == Disk::State::kFailed) counters_.add(node::Counter::spool_errors);
  if (writing_ && state == Disk::State::kDone && std::exchange(aside_unsynced_, false)) {
    std::ranges::copy(of_places_, cursors_.begin());
    start(places_);
    return Disk::State::kBusy;
  }
  writing_ = state == Disk::State::kBusy;
  return state;
}

}  // namespace ranpool::rig
