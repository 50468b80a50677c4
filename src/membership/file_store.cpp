#include "membership/file_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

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

  live::replace_file(file_, [&](const std::filesystem::path& draft) {
    // Whatever the writer's umask is, the nodes' user must be able to read it.
    live::checked(chmod(draft.c_str(), 0644), "cannot write " + draft.string());
    return text;
  });
  return true;
}

void FileStore::wait(const Stored& /*known*/, Millis limit, const std::stop_token& stop) {
  pause_for(std::min(limit, kPoll), stop);
}

}  // namespace ranpool::membership
