#include "membership/file_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/error.h"
#include "live/durable_file.h"
#include "live/system.h"

namespace ranpool::membership {
namespace {

// Polled, since a user gets only 128 inotify instances and one machine may run more nodes than that.
constexpr Millis kPoll{200};
constexpr Millis kLockPoll{2};
constexpr Millis kLongestLockWait{10'000};

live::Descriptor open_or_throw(const std::filesystem::path& path, int flags) {
  return live::Descriptor(
      live::checked(open(path.c_str(), flags | O_CLOEXEC), "cannot open " + path.string()));
}

}  // namespace

MapStore::Stored FileStore::read(const std::stop_token& /*stop*/) {
  if (!exists(file_)) return {};
  if (!is_regular_file(file_) || file_size(file_) > kMaxMapBytes) {
    throw InputError(name() + ": a pool map is a file of 4 MB at most");
  }
  const live::Descriptor file(open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  // It may have become the spare since.
  if (keeps_room_) flock(file.number(), LOCK_SH);
  std::string text;
  std::array<char, 4096> part{};
  for (ssize_t size = 1; size != 0; text.append(part.data(), size)) {
    size = ::read(file.number(), part.data(), part.size());
    if (size < 0) throw std::runtime_error("cannot read " + name());
  }
  return {text};
}

bool FileStore::replace(const Stored& expected, const std::string& text, const std::stop_token& stop) {
  const live::Descriptor folder = open_or_throw(file_.parent_path(), O_RDONLY | O_DIRECTORY);
  for (Millis waited{}; flock(folder.number(), LOCK_EX | LOCK_NB) != 0; waited += kLockPoll) {
    if (errno != EWOULDBLOCK || waited > kLongestLockWait || stop.stop_requested()) {
      live::checked(-1, "cannot lock the folder of " + name());
    }
    pause_for(kLockPoll, stop);
  }
  if (read(stop).text != expected.text) return false;

  try {
    write(text);
    if (keeps_room_) keep_room(text.size());
  } catch (const std::system_error& error) {
    const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
    if (!is_full || !keeps_room_ || !exists(spare())) throw;
    write_in_kept_room(text);
  }
  return true;
}

void FileStore::write(const std::string& text) const {
  live::replace_file(file_, [&](const std::filesystem::path& draft) {
    // Whatever the writer's umask is, the nodes' user must be able to read it.
    live::checked(chmod(draft.c_str(), 0644), "cannot write " + draft.string());
    return text;
  });
}

// A failure shows only if the room is needed.
void FileStore::keep_room(std::size_t bytes) const {
  const live::Descriptor file(open(spare().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  fchmod(file.number(), 0644);
  posix_fallocate(file.number(), 0, static_cast<off_t>(2 * bytes));
}

void FileStore::write_in_kept_room(const std::string& text) const {
  const std::string failure = "cannot write " + spare().string();
  {
    const live::Descriptor file = open_or_throw(spare(), O_WRONLY);
    live::checked(flock(file.number(), LOCK_EX | LOCK_NB), failure);
    if (::write(file.number(), text.data(), text.size()) != std::ssize(text))
      throw std::system_error(std::make_error_code(std::errc::no_space_on_device), failure);
    live::checked(ftruncate(file.number(), std::ssize(text)), failure);
    live::checked(fsync(file.number()), failure);
  }
  live::checked(renameat2(AT_FDCWD, spare().c_str(), AT_FDCWD, file_.c_str(), RENAME_EXCHANGE), failure);
  live::sync_folder(file_.parent_path());
}

void FileStore::wait(const Stored& /*known*/, Millis limit, const std::stop_token& stop) {
  pause_for(std::min(limit, kPoll), stop);
}

}  // namespace ranpool::membership
