#include "rig/application/cursor_file.h"

#include <algorithm>

#include "base/random.h"

namespace ranpool::rig {

using node::Disk;

namespace {

std::size_t whole_pages(std::size_t bytes) {
  return (bytes + Disk::kPageBytes - 1) / Disk::kPageBytes * Disk::kPageBytes;
}

}  // namespace

CursorFile::CursorFile(const protocol::Settings& settings, std::size_t places, std::size_t cursors,
                       Disk& disk, node::Counters& counters)
    : disk_(disk),
      counters_(counters),
      // All that must agree for a place in the file to mean the same blocks.
      file_(mix(mix(disk.epoch(), settings.users_per_site()), settings.uppers)),
      map_at_(whole_pages(cursors * sizeof(Seq))),
      bytes_(map_at_ + whole_pages(SavedMap::bytes_for(settings))),
      pages_(2 * bytes_, 0),
      image_(load()),
      cursors_(reinterpret_cast<Seq*>(image_.data()), cursors),
      map_(image_.subspan(map_at_, SavedMap::bytes_for(settings))),
      places_(places) {}

MutableBytes CursorFile::load() {
  const MutableBytes image(static_cast<std::uint8_t*>(pages_.allocate(bytes_)), bytes_);
  if (const auto saved = disk_.read(file_))
    copy_bytes(Bytes(*saved).first(std::min(saved->size(), bytes_)), image.data());
  return image;
}

void CursorFile::write(std::span<const Seq> cursors, bool aside_changed, const SavedMap::Record& map) {
  if (map.serial > map_.latest().serial) map_.put(map, !std::exchange(map_unsynced_, true));
  aside_unsynced_ |= aside_changed || map_unsynced_;
  if (aside_unsynced_) {
    of_places_.assign(cursors.begin(), cursors.begin() + static_cast<std::ptrdiff_t>(places_));
    std::ranges::copy(cursors.subspan(places_), cursors_.subspan(places_).begin());
    return start(bytes_);
  }
  std::ranges::copy(cursors.first(places_), cursors_.begin());
  // The first takes the file's whole room, while the disk has some.
  start(std::exchange(has_grown_, true) ? places_ * sizeof(Seq) : bytes_);
}

void CursorFile::start(std::size_t bytes) {
  disk_.start({.file = file_, .bytes = image_.first(whole_pages(bytes))});
  writing_ = true;
}

Disk::State CursorFile::state() {
  const Disk::State state = writing_ ? disk_.state() : Disk::State::kDone;
  if (state == Disk::State::kFailed) counters_.add(node::Counter::spool_errors);
  if (writing_ && state == Disk::State::kDone && std::exchange(aside_unsynced_, false)) {
    std::ranges::copy(of_places_, cursors_.begin());
    map_unsynced_ = false;
    start(places_ * sizeof(Seq));
    return Disk::State::kBusy;
  }
  writing_ = state == Disk::State::kBusy;
  return state;
}

}  // namespace ranpool::rig
