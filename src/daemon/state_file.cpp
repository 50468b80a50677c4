#include "daemon/state_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "base/random.h"
#include "daemon/folder.h"
#include "daemon/preflight.h"
#include "history/digest.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;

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

// An inode's number is soon used again, but not with the same birth time.
std::uint64_t identity_of(const fs::path& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  return mix(mix(status.stx_ino, status.stx_btime.tv_sec), status.stx_btime.tv_nsec);
}

struct Found {
  bool usable = false;
  std::string_view stale = {};  ///< what it is left from, if it is there and of no use
  bool released = false;        ///< of use once it has been upgraded
};

Found look_at(const fs::path& path, live::WallNanos epoch) {
  const Stamp theirs = Stamp::of(live::Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  const Stamp ours = stamp_for(path, epoch);
  if (theirs.epoch == 0) return {};
  if (theirs.epoch != ours.epoch) return {.stale = "a pool with another epoch_ns"};
  // The first release stamped nothing else.
  if (theirs.format == kReleasedFormats[0]) return {.released = true};
  if (theirs.boot != ours.boot) return {.stale = "before the host's last boot"};
  if (theirs.file != ours.file) return {.stale = "a copy"};
  if (theirs.format == kReleasedFormats[1]) return {.released = true};
  return theirs.format == ours.format ? Found{.usable = true} : Found{.stale = "another version"};
}

std::vector<Need> needs_of(const Role& role, const live::AddressBook& book) {
  std::vector<Need> needs = common_needs(role.deployment.settings);
  for (const NodeId node : hosted_nodes(book, role.options.node)) {
    std::ranges::copy(own_needs(role.deployment.settings, book.time_scale, node, role.surviving_bytes(node)),
                      std::back_inserter(needs));
  }
  std::ranges::copy(role.other_needs(), std::back_inserter(needs));
  return needs;
}

// It may hold the last copy of a block, and the configuration may be the mistake.
void refuse_other_sizes(const PartTable& table, const Role& role, std::span<const Need> needs,
                        const fs::path& path) {
  for (const auto& [node, part, size] : needs) {
    const auto found = table.find(node, part);
    if (part != Part::kSurviving || !found || found->size == size ||
        found->size == role.released_surviving_bytes(node))
      continue;
    throw InputError(fmt::format(
        "{} is of this pool, but {} then had other sizes, or was another program. Put the scenario back, or "
        "stop the nodes that use the file and remove it, which is as a reboot",
        path.string(), node.name()));
  }
}

void take_room(const live::Descriptor& file, const Role& role, std::span<const Need> needs,
               const fs::path& path) {
  PartTable table(file);
  refuse_other_sizes(table, role, needs, path);
  for (const Need& need : needs) {
    const auto [offset, size] = provide(table, need);
    if (size == 0) continue;
    const int result = fallocate(file.number(), 0, static_cast<off_t>(offset), static_cast<off_t>(size));
    if (result != 0 && errno != EOPNOTSUPP) live::checked(result, "cannot make room in " + path.string());
  }
}

bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace

fs::path state_path(const NodeOptions& options) { return folder_of(options) / kStateFile; }

live::Descriptor lock_state(const NodeOptions& options) {
  live::Descriptor lock = open_or_throw(nearest_folder(folder_of(options)), O_RDONLY | O_DIRECTORY);
  flock(lock.number(), LOCK_EX);
  return lock;
}

Stamp stamp_for(const fs::path& path, live::WallNanos epoch) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return {.epoch = epoch,
          .format = Stamp::kFormat,
          .boot = history::digest({reinterpret_cast<const std::uint8_t*>(boot_id.data()), boot_id.size()}),
          .file = identity_of(path)};
}

StateFile open_state(const Role& role, const live::AddressBook& book) {
  const NodeOptions& options = role.options;
  const std::vector<Need> needs = needs_of(role, book);
  const fs::path path = state_path(options);
  std::error_code not_made;
  fs::create_directory(folder_of(options), not_made);
  const live::Descriptor lock = lock_state(options);

  StateFile state;
  const Found found = look_at(path, book.epoch);
  if (found.released) {
    throw InputError(fmt::format("{} is of an earlier release: run `ranpool upgrade {} --state {}` first",
                                 path.string(), options.folder.string(), folder_of(options).string()));
  }
  // Not emptied in place: its nodes may still have it mapped.
  if (!found.stale.empty()) {
    fs::remove(path);
    state.note = fmt::format("{} was left from {}: starting as after a reboot", path.string(), found.stale);
  }
  try {
    if (not_made) throw std::system_error(not_made, "cannot make " + folder_of(options).string());
    state.file = open_or_throw(path, O_RDWR | O_CREAT);
    if (!found.usable) stamp_for(path, book.epoch).write_to(state.file);
    take_room(state.file, role, needs, path);
  } catch (const std::system_error& error) {
    if (!is_lack_of_room(error)) throw;
    state = {live::Descriptor(live::checked(memfd_create("ranpool-state", MFD_CLOEXEC), "memfd_create")),
             false, true,
             fmt::format("{}. Running without it, so a crash will be as a reboot", error.what())};
    take_room(state.file, role, needs, path);
  }
  return state;
}

void drop_if_old(StateFile& state, const NodeMemory& memory, const Role& role,
                 const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    const history::Ring ring = memory.ring(node);
    const history::Archive archive(role.options.folder, node, {});
    const std::optional<history::Piece>& newest = archive.found();
    const bool is_old = ring.life() != 0 && newest && ring.is_behind(*newest);
    state.lost |= is_old || ring.life() == 0;
    if (!is_old) continue;
    role.after_reboot(node, memory.surviving(node));
    state.note =
        fmt::format("the state of {} is older than its history: starting as after a reboot", node.name());
  }
}

std::string describe_state(const Role& role, const live::AddressBook& book) {
  const fs::path folder = nearest_folder(folder_of(role.options));
  const fs::path path = state_path(role.options);
  const std::vector<Need> needs = needs_of(role, book);
  const Found found = look_at(path, book.epoch);
  if (access((found.usable ? path : folder).c_str(), W_OK) != 0) {
    throw InputError(
        fmt::format("this user cannot write {}: name another folder with --state", path.string()));
  }
  if (found.released) return path.string() + ", from an earlier release, to be upgraded";
  if (found.usable) {
    const live::Descriptor file = open_or_throw(path, O_RDONLY);
    const PartTable table(file);
    refuse_other_sizes(table, role, needs, path);
    if (table.find(role.options.node, Part::kSurviving)) return path.string() + ", from its last life";
  }

  double needed = 0;
  for (const Need& need : needs) needed += static_cast<double>(need.size);
  if (const auto room = static_cast<double>(fs::space(folder).available); room < needed) {
    throw InputError(fmt::format("{} needs {:.1f} MB, and its file system has {:.1f} MB left", path.string(),
                                 needed / kMegabyte, room / kMegabyte));
  }
  return fmt::format("{}, a new {:.1f} MB{}", path.string(), needed / kMegabyte,
                     found.stale.empty() ? "" : fmt::format(", in place of one left from {}", found.stale));
}

}  // namespace ranpool::daemon
