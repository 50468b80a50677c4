#include "live/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <future>

#include "base/error.h"
#include "base/shortage.h"
#include "history/file.h"
#include "live/durable_file.h"
#include "live/ownership.h"

namespace ranpool::live {
namespace {

namespace fs = std::filesystem;
using history::File;

constexpr const char* kExtension = ".spool";
constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
constexpr WallNanos kPauseBetweenFrees = kWallSecond / 10'000;
constexpr WallNanos kPauseBetweenLooks = kWallSecond / 10;
// A whole spool's.
constexpr std::size_t kMostRemovedFiles = 32;

bool is_fault_of_disk(const std::system_error& error) {
  constexpr std::array kOfThePath = {EACCES, EPERM, EEXIST, ENOENT, ENOTDIR, ELOOP, ENAMETOOLONG};
  return std::ranges::count(kOfThePath, error.code().value()) == 0;
}

Descriptor open_folder(const fs::path& folder) {
  Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (opened.number() < 0) throw_if_shortage(folder.native());
  return opened;
}

// A large read that fails says nothing of its other pages.
bool read_all(const File& file, std::vector<std::uint8_t>& bytes) {
  std::size_t done = 0;
  for (const std::size_t step : {kChunkBytes, FileDisk::kPageBytes}) {
    try {
      for (std::size_t got = step; got == step; done += got) {
        bytes.resize(done + step);
        got = file.read(done, MutableBytes(bytes).subspan(done));
      }
      bytes.resize(done);
      return true;
    } catch (const std::system_error&) {
      bytes.resize(done);
    }
  }
  return false;
}

}  // namespace

FileDisk::FileDisk(Options options) : options_(std::move(options)) {
  try {
    if (options_.is_written && is_mounted()) claim_folder();
  } catch (const std::system_error& error) {
    rethrow_if_shortage(error);
    // Such a disk costs the spool, whose writes then fail and are counted, and not the server.
    if (!is_fault_of_disk(error))
      throw InputError("cannot keep the spool in " + options_.folder.string() + ": " +
                       error.code().message());
  }
  thread_ = std::thread([this] { work(); });
}

FileDisk::~FileDisk() {
  stop_ = true;
  bell_.ring(1);
  thread_.join();
}

void FileDisk::Closer::operator()(FileDisk* disk) const {
  std::unique_ptr<FileDisk> owned(disk);
  if (disk->state_ == State::kBusy && disk->is_left_syncing())
    std::thread([left = std::move(owned)]() mutable { left.reset(); }).detach();
}

void FileDisk::claim_folder() {
  const fs::path& folder = options_.folder;
  make_folder(fs::absolute(folder));
  claim_ = open_folder(folder);
  flock(claim_.number(), LOCK_SH);
  // Blocks are users' data, and are not encrypted.
  fs::permissions(folder, fs::perms::owner_all);
  checked(access(folder.c_str(), W_OK), "access");
  sync_folder(folder);
}

void FileDisk::make_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  make_folder(folder.parent_path());
  if (fs::create_directory(folder)) hand_over(folder);
  sync_folder(folder.parent_path());
}

bool FileDisk::is_in_use(const fs::path& folder) {
  return flock(open_folder(folder).number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

fs::path FileDisk::path_of(const fs::path& folder, FileNumber file) {
  return folder / (std::to_string(file) + kExtension);
}

std::map<FileDisk::FileNumber, std::size_t> FileDisk::files_in(const fs::path& folder) {
  std::map<FileNumber, std::size_t> found;
  if (!fs::is_directory(folder)) return found;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    FileNumber number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (entry.path() == path_of(folder, number) && entry.is_regular_file()) found[number] = entry.file_size();
  }
  return found;
}

std::map<FileDisk::FileNumber, std::size_t> FileDisk::files() {
  try {
    return files_in(options_.folder);
  } catch (const std::system_error&) {
    options_.may_have_more = true;
    has_unread_ = true;
    return {};
  }
}

std::optional<FileDisk::Contents> FileDisk::read(FileNumber file) {
  Contents contents{.bytes = {}, .is_whole = false, .is_synced = false};
  try {
    const File opened(path_of(options_.folder, file), File::Mode::kRead);
    contents.is_whole = read_all(opened, contents.bytes);
    if (contents.is_whole) {
      const std::scoped_lock lock(known_lock_);
      known_[file] = {identity_of(file), contents.bytes.size()};
      bell_.ring(1);
    }
    opened.sync();
    contents.is_synced = true;
    opened.drop_cache();
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOENT) return std::nullopt;
  }
  if (!contents.is_whole) has_unread_ = true;
  return contents;
}

std::optional<FileDisk::Identity> FileDisk::identity_of(FileNumber file) const {
  struct stat status {};
  const int result = stat(path_of(options_.folder, file).c_str(), &status);
  if (result != 0 && errno == ENOENT) return std::nullopt;
  checked(result, "stat");
  return Identity(status.st_dev, status.st_ino);
}

void FileDisk::wait() {
  while (state_ == State::kBusy && !is_left_syncing()) sleep_for(kWallSecond / 1000);
}

void FileDisk::start(const Order& order) {
  order_ = order;
  is_syncing_ = false;
  state_ = State::kBusy;
  bell_.ring(1);
}

void FileDisk::work() {
  if (!options_.cpus.empty()) run_on(options_.cpus);
  for (std::uint32_t rings = bell_.rings(); !stop_; rings = bell_.rings()) {
    const WallNanos pause = look_for_files() ? kPauseBetweenLooks : kWallSecond;
    if (state_ != State::kBusy) {
      if (!removed_.empty()) free_a_little();
      bell_.wait(rings, removed_.empty() ? pause : kPauseBetweenFrees);
      continue;
    }
    try {
      const std::scoped_lock lock(known_lock_);
      carry_out(order_);
      if (!order_.bytes.empty()) last_error_.clear();
      state_ = State::kDone;
    } catch (const std::system_error& error) {
      // A disk that was left syncing may have outlived what it would tell.
      is_syncing_ = false;
      if (std::exchange(last_error_, error.code()) != error.code() && options_.on_failure &&
          !patience_.is_over())
        options_.on_failure(error);
      state_ = State::kFailed;
    }
  }
}

bool FileDisk::look_for_files() {
  const std::scoped_lock lock(known_lock_);
  if (!options_.is_written) return false;
  const WallNanos began = monotonic_now();
  if (began < next_look_) return true;
  next_look_ = began + kPauseBetweenLooks;
  bool is_whole = !has_unread_;
  for (auto& [file, known] : known_) {
    try {
      if (identity_of(file) == known.identity && fs::file_size(path_of(options_.folder, file)) >= known.size)
        continue;
      note_lost(file);
      if (!std::exchange(known.is_lost, true)) ++losses_;
    } catch (const std::system_error&) {
      // A disk that fails would take no new file either. The next look sees the one that takes its place.
    }
    // A lost file is known until what it had has been written again.
    is_whole = false;
  }
  if (is_whole && options_.on_whole) options_.on_whole(began);
  return !known_.empty();
}

bool FileDisk::reuse(const Order& order) {
  const auto is_full = [&] {
    struct statvfs room {};
    return statvfs(options_.folder.c_str(), &room) == 0 &&
           (room.f_bavail * room.f_frsize < order.bytes.size() || (room.f_files > 0 && room.f_favail == 0));
  };
  if (order.bytes.empty() ||
      !(options_.recycles_files ? order.offset == 0 : options_.reuses_files && is_full()))
    return false;
  const auto known = known_.find(*order.remove);
  if (known == known_.end() || known->second.identity != identity_of(*order.remove)) return false;
  const fs::path from = path_of(options_.folder, *order.remove);
  const fs::path to = path_of(options_.folder, order.file);
  if (fs::hard_link_count(from) > 1 || (fs::exists(to) && fs::file_size(to) >= fs::file_size(from)))
    return false;
  fs::rename(from, to);
  known_[order.file] = known_.extract(known).mapped();
  is_folder_synced_ = false;
  return true;
}

void FileDisk::remove(FileNumber file) {
  const auto known = known_.extract(file);
  if (!known || known.mapped().identity != identity_of(file)) return;
  const fs::path path = path_of(options_.folder, file);
  Descriptor opened(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  fs::remove(path);
  // One that has another name is somebody's backup.
  if (struct stat status{}; fstat(opened.number(), &status) == 0 && status.st_nlink == 0)
    removed_.push_back({std::move(opened), static_cast<std::size_t>(status.st_size)});
  if (removed_.size() > kMostRemovedFiles) removed_.pop_front();
}

void FileDisk::free_a_little() {
  auto& [file, size] = removed_.front();
  size -= std::min(size, kFreedAtOnce);
  if (ftruncate(file.number(), static_cast<off_t>(size)) != 0 || size == 0) removed_.pop_front();
}

bool FileDisk::prepare_file(const Order& order) {
  const fs::path path = path_of(options_.folder, order.file);
  const auto known = known_.find(order.file);
  const std::optional<Identity> identity = identity_of(order.file);
  const bool is_known = known != known_.end();
  const auto is_as_left = [&](std::size_t size) {
    return options_.recycles_files ? size >= order.offset : size == order.offset;
  };
  // Somebody has deleted, cut or replaced it, so what its writer does not write again is gone.
  if ((is_known && known->second.identity != identity) ||
      (order.offset > 0 ? !is_as_left(fs::file_size(path))
                        : is_known && identity && fs::file_size(path) < known->second.size)) {
    if (order.offset == 0) known->second = {identity};
    is_folder_synced_ = false;
    note_lost(order.file);
    throw std::system_error(ESTALE, std::generic_category());
  }
  if (order.offset > 0 || (is_known && identity)) return false;
  if (!is_mounted()) throw std::system_error(ENODEV, std::generic_category());
  if (!fs::is_directory(options_.folder)) claim_folder();
  const Descriptor made(checked(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "open"));
  known_[order.file] = {identity_of(order.file)};
  return true;
}

void FileDisk::carry_out(const Order& order) {
  if (order.remove && !reuse(order)) remove(*order.remove);
  if (order.bytes.empty()) return;
  std::error_code failed;
  if (!removed_.empty() && fs::space(options_.folder, failed).available < order.bytes.size() + kChunkBytes)
    removed_.clear();
  const fs::path path = path_of(options_.folder, order.file);
  const bool is_new = prepare_file(order);
  std::future<void> named;
  // Beside the file's own sync, since a block's bound leaves time for one after the write before.
  if (is_new || !is_folder_synced_) named = std::async(std::launch::async, sync_folder, options_.folder);
  is_folder_synced_ = false;
  const File file(path, File::Mode::kWrite);
  // This thread may share a CPU with one that polls. Copying a large write into the cache, or freeing a
  // file's pages, would take that CPU for milliseconds.
  file.bypass_cache();
  for (std::size_t done = 0; done < order.bytes.size(); done += kChunkBytes) {
    file.write(order.offset + done,
               order.bytes.subspan(done, std::min(kChunkBytes, order.bytes.size() - done)));
  }
  is_syncing_ = true;
  if (options_.before_sync) options_.before_sync();
  file.sync();
  if (named.valid()) named.get();
  is_folder_synced_ = true;
  Known& known = known_[order.file];
  // A file that is overwritten keeps its tail.
  known.size = std::max(known.size, order.offset + order.bytes.size());
  known.is_lost = false;
}

}  // namespace ranpool::live
