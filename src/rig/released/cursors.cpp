#include "rig/released/cursors.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/random.h"
#include "daemon/ends/delivery_log.h"
#include "upper/import.h"

namespace ranpool::rig::released {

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

constexpr std::size_t kRows = daemon::DeliveryLog::State::kRows;

std::size_t places_of(const protocol::Settings& settings, int upper) {
  return std::size_t{1} * daemon::sites_of_upper(settings, upper) * settings.users_per_site();
}

/// For each place, keeps whichever is further, and `file`'s if neither is.
void merge(Bytes file, std::size_t places, std::span<Seq> rows) {
  std::vector<Seq> saved(places * kRows);
  std::copy_n(file.begin(), std::min(file.size(), saved.size() * sizeof(Seq)),
              reinterpret_cast<std::uint8_t*>(saved.data()));
  const std::size_t own = rows.size() / kRows;
  for (std::size_t place = 0; place < std::min(places, own); ++place) {
    if (saved[place] < rows[place]) continue;
    for (std::size_t row = 0; row < kRows; ++row) rows[row * own + place] = saved[row * places + place];
  }
}

}  // namespace

std::optional<Disk::FileNumber> find_missing_date(const protocol::Settings& settings, int upper,
                                                  int least_sites, Disk& disk) {
  const Disk::FileNumber pool = pool_number(settings, settings.uppers, disk);
  const std::vector<Disk::FileNumber> counts = counts_on(disk, settings);
  std::vector<std::uint8_t> file;
  for (const Disk::FileNumber its : counts) file = read_whole(disk, pool + its);
  if (counts != std::vector<Disk::FileNumber>{0}) return std::nullopt;

  std::vector<std::string> choices;
  std::optional<Disk::FileNumber> smaller;
  protocol::Settings then = settings;
  for (then.sites = std::max(least_sites, upper + 1); then.sites <= settings.sites; ++then.sites) {
    const std::size_t places = places_of(then, upper);
    const bool is_today = places == places_of(settings, upper);
    if (whole_pages(places * kRows * sizeof(Seq)) != file.size() ||
        !(is_today || can_have_users_aside(file, places)))
      continue;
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

void date(const protocol::Settings& settings, int upper, int least_sites, Disk& disk) {
  const std::optional<Disk::FileNumber> file = find_missing_date(settings, upper, least_sites, disk);
  if (!file) return;
  alignas(Disk::kPageBytes) const std::array<std::uint8_t, Disk::kPageBytes> zeros{};
  disk.start({.file = *file, .bytes = zeros});
  disk.wait();
  if (!disk.files().contains(*file))
    throw std::runtime_error(fmt::format("cannot make {}.spool beside the application's cursors", *file));
}

void add_saved_cursors(const protocol::Settings& settings, int upper, Disk& disk, std::span<Seq> rows) {
  const Disk::FileNumber own = counts_of(settings);
  const Disk::FileNumber pool = pool_number(settings, settings.uppers, disk);
  std::vector<Disk::FileNumber> counts = counts_on(disk, settings);
  // The file of 0.3.0 has the counts of the first that followed it.
  const Disk::FileNumber first = counts.size() > 1 ? counts[1] : own;
  // Oldest first. A pool only grows, so larger counts than today's were a slip.
  std::rotate(counts.begin(), std::ranges::upper_bound(counts, own), counts.end());
  for (const Disk::FileNumber its : counts) {
    protocol::Settings then = settings;
    then.sites = static_cast<int>((its == 0 ? first : its) / kServerCounts);
    if (then.sites > upper) merge(read_whole(disk, pool + its), places_of(then, upper), rows);
  }
}

std::vector<upper::Entry> ledgers_from(const protocol::Settings& settings, int upper,
                                       std::span<const Seq> rows) {
  std::vector<upper::Entry> entries;
  if (std::ranges::all_of(rows, [](Seq word) { return word == 0; })) return entries;
  const std::size_t places = rows.size() / kRows;
  std::size_t place = 0;
  for (int site = upper; site < settings.sites; site += settings.uppers) {
    std::vector<upper::StoredCursor> cursors;
    for (int index = 0; index < settings.users_per_site(); ++index, ++place) {
      const auto user = static_cast<UserId>(site * settings.users_per_site() + index);
      cursors.push_back({user, rows[place]});
      for (std::size_t at = place + places; at < rows.size(); at += places) {
        // A disk got this one before the place's, which made it count.
        if (rows[at] != 0 && generation_of(rows[at] - 1) < generation_of(rows[place]))
          cursors.push_back({user, rows[at] - 1});
      }
    }
    std::ranges::copy(upper::imported_ledger(settings.epoch, site, cursors), std::back_inserter(entries));
  }
  return entries;
}

}  // namespace ranpool::rig::released
