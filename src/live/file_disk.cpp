#include "live/file_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/error.h"
#include "history/file.h"

namespace ranpool::live {
namespace {

namespace fs = std::filesystem;
using history::File;

constexpr const char* kExtension = ".spool";
constexpr std::size_t kChunkBytes = std::size_t{1} << 20;

// A file's own sync says nothing of its name.
void sync_folder(const fs::path& folder) {
  const std::string what = "cannot sync " + folder.string();
  const Descriptor opened(checked(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), what));
  checked(fsync(opened.number()), what);
}

void make_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  make_folder(folder.parent_path());
  fs::create_directory(folder);
  sync_folder(folder.parent_path());
}

void prepare_folder(const fs::path& folder) {
  make_folder(fs::absolute(folder));
  // Blocks are users' data, and are not encrypted.
  fs::permissions(folder, fs::perms::owner_all);
  checked(access(folder.c_str(), W_OK), "access");
  sync_folder(folder);
}

}  // namespace

FileDisk::FileDisk(Options options) : options_(std::move(options)) {
  try {
    prepare_folder(options_.folder);
  } catch (const std::system_error& error) {
    // A full disk costs the spool, whose writes then fail and are counted, and not the server.
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT)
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

std::optional<std::vector<std::uint8_t>> FileDisk::read(FileNumber file) {
  try {
    const fs::path path = path_of(options_.folder, file);
    const File opened(path, File::Mode::kRead);
    std::vector<std::uint8_t> bytes(fs::file_size(path));
    bytes.resize(opened.read(0, bytes));
    opened.sync();
    opened.drop_cache();
    return bytes;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

void FileDisk::wait() {
  while (state_ == State::kBusy) sleep_for(kWallSecond / 1000);
}

void FileDisk::start(const Order& order) {
  order_ = order;
  state_ = State::kBusy;
  bell_.ring(1);
}

void FileDisk::work() {
  if (!options_.cpus.empty()) run_on(options_.cpus);
  for (std::uint32_t rings = bell_.rings(); !stop_; rings = bell_.rings()) {
    if (state_ != State::kBusy) {
      bell_.wait(rings, 3600 * kWallSecond);
      continue;
    }
    try {
      carry_out(order_);
      state_ = State::kDone;
    } catch (const std::system_error&) {
      state_ = State::kFailed;
    }
  }
}

void FileDisk::carry_out(const Order& order) const {
  if (order.remove) fs::remove(path_of(options_.folder, *order.remove));
  if (order.bytes.empty()) return;
  if (order.offset == 0 && !fs::is_directory(options_.folder)) prepare_folder(options_.folder);
  const File file(path_of(options_.folder, order.file), File::Mode::kWrite);
  // This thread may share a CPU with one that polls. Copying a large write into the cache, or freeing a
  // file's pages, would take that CPU for milliseconds.
  file.bypass_cache();
  for (std::size_t done = 0; done < order.bytes.size(); done += kChunkBytes) {
    file.write(order.offset + done,
               order.bytes.subspan(done, std::min(kChunkBytes, order.bytes.size() - done)));
  }
  if (options_.before_sync) options_.before_sync();
  file.sync();
  if (order.offset == 0) sync_folder(options_.folder);
}

}  // namespace ranpool::live
