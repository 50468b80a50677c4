#include "rig/launch/state_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/random.h"
#include "rig/assembly/assembly.h"
#include "rig/launch/preflight.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using Stamp = MemoryLayout::Stamp;

constexpr double kMegabyte = 1 << 20;

fs::path folder_of(const NodeOptions& options) {
  return options.state.empty() ? options.folder : options.state;
}

fs::path nearest_folder(const fs::path& folder) {
  return fs::exists(folder) ? folder : fs::absolute(folder / "..").lexically_normal();
}

live::Descriptor open_or_throw(const fs::path& path, int flags) {
  return live::Descriptor(
      live::checked(open(path.c_str(), flags | O_CLOEXEC, 0600), "cannot open " + path.string()));
}

/// Zeros if the file or the place is not there.
template <typename T>
T read_at(const fs::path& path, std::size_t offset) {
  T value{};
  const live::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return pread(file.number(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value ? value : T{};
}

// An inode's number is soon used again, but not with the same birth time.
std::uint64_t identity_of(const fs::path& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  return mix(mix(status.stx_ino, status.stx_btime.tv_sec), status.stx_btime.tv_nsec);
}

struct Found {
  bool usable = false;
  std::string_view stale = {};  ///< what it is left from, if it is there and of no use
};

Found look_at(const fs::path& path, const Stamp& ours) {
  const auto theirs = read_at<Stamp>(path, 0);
  if (theirs.epoch == 0) return {};
  if (theirs.epoch != ours.epoch) return {.stale = "a pool with another epoch_ns"};
  if (theirs.program != ours.program) return {.stale = "another version"};
  if (theirs.boot != ours.boot) return {.stale = "before the host's last boot"};
  if (theirs.file != identity_of(path)) return {.stale = "a copy"};
  if (theirs.network == ours.network) return {.usable = true};
  // It may hold the last copy of a block, and the scenario may be the mistake.
  throw InputError(fmt::format(
      "{} is of this pool, with other sizes than scenario.yaml now has. Put the scenario back, or stop the "
      "nodes that use the file and remove it, which is as a reboot",
      path.string()));
}

bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace

StateFile open_state(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book) {
  const MemoryLayout layout(scenario);
  Stamp stamp = layout.stamp(book.epoch);
  const fs::path path = folder_of(options) / kStateFile;
  std::error_code not_made;
  fs::create_directory(folder_of(options), not_made);
  const live::Descriptor lock = open_or_throw(nearest_folder(folder_of(options)), O_RDONLY | O_DIRECTORY);
  flock(lock.number(), LOCK_EX);

  StateFile state;
  const Found found = look_at(path, stamp);
  // Not emptied in place: its nodes may still have it mapped.
  if (!found.stale.empty()) {
    fs::remove(path);
    state.note = fmt::format("{} was left from {}: starting as after a reboot", path.string(), found.stale);
  }
  try {
    if (not_made) throw std::system_error(not_made, "cannot make " + folder_of(options).string());
    state.file = open_or_throw(path, O_RDWR | O_CREAT);
    for (const auto& [offset, size] : layout.touched_by(hosted_nodes(book, options.node))) {
      const int result =
          fallocate(state.file.number(), 0, static_cast<off_t>(offset), static_cast<off_t>(size));
      if (result != 0 && errno != EOPNOTSUPP) live::checked(result, "cannot make room in " + path.string());
    }
    if (!found.usable) {
      stamp.file = identity_of(path);
      live::checked(static_cast<int>(pwrite(state.file.number(), &stamp, sizeof stamp, 0)),
                    "cannot write " + path.string());
    }
  } catch (const std::system_error& error) {
    if (!is_lack_of_room(error)) throw;
    state = {live::Descriptor(live::checked(memfd_create("ranpool-state", MFD_CLOEXEC), "memfd_create")),
             false, true,
             fmt::format("{}. Running without it, so a crash will be as a reboot", error.what())};
  }
  return state;
}

void drop_if_old(StateFile& state, const RunMemory& memory, const NodeOptions& options,
                 const Scenario& scenario, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    const history::Ring ring = memory.ring(node);
    const history::Archive archive(options.folder, node, {});
    const std::optional<history::Piece>& newest = archive.found();
    const bool is_old = ring.life() != 0 && newest && ring.is_behind(*newest);
    state.lost |= is_old || ring.life() == 0;
    if (!is_old) continue;
    after_reboot(scenario, node, memory.surviving(node));
    state.note =
        fmt::format("the state of {} is older than its history: starting as after a reboot", node.name());
  }
}

std::string describe_state(const NodeOptions& options, const Scenario& scenario,
                           const live::AddressBook& book) {
  const MemoryLayout layout(scenario);
  const fs::path folder = nearest_folder(folder_of(options));
  const fs::path path = folder_of(options) / kStateFile;
  const std::vector<NodeId> nodes = hosted_nodes(book, options.node);
  const Found found = look_at(path, layout.stamp(book.epoch));
  if (access((found.usable ? path : folder).c_str(), W_OK) != 0) {
    throw InputError(
        fmt::format("this user cannot write {}: name another folder with --state", path.string()));
  }
  const std::size_t started =
      layout.nodes.at(nodes.front()).control.offset + offsetof(RunMemory::Control, started);
  if (found.usable && read_at<Life>(path, started) != 0) return path.string() + ", from its last life";

  double needed = 0;
  for (const MemoryLayout::Extent& extent : layout.touched_by(nodes))
    needed += static_cast<double>(extent.size);
  if (const auto room = static_cast<double>(fs::space(folder).available); room < needed) {
    throw InputError(fmt::format("{} needs {:.1f} MB, and its file system has {:.1f} MB left", path.string(),
                                 needed / kMegabyte, room / kMegabyte));
  }
  return fmt::format("{}, a new {:.1f} MB{}", path.string(), needed / kMegabyte,
                     found.stale.empty() ? "" : fmt::format(", in place of one left from {}", found.stale));
}

}  // namespace ranpool::rig
