#include "membership/file_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <random>

#include "base/error.h"
#include "base/shortage.h"
#include "history/syncer.h"
#include "live/durable_file.h"
#include "live/system.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

namespace fs = std::filesystem;

// Polled, since a user gets only 128 inotify instances and one machine may run more nodes than that.
constexpr Millis kPoll{200};
constexpr int kMostTries = 100;

live::Descriptor open_or_throw(const fs::path& path, int flags) {
  return live::Descriptor(
      live::checked(open(path.c_str(), flags | O_CLOEXEC, 0644), "cannot open " + path.string()));
}

std::uint64_t random_up_to(std::uint64_t most) {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(0, most)(random);
}

// NFS says ESTALE of an open file that another host has replaced or removed.
bool has_vanished(const std::system_error& error) {
  return error.code().value() == ENOENT || error.code().value() == ESTALE;
}

void write_whole(const live::Descriptor& file, std::string_view text, const std::string& failure) {
  for (std::string_view left = text; !left.empty();) {
    left.remove_prefix(
        live::checked(static_cast<int>(::write(file.number(), left.data(), left.size())), failure));
  }
  live::checked(ftruncate(file.number(), std::ssize(text)), failure);
  live::checked(history::Syncer::sync(file.number(), fsync), failure);
}

}  // namespace

MapStore::Stored FileStore::read(const std::stop_token& /*stop*/) {
  for (int tries = 1;; ++tries) {
    try {
      return read_once();
    } catch (const std::system_error& error) {
      if (!has_vanished(error) || tries == kMostTries) throw;
    }
  }
}

MapStore::Stored FileStore::read_once() const {
  // Opening a folder makes NFS check what it has cached of the names in it.
  const live::Descriptor folder(open(file_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder.number() < 0) throw_if_shortage(file_.native());
  if (!exists(file_)) return {};
  if (!is_regular_file(file_) || file_size(file_) > kMaxMapBytes) {
    throw InputError(name() + ": a pool map is a file of 4 MB at most");
  }
  const std::string failure = "cannot read " + name();
  const live::Descriptor file(live::checked(open(file_.c_str(), O_RDONLY | O_CLOEXEC), failure));
  // It may have become the spare since.
  if (keeps_room_) flock(file.number(), LOCK_SH);
  std::string text;
  std::array<char, 4096> part{};
  for (int size = 1; size != 0; text.append(part.data(), size))
    size = live::checked(static_cast<int>(::read(file.number(), part.data(), part.size())), failure);
  return {text};
}

bool FileStore::replace(const Stored& expected, const std::string& text, const std::stop_token& stop) {
  for (int tries = 1;; ++tries) {
    try {
      return replace_once(expected, text);
    } catch (const std::system_error& error) {
      if (!has_vanished(error) || tries == kMostTries || !exists(file_.parent_path())) throw;
    }
    if (read(stop).text != expected.text) return false;
    // Two writers have removed each other's drafts.
    pause_for(Millis(random_up_to(tries + 1)), stop);
  }
}

bool FileStore::replace_once(const Stored& expected, const std::string& text) {
  const fs::path draft = draft_prefix() + '-' + text_of_id(random_up_to(UINT64_MAX));
  const std::string failure = "cannot write " + name();
  std::error_code ignored;
  try {
    {
      const live::Descriptor file = open_or_throw(draft, O_WRONLY | O_CREAT | O_EXCL);
      // Whatever the writer's umask is, the nodes' user must be able to read it.
      live::checked(fchmod(file.number(), 0644), failure);
      write_whole(file, text, failure);
    }
    if (!is_next(draft, expected)) {
      fs::remove(draft, ignored);
      return false;
    }
    fs::rename(draft, file_);
  } catch (const std::runtime_error& error) {
    fs::remove(draft, ignored);
    const auto* of_system = dynamic_cast<const std::system_error*>(&error);
    const int code = of_system == nullptr ? 0 : of_system->code().value();
    if (!keeps_room_ || (code != ENOSPC && code != EDQUOT)) throw;
    if (exists(spare())) return replace_in_kept_room(expected, text, draft);
    // A writer may have died with the room in its draft.
    for (const fs::path& other : drafts()) fs::remove(other, ignored);
    throw;
  }
  live::sync_folder(file_.parent_path());
  if (keeps_room_) keep_room(text.size());
  return true;
}

bool FileStore::replace_in_kept_room(const Stored& expected, const std::string& text, const fs::path& draft) {
  const std::string failure = "cannot write " + spare().string();
  std::error_code ignored;
  bool is_made = false;
  fs::rename(spare(), draft);
  try {
    {
      const live::Descriptor file = open_or_throw(draft, O_WRONLY | O_NOFOLLOW);
      live::checked(flock(file.number(), LOCK_EX | LOCK_NB), failure);
      write_whole(file, text, failure);
    }
    is_made = is_next(draft, expected);
    // The old file becomes the spare, where the file system can trade two names.
    if (is_made && renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file_.c_str(), RENAME_EXCHANGE) != 0)
      fs::rename(draft, file_);
  } catch (const std::runtime_error&) {
    fs::rename(draft, spare(), ignored);
    throw;
  }
  fs::rename(draft, spare(), ignored);
  keep_room(text.size());
  live::sync_folder(file_.parent_path());
  return is_made;
}

bool FileStore::is_next(const fs::path& draft, const Stored& expected) {
  // One that has lost already must not spoil the others' drafts.
  if (read({}).text != expected.text) return false;
  std::vector<fs::path> others = drafts();
  if (std::erase(others, draft) == 0) {
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            "the folder does not list " + draft.string() + ", which was just written");
  }
  for (const fs::path& other : others) fs::remove(other);
  return read({}).text == expected.text;
}

std::vector<fs::path> FileStore::drafts() const {
  const std::string prefix = draft_prefix();
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(file_.parent_path())) {
    if (entry.path().filename().string().starts_with(fs::path(prefix).filename().string()))
      found.push_back(entry);
  }
  return found;
}

// A failure shows only if the room is needed.
void FileStore::keep_room(std::size_t bytes) const {
  const live::Descriptor file(open(spare().c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
  fchmod(file.number(), 0644);
  // Its size stays, since another writer may have made this very file the map by now.
  fallocate(file.number(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(2 * bytes));
}

void FileStore::wait(const Stored& /*known*/, Millis limit, const std::stop_token& stop) {
  pause_for(std::min(limit, kPoll), stop);
}

}  // namespace ranpool::membership
