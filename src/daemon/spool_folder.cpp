#include "daemon/spool_folder.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/error.h"
#include "daemon/preflight.h"
#include "daemon/spool_places.h"
#include "history/file.h"
#include "spool/format.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSpoolFolder = "spool";
constexpr double kMegabyte = 1 << 20;

spool::Reading read_header(const fs::path& file, const spool::Format& format) {
  std::array<std::uint8_t, spool::Format::kHeaderBytes> header{};
  const std::size_t size = history::File(file, history::File::Mode::kRead).read(0, header);
  return format.read(Bytes(header).first(size), {});
}

bool on_one_disk(const fs::path& one, const fs::path& other) {
  struct stat first {};
  struct stat second {};
  return stat(one.c_str(), &first) != 0 || stat(other.c_str(), &second) != 0 || first.st_dev == second.st_dev;
}

}  // namespace

fs::path spool_folder(const NodeOptions& options) {
  return (options.spool.empty() ? options.folder / kSpoolFolder : options.spool) / options.node.name();
}

bool has_spool(const NodeOptions& options, const config::Deployment& deployment) {
  return options.node.kind() == NodeKind::kServer && deployment.settings.spool.bytes > 0;
}

fs::path require_writable_spool(const NodeOptions& options) {
  const fs::path folder = spool_folder(options);
  fs::path existing = fs::absolute(folder);
  while (!fs::exists(existing)) existing = existing.parent_path();
  if (!fs::is_directory(existing) || access(existing.c_str(), W_OK) != 0) {
    throw InputError(fmt::format("cannot keep the spool in {}: {} is not a folder that this user can write",
                                 folder.string(), existing.string()));
  }
  return existing;
}

std::string describe_spool(const NodeOptions& options, const config::Deployment& deployment,
                           std::int64_t epoch) {
  if (options.node.kind() != NodeKind::kServer) return "none";
  const fs::path folder = spool_folder(options);
  if (const std::string trouble = describe_spool_places(options, deployment); !trouble.empty())
    throw InputError("the server would give no proof: " + trouble);
  if (!has_spool(options, deployment) && live::FileDisk::files_in(folder).empty()) return "none";
  const fs::path existing = require_writable_spool(options);
  const spool::Format format(spool::owner_of(deployment.settings, options.node, epoch));
  std::size_t own_bytes = 0;
  int foreign = 0;
  for (const auto& [number, size] : live::FileDisk::files_in(folder)) {
    if (read_header(live::FileDisk::path_of(folder, number), format) >= spool::Reading::kForeign) {
      ++foreign;
    } else {
      own_bytes += size;
    }
  }
  const std::size_t limit = deployment.settings.spool.bytes;
  std::string text =
      fmt::format("{}, with {:.1f} of {:g} MB to restore", folder.string(),
                  static_cast<double>(own_bytes) / kMegabyte, static_cast<double>(limit) / kMegabyte);
  if (foreign > 0) {
    text += fmt::format("; {} files of another epoch, server, version or number of users are left alone",
                        foreign);
  }
  if (fs::space(existing).available + own_bytes < limit) text += "; the disk has less room than that";
  if (struct statfs system{}; statfs(existing.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC) {
    text += "; it is in memory, and will not outlast a power cut";
  }
  return text;
}

SpoolRoom::SpoolRoom(const NodeOptions& options, const config::Deployment& deployment,
                     const live::AddressBook& book)
    : limit_(deployment.settings.spool.bytes) {
  if (!options.spool.empty() && !on_one_disk(options.spool, options.folder)) return;
  const live::Address own = listening_addresses(book, options.node).front();
  NodeOptions server = options;
  for (const auto& [node, address] : book.nodes) {
    server.node = node;
    if (has_spool(server, deployment) && address.host == own.host) folders_.push_back(spool_folder(server));
  }
}

std::uint64_t SpoolRoom::unused() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_look_) return unused_;
  next_look_ = now + std::chrono::milliseconds(100);
  unused_ = 0;
  for (const fs::path& folder : folders_) {
    std::uint64_t used = 0;
    std::error_code gone;
    for (const fs::directory_entry& file : fs::directory_iterator(folder, gone)) {
      if (const std::uint64_t size = file.file_size(gone); !gone) used += size;
    }
    unused_ += limit_ - std::min(used, limit_);
  }
  return unused_;
}

bool is_of_another_pool(const fs::path& spool_file, std::int64_t epoch) {
  return read_header(spool_file, spool::Format({.epoch = epoch, .server = {}})) == spool::Reading::kOtherPool;
}

std::optional<fs::path> find_spool_of_a_pool(const fs::path& run_dir) {
  if (!fs::is_directory(run_dir / kSpoolFolder)) return std::nullopt;
  for (const fs::path& folder : fs::directory_iterator(run_dir / kSpoolFolder)) {
    if (live::FileDisk::is_in_use(folder)) return folder;
    for (const auto& [number, size] : live::FileDisk::files_in(folder)) {
      if (is_of_another_pool(live::FileDisk::path_of(folder, number), 0)) return folder;
    }
  }
  return std::nullopt;
}

void remove_spools(const fs::path& run_dir, const protocol::Settings& settings) {
  std::error_code unless_empty;
  for (int index = 0; index < settings.servers; ++index) {
    const fs::path folder = run_dir / kSpoolFolder / NodeId::server(index).name();
    for (const auto& [number, size] : live::FileDisk::files_in(folder)) {
      const fs::path file = live::FileDisk::path_of(folder, number);
      if (!is_of_another_pool(file, 0)) fs::remove(file);
    }
    fs::remove(folder, unless_empty);
  }
  fs::remove(run_dir / kSpoolFolder, unless_empty);
}

}  // namespace ranpool::daemon
