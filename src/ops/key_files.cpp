#include "ops/key_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "live/durable_file.h"
#include "live/system.h"

namespace ranpool::ops {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOfAnotherMaster = " was made from a master key that is not in this folder";

// On a file, since a folder's lock holds on one host only. The file goes with the lock, so that it stays
// neither among the keys nor in another user's way.
class FolderLock {
 public:
  explicit FolderLock(const fs::path& folder)
      : path_(folder / ".lock"), file_(open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)) {
    // Whoever cannot write there changes nothing.
    if (file_.number() < 0 && fs::is_directory(folder) && access(folder.c_str(), W_OK) != 0) return;
    if (file_.number() < 0)
      throw InputError(fmt::format("{}: {}", folder.string(), std::generic_category().message(errno)));
    struct stat held {};
    struct stat named {};
    // Some network file systems lock nothing.
    if ((flock(file_.number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) ||
        fstat(file_.number(), &held) != 0 || stat(path_.c_str(), &named) != 0 || held.st_ino != named.st_ino)
      throw InputError(folder.string() + ": another command is changing these keys");
  }
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock() { unlink(path_.c_str()); }

 private:
  fs::path path_;
  live::Descriptor file_;
};

std::map<int, KeyFile> read_sites(const fs::path& folder, const KeyFile& master) {
  std::map<int, KeyFile> sites;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::optional<NodeId> node = NodeId::parse(entry.path().filename().string());
    if (!node || node->kind() != NodeKind::kSite) continue;
    const KeyFile& found = sites[node->index()] = KeyFile::read(entry);
    if (found.version >= master.version && found != master.of_site(node->index()))
      throw InputError(entry.path().string() + kOfAnotherMaster);
  }
  return sites;
}

}  // namespace

fs::path key_file(const fs::path& folder, NodeId node) {
  return folder / (node.kind() == NodeKind::kSite ? node.name() : kMasterKeyFile);
}

int generate_keys(const fs::path& folder, int sites) {
  std::error_code error;
  if (fs::create_directories(folder, error)) fs::permissions(folder, fs::perms::owner_all);
  if (error) throw InputError(fmt::format("{}: {}", folder.string(), error.message()));

  const FolderLock locked(folder);
  const fs::path master_file = folder / kMasterKeyFile;
  const bool had_master = fs::exists(master_file);
  const KeyFile master = had_master ? KeyFile::read(master_file) : KeyFile{.key = node::random_key()};
  std::vector<std::pair<fs::path, KeyFile>> missing;
  if (!had_master) missing.emplace_back(master_file, master);
  for (int site = 0; site < sites; ++site) {
    const fs::path file = key_file(folder, NodeId::site(site));
    const KeyFile keys = master.of_site(site);
    if (!fs::exists(file)) {
      missing.emplace_back(file, keys);
    } else if (KeyFile::read(file).digest() != keys.digest()) {
      throw InputError(file.string() + kOfAnotherMaster);
    }
  }
  for (const auto& [file, keys] : missing) keys.write(file);
  if (!missing.empty()) live::sync_folder(folder);
  return static_cast<int>(missing.size());
}

void take_step(KeyFile& master, KeyStep step, std::int64_t epoch) {
  switch (step) {
    case KeyStep::kStage:
      if (master.previous)
        throw InputError("the last rotation is not over: end it with `ranpool keys retire`");
      if (!master.next) master.next = node::random_key();
      return;
    case KeyStep::kSwitch:
      if (master.previous) return;
      if (!master.next) throw InputError("there is no new key: make one with `ranpool keys stage`");
      master.previous = std::exchange(master.key, *master.next);
      master.next.reset();
      return;
    case KeyStep::kRetire:
      if (master.next) throw InputError("the old key is still in use: run `ranpool keys switch` first");
      if (master.previous) master.note_earlier(name_of_key(*master.previous, epoch));
      master.previous.reset();
      return;
  }
}

std::vector<std::string> change_keys(const fs::path& folder, const std::function<void(KeyFile&)>& change) {
  const FolderLock locked(folder);
  const KeyFile before = KeyFile::read(folder / kMasterKeyFile);
  const std::map<int, KeyFile> sites = read_sites(folder, before);
  KeyFile master = before;
  change(master);
  std::vector<std::string> written;
  // The master lasts first, since the others can be made from it again.
  if (master != before) {
    ++master.version;
    master.write(folder / written.emplace_back(kMasterKeyFile));
  }
  live::sync_folder(folder);
  for (const auto& [site, found] : sites) {
    const KeyFile keys = master.of_site(site);
    if (keys.digest() != found.digest()) keys.write(folder / written.emplace_back(NodeId::site(site).name()));
  }
  live::sync_folder(folder);
  return written;
}

void require_private(const fs::path& key_file) {
  std::error_code error;
  const fs::perms mode = fs::status(key_file, error).permissions();
  if (error) throw InputError(fmt::format("{}: {}", key_file.string(), error.message()));
  if ((mode & (fs::perms::others_read | fs::perms::others_write)) != fs::perms::none) {
    throw InputError(key_file.string() + ": every user can read or change this key: chmod 600 it");
  }
}

}  // namespace ranpool::ops
