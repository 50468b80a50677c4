#include "ops/key_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "live/durable_file.h"
#include "live/system.h"

namespace ranpool::ops {
namespace {

namespace fs = std::filesystem;

node::Key read_key(const fs::path& file) {
  std::string word;
  if (!(std::ifstream(file) >> word)) throw InputError(file.string() + ": cannot read a key from it");
  const std::optional<node::Key> key = node::key_from_hex(word);
  if (!key) throw InputError(file.string() + ": a key is 32 hexadecimal digits");
  return *key;
}

void write_key(const fs::path& file, const node::Key& key) {
  const std::string what = "cannot write " + file.string();
  const live::Descriptor out(
      live::checked(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), what));
  const std::string line = node::to_hex(key) + '\n';
  live::checked(write(out.number(), line.data(), line.size()) == std::ssize(line) ? 0 : -1, what);
  live::checked(fdatasync(out.number()), what);
}

}  // namespace

fs::path key_file(const fs::path& folder, NodeId node) {
  return folder / (node.kind() == NodeKind::kSite ? node.name() : kMasterKeyFile);
}

int generate_keys(const fs::path& folder, int sites) {
  std::error_code error;
  if (fs::create_directories(folder, error)) fs::permissions(folder, fs::perms::owner_all);
  if (error) throw InputError(fmt::format("{}: {}", folder.string(), error.message()));

  const fs::path master_file = folder / kMasterKeyFile;
  const bool had_master = fs::exists(master_file);
  const node::Key master = had_master ? read_key(master_file) : node::random_key();
  std::vector<std::pair<fs::path, node::Key>> missing;
  if (!had_master) missing.emplace_back(master_file, master);
  for (int site = 0; site < sites; ++site) {
    const fs::path file = key_file(folder, NodeId::site(site));
    const node::Key key = node::derive_site_key(master, site);
    if (!fs::exists(file)) {
      missing.emplace_back(file, key);
    } else if (read_key(file) != key) {
      throw InputError(file.string() + " was made from a master key that is not in this folder");
    }
  }
  for (const auto& [file, key] : missing) write_key(file, key);
  if (!missing.empty()) live::sync_folder(folder);
  return static_cast<int>(missing.size());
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
