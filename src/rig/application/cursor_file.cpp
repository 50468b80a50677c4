#include "rig/application/cursor_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "base/random.h"
#include "daemon/ends/delivery_log.h"

namespace ranpool::rig {

using node::Disk;

namespace {

std::size_t whole_pages(std::size_t bytes) {
  return (bytes + Disk::kPageBytes - 1) / Disk::kPageBytes * Disk::kPageBytes;
}

// A file's number is that of its pool, plus its counts of sites and servers. Until 0.3.0 it had no counts.
constexpr Disk::FileNumber kServerCounts = 1 << 11;
constexpr Disk::FileNumber kCounts = kServerCounts << 14;
constexpr int kMostUppers = 1000;

// All that must agree for a place in the file to mean the same blocks.
Disk::FileNumber pool_number(const protocol::Settings& settings, int uppers, const Disk& disk) {
  return mix(mix(disk.epoch(), settings.users_per_site()), uppers);
}

Disk::FileNumber counts_of(const protocol::Settings& settings) {
  return settings.sites * kServerCounts + settings.servers;
}

// Sites would go to upper nodes that lack their cursors, and have blocks delivered again.
void refuse_other_uppers(const protocol::Settings& settings, Disk::FileNumber file, const Disk& disk) {
  for (int uppers = 1; uppers <= kMostUppers; ++uppers) {
    if (file - pool_number(settings, uppers, disk) >= kCounts) continue;
    throw InputError(fmt::format(
        "the cursors in {}.spool were saved with pool.uppers: {}, which cannot change within an epoch_ns",
        file, uppers));
  }
}

}  // namespace

CursorFile::Layout::Layout(const protocol::Settings& settings, int upper)
    : places(std::size_t{1} * daemon::sites_of_upper(settings, upper) * settings.users_per_site()),
      cursors(places * (1 + daemon::DeliveryLog::kMostAside)),
      map_at(whole_pages(cursors * sizeof(Seq))),
      map_bytes(SavedMap::bytes_for(settings)),
      bytes(map_at + whole_pages(map_bytes)) {}

CursorFile::CursorFile(const protocol::Settings& settings, int upper, Disk& disk, node::Counters& counters)
    : disk_(disk),
      counters_(counters),
      file_(pool_number(settings, settings.uppers, disk) + counts_of(settings)),
      layout_(settings, upper),
      pages_(2 * layout_.bytes, 0),
      image_(load()),
      cursors_(reinterpret_cast<Seq*>(image_.data()), layout_.cursors),
      map_(image_.subspan(layout_.map_at, layout_.map_bytes)),
      found_(layout_.cursors) {
  take_over(settings, upper);
  merge(image_, layout_);
  aside_unsynced_ = !std::ranges::equal(found_, cursors_);
}

std::vector<std::uint8_t> CursorFile::read(Disk::FileNumber file, const Layout& layout) const {
  Disk::Contents contents = disk_.read(file).value_or(Disk::Contents{});
  if (!contents.is_whole || !contents.is_synced)
    throw std::runtime_error(fmt::format("cannot read and sync the cursors in {}.spool", file));
  contents.bytes.resize(layout.bytes);
  return std::move(contents.bytes);
}

MutableBytes CursorFile::load() {
  const MutableBytes image(static_cast<std::uint8_t*>(pages_.allocate(layout_.bytes)), layout_.bytes);
  std::ranges::copy(read(file_, layout_), image.begin());
  return image;
}

void CursorFile::take_over(const protocol::Settings& settings, int upper) {
  const Disk::FileNumber own = counts_of(settings);
  const Disk::FileNumber pool = file_ - own;
  std::vector<Disk::FileNumber> counts;
  for (const auto& [file, size] : disk_.files()) {
    if (file - pool < kCounts) {
      counts.push_back(file - pool);
    } else {
      refuse_other_uppers(settings, file, disk_);
    }
  }
  if (disk_.may_have_more()) throw InputError("the application's cursors may be on a disk that is away");
  std::ranges::sort(counts);
  // An earlier release's file has the counts of the first that followed it, which so must be there.
  if (counts == std::vector<Disk::FileNumber>{0}) {
    start(layout_.bytes);
    disk_.wait();
    state();
  }
  const Disk::FileNumber first = counts.size() > 1 ? counts[1] : own;
  // Oldest first. A pool only grows, so larger counts than today's were a slip.
  std::rotate(counts.begin(), std::ranges::upper_bound(counts, own), counts.end());
  for (const Disk::FileNumber its : counts) {
    protocol::Settings then = settings;
    then.sites = static_cast<int>((its == 0 ? first : its) / kServerCounts);
    then.servers = static_cast<int>((its == 0 ? first : its) % kServerCounts);
    if (its == own || then.sites <= upper) continue;
    const Layout layout(then, upper);
    std::vector<std::uint8_t> file = read(pool + its, layout);
    merge(file, layout);
    const SavedMap::Record map =
        SavedMap(MutableBytes(file).subspan(layout.map_at, layout.map_bytes)).latest();
    if (layout.map_bytes <= layout_.map_bytes) keep(map);
  }
}

void CursorFile::merge(Bytes file, const Layout& layout) {
  const std::span<const Seq> saved(reinterpret_cast<const Seq*>(file.data()), layout.cursors);
  for (std::size_t place = 0; place < std::min(layout.places, layout_.places); ++place) {
    if (saved[place] < found_[place]) continue;
    for (std::size_t row = 0; row <= daemon::DeliveryLog::kMostAside; ++row)
      found_[row * layout_.places + place] = saved[row * layout.places + place];
  }
}

void CursorFile::keep(const SavedMap::Record& map) {
  if (map.serial > map_.latest().serial) map_.put(map, !std::exchange(map_unsynced_, true));
}

void CursorFile::write(std::span<const Seq> cursors, bool aside_changed, const SavedMap::Record& map) {
  keep(map);
  aside_unsynced_ |= aside_changed || map_unsynced_;
  if (aside_unsynced_) {
    of_places_.assign(cursors.begin(), cursors.begin() + static_cast<std::ptrdiff_t>(layout_.places));
    std::ranges::copy(cursors.subspan(layout_.places), cursors_.subspan(layout_.places).begin());
    return start(layout_.bytes);
  }
  std::ranges::copy(cursors.first(layout_.places), cursors_.begin());
  // The first takes the file's whole room, while the disk has some.
  start(std::exchange(has_grown_, true) ? layout_.places * sizeof(Seq) : layout_.bytes);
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
    start(layout_.places * sizeof(Seq));
    return Disk::State::kBusy;
  }
  writing_ = state == Disk::State::kBusy;
  return state;
}

}  // namespace ranpool::rig
