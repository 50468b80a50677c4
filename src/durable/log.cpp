#include "durable/log.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "base/error.h"
#include "history/digest.h"
#include "live/durable_file.h"

namespace ranpool::durable {
namespace {

namespace fs = std::filesystem;
using history::File;
using live::sync_folder;

constexpr std::string_view kClaim = ".claim";
constexpr std::string_view kLog = ".log";
constexpr std::string_view kTwin = ".twin";
constexpr std::string_view kUnfinished = ".new";

/// The numbers of a folder's files.
struct Listing {
  explicit Listing(const fs::path& folder) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const std::string name = entry.path().filename();
      std::int64_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      const auto is = [&](std::string_view kind) { return name == fmt::format("{}{}", number, kind); };
      if (number <= 0 || !(is(kLog) || is(kClaim) || is(kTwin) || is(kUnfinished))) continue;
      all.insert(number);
      if (is(kLog)) logs.insert(number);
      if (!is(kUnfinished)) highest_claim = std::max<std::uint64_t>(highest_claim, number);
    }
  }
  bool has_log_below(std::uint64_t number, std::uint64_t but) const {
    return std::ranges::any_of(logs, [&](std::uint64_t log) { return log < number && log != but; });
  }

  std::set<std::uint64_t> all;
  std::set<std::uint64_t> logs;
  std::uint64_t highest_claim = 0;
};

/// The size of a claim whose earlier logs are gone. A sequel's is another, since a crash may leave its base
/// beside the log that has taken its place.
std::uintmax_t mark_for(std::uint64_t base) { return base == 0 ? 1 : 2; }

/// It counts the time for which the host is suspended too.
std::chrono::nanoseconds since_boot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

InputError damaged(const fs::path& log, std::string_view cause) {
  return InputError(fmt::format("the log {} is damaged: {}", log.string(), cause));
}

std::vector<Bytes> bodies_of(const fs::path& log, Bytes bytes) try {
  return read_frames(bytes);
} catch (const InputError& error) {
  throw damaged(log, error.what());
}

std::vector<std::uint8_t> seal_for(std::uint64_t salt, std::uint64_t offset) {
  Batch batch;
  batch.add(Bytes());
  const Bytes seal = batch.place(salt, offset, offset);
  return {seal.begin(), seal.end()};
}

}  // namespace

void Log::prepare(const fs::path& folder) {
  std::error_code error;
  fs::create_directory(folder, error);
  if (error)
    throw InputError(fmt::format("cannot make the log's folder {}: {}", folder.string(), error.message()));
  sync_folder(folder / "..");
}

bool Log::exists(const fs::path& folder) { return !Listing(folder).logs.empty(); }

fs::path Log::path_of(std::uint64_t claim, std::string_view kind) const {
  return folder_ / fmt::format("{}{}", claim, kind);
}

Log::Log(fs::path folder, bool has_twin) : folder_(std::move(folder)), has_twin_(has_twin) {
  int made = -1;
  while (made < 0) {
    claim_ = std::max(claim_, Listing(folder_).highest_claim) + 1;
    made = open(path_of(claim_, kClaim).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (made < 0 && errno != EEXIST)
      throw std::system_error(errno, std::generic_category(), "cannot claim " + folder_.string());
  }
  claimed_at_ = since_boot();
  close(made);
  sync_folder(folder_);
  const Listing listing(folder_);
  for (const std::uint64_t earlier : listing.all) {
    if (earlier >= claim_) break;
    // From here on, no earlier claimant can put another file in the place of the one that this one reads.
    fs::remove(path_of(earlier, kUnfinished));
    // A node that fails with a log tries again and again. Those claims are void now, and made no log.
    if (fs::exists(path_of(earlier, kLog))) continue;
    for (const std::string_view kind : {kTwin, kClaim}) fs::remove(path_of(earlier, kind));
  }
}

std::optional<Log::Found> Log::read_latest() const {
  // An earlier claimant removes a log once its own has taken that one's place, so a listing may miss both, or
  // name one that has gone. Two that agree have neither fault.
  std::set<std::uint64_t> logs;
  std::optional<Content> content;
  for (bool is_first = true;; is_first = false) {
    check_claim();
    const std::set<std::uint64_t> before = std::exchange(logs, Listing(folder_).logs);
    if (!is_first && logs == before) break;
    if (!logs.empty())
      content = read_log_or_twin(path_of(*logs.rbegin(), kLog), path_of(*logs.rbegin(), kTwin));
  }
  if (logs.empty()) return std::nullopt;
  if (!content) throw damaged(path_of(*logs.rbegin(), kLog), "it cannot be opened");
  return Found{std::move(*content), *logs.rbegin()};
}

std::vector<std::uint8_t> Log::read_base(const Base& base) const {
  const std::optional<File> file = open_if_there(path_of(base.claim, kLog));
  std::vector<std::uint8_t> bytes = file ? read_whole(*file) : std::vector<std::uint8_t>();
  bytes.resize(std::min(bytes.size(), base.bytes));
  if (history::digest(bytes) == base.digest) return bytes;
  check_claim();
  throw InputError(
      fmt::format("the log {} is missing, damaged or from another backup, and a later one goes on from it. "
                  "Empty the folder, and restore all files of one backup",
                  path_of(base.claim, kLog).string()));
}

void Log::refuse_backup_beside(std::uint64_t latest, std::uint64_t base) const {
  std::error_code error;
  const std::uintmax_t mark = fs::file_size(path_of(latest, kClaim), error);
  if (!Listing(folder_).has_log_below(latest, base)) return;
  if (error && error != std::errc::no_such_file_or_directory) {
    check_claim();
    throw fs::filesystem_error("cannot read the claim", path_of(latest, kClaim), error);
  }
  if (mark != mark_for(base)) return;
  throw InputError(fmt::format(
      "a backup has been unpacked beside the later log {}, and the program's own files may go with "
      "either. Empty the folder and restore it again, or remove the logs with lower numbers{}",
      path_of(latest, kLog).string(), base == 0 ? "" : fmt::format(" but {}{}", base, kLog)));
}

bool Log::inherit(const std::function<void(Bytes body)>& visit) {
  const std::optional<Found> latest = read_latest();
  if (!latest) return false;
  const fs::path path = path_of(latest->claim, kLog);
  std::vector<Bytes> bodies = bodies_of(path, latest->bytes);
  Base base;
  std::vector<std::uint8_t> of_base;
  Batch sequel;
  if (is_sequel(latest->bytes)) {
    if (bodies.front().size() != sizeof base) throw damaged(path, "it names no earlier log");
    std::memcpy(&base, bodies.front().data(), sizeof base);
    // It has only the few notes of starts that came to nothing.
    for (const Bytes body : bodies) sequel.add(body);
    of_base = read_base(base);
    const std::vector<Bytes> earlier = bodies_of(path_of(base.claim, kLog), of_base);
    bodies.insert(bodies.erase(bodies.begin()), earlier.begin(), earlier.end());
  } else if (latest->is_of_twin) {
    // No later claimant is to need the log that could not be read.
    for (const Bytes body : bodies) sequel.add(body);
  } else {
    const Bytes counted(latest->bytes.data(), std::to_address(bodies.back().end()));
    base = {latest->claim, counted.size(), history::digest(counted)};
    sequel.add(bytes_of(base));
  }
  refuse_backup_beside(latest->claim, is_sequel(latest->bytes) ? base.claim : 0);
  try {
    for (const Bytes body : bodies) visit(body);
  } catch (const Unreadable&) {
    throw damaged(path, "it has a record of no known form");
  }
  begin(sequel, base.claim);
  return true;
}

void Log::check_claim() const {
  const std::chrono::nanoseconds began = since_boot();
  const auto refuse = [&](std::string_view what) {
    throw ReplacedError(
        fmt::format("the log in {} {}. To go on from what is there now, start this program again",
                    folder_.string(), what));
  };
  if (!fs::exists(folder_)) refuse("has been restored or removed");
  const Listing listing(folder_);
  if (listing.highest_claim > claim_) refuse("has been claimed by another process");
  bool is_own = fs::exists(path_of(claim_, kClaim)) && !(is_alone_ && listing.has_log_below(claim_, base_));
  if (is_own && file_) {
    // Only this very log has this seal, and no backup of it has a seal that came later.
    const std::optional<File> named = open_if_there(path_of(claim_, kLog));
    std::array<std::uint8_t, sizeof(FrameHead)> found{};
    is_own = named && named->read(seal_at_, found) == found.size() &&
             std::ranges::equal(found, seal_for(salt_, seal_at_));
  }
  if (!is_own) {
    refuse(Listing(folder_).highest_claim > claim_ ? "has been claimed by another process"
                                                   : "has been restored or removed");
  }
  std::shift_left(last_checks_.begin(), last_checks_.end(), 1);
  last_checks_.back() = since_boot() - began;
  lease_end_ = began + lease();
}

// Over a network a check takes longer than kLease, and each record would wait for one of its own. The
// quickest counts, so that a pause within a check lengthens no lease.
std::chrono::nanoseconds Log::lease() const { return kLease + 2 * std::ranges::min(last_checks_); }

void Log::check_lease() const {
  if (since_boot() >= lease_end_) check_claim();
}

void Log::outwait_leases() const {
  if (claim_ > 1) std::this_thread::sleep_for(claimed_at_ + lease() - since_boot());
}

// It is synced with the next batch.
void Log::seal() {
  seal_at_ = end_;
  file_->write(end_, seal_for(salt_, end_));
  end_ += sizeof(FrameHead);
}

void Log::restart(Batch& batch) { begin(batch, 0); }

File Log::replace(std::string_view kind, const FileHead& head, Bytes frames) const {
  File file(path_of(claim_, kUnfinished), File::Mode::kReplace);
  file.write(0, bytes_of(head));
  file.write(sizeof head, frames);
  file.sync();
  check_claim();
  std::error_code error;
  fs::rename(path_of(claim_, kUnfinished), path_of(claim_, kind), error);
  if (error) {
    check_claim();
    throw fs::filesystem_error("cannot replace the log", path_of(claim_, kind), error);
  }
  return file;
}

void Log::begin(Batch& batch, std::uint64_t base) {
  check_claim();
  std::random_device random;
  const FileHead head{.magic = base == 0 ? FileHead::kMagic : FileHead::kSequelMagic,
                      .salt = std::uint64_t{random()} << 32 | random()};
  const Bytes bytes = batch.place(head.salt, sizeof head, 0);
  if (has_twin_) twin_.emplace(replace(kTwin, head, bytes));
  File file = replace(kLog, head, bytes);
  sync_folder(folder_);
  file_.emplace(std::move(file));
  if (std::exchange(base_, base) != base) is_alone_ = false;
  salt_ = head.salt;
  end_ = sizeof head + bytes.size();
  seal();
  first_end_ = end_;
  check_claim();
  if (!is_alone_) remove_earlier();
}

void Log::remove_earlier() {
  for (const std::uint64_t earlier : Listing(folder_).all) {
    if (earlier >= claim_) break;
    if (earlier == base_) continue;
    // In this order, since its claimant may be about to rename the first to the second.
    for (const std::string_view kind : {kUnfinished, kLog, kTwin, kClaim}) fs::remove(path_of(earlier, kind));
  }
  sync_folder(folder_);
  std::error_code error;
  fs::resize_file(path_of(claim_, kClaim), mark_for(base_), error);
  if (error) {
    check_claim();
    throw fs::filesystem_error("cannot write the claim", path_of(claim_, kClaim), error);
  }
  is_alone_ = true;
}

void Log::append(Batch& batch) {
  check_claim();
  const Bytes bytes = batch.place(salt_, end_, seal_at_);
  file_->write(end_, bytes);
  file_->sync();
  if (twin_) {
    twin_->write(seal_at_, seal_for(salt_, seal_at_));
    twin_->write(end_, bytes);
    twin_->sync();
  }
  // The last seal shows a backup that was written over the file, and the next one a backup that took its
  // name.
  check_claim();
  end_ += bytes.size();
  seal();
  check_claim();
}

}  // namespace ranpool::durable
