#include "rig/application/cursor_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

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
constexpr int kMostUsersPerSite = 4096 * protocol::Settings::kMaxCarriersPerSite;

// All that must agree for a place in the file to mean the same blocks.
Disk::FileNumber pool_number(int users_per_site, int uppers, const Disk& disk) {
  return mix(mix(disk.epoch(), users_per_site), uppers);
}
Disk::FileNumber pool_number(const protocol::Settings& settings, int uppers, const Disk& disk) {
  return pool_number(settings.users_per_site(), uppers, disk);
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

// Every place would start at 0, and its numbers be used again.
void refuse_other_users(const protocol::Settings& settings, Disk::FileNumber file, const Disk& disk) {
  for (int users = 1; users <= kMostUsersPerSite; ++users) {
    if (file - pool_number(users, settings.uppers, disk) >= kCounts) continue;
    throw InputError(
        fmt::format("the cursors in {}.spool were saved for {} users a site, so carrier.users and "
                    "carriers_per_site cannot change within an epoch_ns. If nothing was ever delivered, "
                    "remove that file",
                    file, users));
  }
}

/// Of the pool's files, in rising order.
std::vector<Disk::FileNumber> counts_on(Disk& disk, const protocol::Settings& settings) {
  const Disk::FileNumber pool = pool_number(settings, settings.uppers, disk);
  std::vector<Disk::FileNumber> counts;
  for (const auto& [file, size] : disk.files()) {
    if (file - pool < kCounts) {
      counts.push_back(file - pool);
    } else {
      refuse_other_uppers(settings, file, disk);
    }
  }
  // Beside the right one, such a file is what a mistyped start of an earlier release left.
  if (counts.empty()) {
    for (const auto& [file, size] : disk.files()) refuse_other_users(settings, file, disk);
  }
  if (disk.may_have_more()) throw InputError("the application's cursors may be on a disk that is away");
  std::ranges::sort(counts);
  return counts;
}

std::vector<std::uint8_t> read_whole(Disk& disk, Disk::FileNumber file) {
  Disk::Contents contents = disk.read(file).value_or(Disk::Contents{});
  if (!contents.is_whole || !contents.is_synced)
    throw std::runtime_error(fmt::format("cannot read and sync the cursors in {}.spool", file));
  return std::move(contents.bytes);
}

/// Whether all that follows so many places can be users set aside, and there are some. A larger pool would
/// take them for the cursors of further sites.
bool can_have_users_aside(Bytes file, std::size_t places) {
  const auto word = [&](std::size_t index) {
    Seq value = 0;
    std::memcpy(&value, &file[index * sizeof value], sizeof value);
    return value;
  };
  bool any = false;
  for (std::size_t index = places; index < file.size() / sizeof(Seq); ++index) {
    if (word(index) == 0) continue;
    if (generation_of(word(index) - 1) >= generation_of(word(index % places))) return false;
    any = true;
  }
  return any;
}

}  // namespace

std::optional<Disk::FileNumber> CursorFile::find_missing_date(const protocol::Settings& settings, int upper,
                                                              int least_sites, Disk& disk) {
  const Disk::FileNumber pool = pool_number(settings, settings.uppers, disk);
  const std::vector<Disk::FileNumber> counts = counts_on(disk, settings);
  std::vector<std::uint8_t> file;
  for (const Disk::FileNumber its : counts) file = read_whole(disk, pool + its);
  if (counts != std::vector<Disk::FileNumber>{0}) return std::nullopt;

  std::vector<std::string> choices;
  std::optional<Disk::FileNumber> smaller;
  const Layout today(settings, upper);
  protocol::Settings then = settings;
  for (then.sites = std::max(least_sites, upper + 1); then.sites <= settings.sites; ++then.sites) {
    const Layout layout(then, upper);
    const bool is_today = layout.places == today.places;
    if (layout.map_at != file.size() || !(is_today || can_have_users_aside(file, layout.places))) continue;
    choices.push_back(fmt::format("{}.spool for {}", pool + counts_of(then), then.sites));
    if (!is_today) smaller = pool + counts_of(then);
  }
  if (!smaller || choices.size() == 1) return smaller;
  throw InputError(
      fmt::format("the cursors in {}.spool are of an earlier release, which did not note how many sites the "
                  "pool had. Say "
                  "it with an empty file beside that one, of the same owner: {}",
                  pool, fmt::join(choices, ", ")));
}

void CursorFile::date(const protocol::Settings& settings, int upper, int least_sites, Disk& disk) {
  const std::optional<Disk::FileNumber> file = find_missing_date(settings, upper, least_sites, disk);
  if (!file) return;
  alignas(Disk::kPageBytes) const std::array<std::uint8_t, Disk::kPageBytes> zeros{};
  disk.start({.file = *file, .bytes = zeros});
  disk.wait();
  if (!disk.files().contains(*file))
    throw std::runtime_error(fmt::format("cannot make {}.spool beside the application's cursors", *file));
}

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
      found_(layout_.cursors),
      is_inherited_(std::ranges::any_of(image_, [](std::uint8_t byte) { return byte != 0; })) {
  take_over(settings, upper);
  merge(image_, layout_);
  aside_unsynced_ = !std::ranges::equal(found_, cursors_);
}

std::vector<std::uint8_t> CursorFile::read(Disk::FileNumber file, const Layout& layout) const {
  std::vector<std::uint8_t> bytes = read_whole(disk_, file);
  bytes.resize(layout.bytes);
  return bytes;
}

MutableBytes CursorFile::load() {
  const MutableBytes image(static_cast<std::uint8_t*>(pages_.allocate(layout_.bytes)), layout_.bytes);
  std::ranges::copy(read(file_, layout_), image.begin());
  return image;
}

void CursorFile::take_over(const protocol::Settings& settings, int upper) {
  const Disk::FileNumber own = counts_of(settings);
  const Disk::FileNumber pool = file_ - own;
  std::vector<Disk::FileNumber> counts = counts_on(disk_, settings);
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
  // The first takes the file's whole room, while the disk has some. After a failure the rest may be gone.
  start(std::exchange(is_whole_, true) ? layout_.places * sizeof(Seq) : layout_.bytes);
}

void CursorFile::distrust() {
  is_lost_ = true;
  is_whole_ = false;
}

bool CursorFile::is_lost() {
  if (const std::uint64_t losses = disk_.losses(); std::exchange(losses_, losses) != losses) distrust();
  return is_lost_;
}

void CursorFile::start(std::size_t bytes) {
  disk_.start({.file = file_, .bytes = image_.first(whole_pages(bytes))});
  writing_ = true;
}

Disk::State CursorFile::state() {
  const Disk::State state = writing_ ? disk_.state() : Disk::State::kDone;
  if (state == Disk::State::kFailed) {
    counters_.add(node::Counter::spool_errors);
    is_whole_ = false;
  }
  if (writing_ && state == Disk::State::kDone && std::exchange(aside_unsynced_, false)) {
    std::ranges::copy(of_places_, cursors_.begin());
    map_unsynced_ = false;
    start(layout_.places * sizeof(Seq));
    return Disk::State::kBusy;
  }
  is_lost_ &= !writing_ || state != Disk::State::kDone;
  writing_ = state == Disk::State::kBusy;
  return state;
}

}  // namespace ranpool::rig
