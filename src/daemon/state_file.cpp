#include "daemon/state_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/shortage.h"
#include "daemon/folder.h"
#include "daemon/preflight.h"
#include "history/digest.h"
#include "live/ownership.h"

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

// With a guess, a state of this boot would be deleted, or one of another believed.
std::uint64_t read_boot() {
  constexpr const char* kFile = "/proc/sys/kernel/random/boot_id";
  std::string id;
  errno = ENODATA;  // if it is empty
  if (std::ifstream file(kFile); !(file >> id))
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot read {}", kFile));
  return history::digest({reinterpret_cast<const std::uint8_t*>(id.data()), id.size()});
}

struct Found {
  bool usable = false;
  std::string_view stale = {};  ///< what it is left from, if it is there and of no use
  bool released = false;        ///< of use once it has been upgraded
};

/// Whether any of these sites has had an ACK, or upper nodes a block. No other has a copy or a cursor.
bool has_served(const PartTable& table, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    const std::vector<std::uint8_t> names = table.read(node, Part::kCounterNames);
    const std::vector<std::uint8_t> values = table.read(node, Part::kCounters);
    std::istringstream words(std::string(names.begin(), names.end()));
    std::size_t at = 0;
    std::int64_t value = 0;
    for (std::string name; words >> name && at + sizeof value <= values.size(); at += sizeof value) {
      std::memcpy(&value, &values[at], sizeof value);
      if (value != 0 && (name == "acked" || name == "delivered")) return true;
    }
  }
  return false;
}

bool may_be_replaced(const live::Descriptor& file) {
  const PartTable table(file);
  return !has_served(table, table.nodes_with(Part::kCounters)) && !is_open_elsewhere(file);
}

/// The surviving memory that is there was laid out for another configuration.
bool has_other_size(const PartTable& table, const Role& role, const Need& need) {
  const auto found = table.find(need.node, need.part);
  return need.part == Part::kSurviving && found && found->size != need.size &&
         found->size != role.released_surviving_bytes(need.node) &&
         !role.describes_itself(need.node, table.read(need.node, need.part));
}

/// Whether its node cannot go on from what is there.
bool is_misfit(const PartTable& table, const Role& role, const Need& need) {
  // An upper node's follows the pool's size, up or down, and what counts of it is with its application.
  return has_other_size(table, role, need) && need.node.kind() != NodeKind::kUpper;
}

Found look_at(const fs::path& path, live::WallNanos epoch, const Role& role, std::span<const Need> needs) {
  const live::Descriptor file = open_if_there(path);
  if (file.number() < 0 || fs::file_size(path) == 0) return {};
  const Stamp theirs = Stamp::of(file);
  const Stamp ours = stamp_for(epoch);
  if (theirs.epoch == 0 && theirs.format == 0) return {.stale = "a time that it has no stamp to tell"};
  // The first release stamped nothing but the epoch.
  if (theirs.format != kReleasedFormats[0] && theirs.boot != ours.boot)
    return {.stale = "before the host's last boot"};
  if (theirs.epoch != ours.epoch) {
    if (theirs.format == ours.format && may_be_replaced(file))
      return {.stale = "a pool with another epoch_ns"};
    // It may hold the last copy of a block, and this start may be the mistake.
    throw InputError(fmt::format(
        "{} is of a pool with epoch_ns {}, and {} has {}. Put that right, or if that pool is gone for good, "
        "remove the file",
        path.string(), theirs.epoch, kAddressBookFile, ours.epoch));
  }
  if (std::ranges::count(kReleasedFormats, theirs.format) > 0) return {.released = true};
  if (theirs.format != ours.format)
    throw InputError(path.string() +
                     " is of a later release: run that, or remove the file, which is as a reboot");
  const PartTable table(file);
  if (std::ranges::any_of(needs, [&](const Need& need) { return is_misfit(table, role, need); }) &&
      may_be_replaced(file))
    return {.stale = "a start with other sizes"};
  return {.usable = true};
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
  const auto misfit = std::ranges::find_if(needs, [&](const Need& need) {
    return is_misfit(table, role, need) && has_served(table, {need.node});
  });
  if (misfit != needs.end()) {
    throw InputError(fmt::format(
        "{} is of this pool, but {} then had other sizes, or was another program. Put the scenario back, or "
        "stop the nodes that use the file and remove it, which is as a reboot",
        path.string(), misfit->node.name()));
  }
}

int change_room(const live::Descriptor& file, int mode, PartTable::Extent extent) {
  if (extent.size == 0) return 0;
  const int result =
      fallocate(file.number(), mode, static_cast<off_t>(extent.offset), static_cast<off_t>(extent.size));
  return result != 0 && errno == EOPNOTSUPP && mode == 0 ? 0 : result;
}

// XFS wants free room for a range even if the file has all of it. This asks what a write would meet.
bool can_be_written(const live::Descriptor& file, PartTable::Extent extent) {
  const live::Mapping whole(extent.offset + extent.size, file);
  const MutableBytes pages = whole.bytes().subspan(extent.offset - extent.offset % getpagesize());
  return madvise(pages.data(), pages.size(), MADV_POPULATE_WRITE) == 0;
}

void take_room(const live::Descriptor& file, const Role& role, std::span<const Need> needs,
               const fs::path& path) {
  PartTable table(file);
  refuse_other_sizes(table, role, needs, path);
  for (const Need& need : needs) {
    if (has_other_size(table, role, need)) table.add(need.node, need.part, need.size);
    const bool is_new = !table.find(need.node, need.part);
    const PartTable::Extent extent = provide(table, need);
    if (change_room(file, 0, extent) == 0) continue;
    const int error = errno;
    if (is_new || !can_be_written(file, extent))
      throw std::system_error(error, std::generic_category(), "cannot make room in " + path.string());
  }
}

/// What the nodes leave behind in the file would be old by their next life, and its room is of use to others.
void move_to_memory(const live::Descriptor& file, const live::Descriptor& memory,
                    const std::vector<NodeId>& nodes) {
  const PartTable from(file);
  PartTable to(memory);
  std::vector<PartTable::Extent> left;
  for (const NodeId node : nodes) {
    for (const Part part :
         {Part::kSurviving, Part::kRing, Part::kCounters, Part::kCounterNames, Part::kCarrierCounters}) {
      const auto extent = from.find(node, part);
      if (!extent) continue;
      to.add(node, part, extent->size, from.read(node, part));
      if (part != Part::kCounterNames) left.push_back(*extent);
    }
  }
  for (const PartTable::Extent& extent : left) {
    live::checked(change_room(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, extent),
                  "cannot give back the state's room");
  }
}

bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace

fs::path state_path(const NodeOptions& options) { return folder_of(options) / kStateFile; }

live::Descriptor open_if_there(const fs::path& path) {
  live::Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (file.number() >= 0 || errno == ENOENT) return file;
  throw_if_shortage(path.native());
  throw InputError(fmt::format("cannot open {}: {}", path.string(), std::generic_category().message(errno)));
}

bool is_open_elsewhere(const live::Descriptor& file) {
  // An open in this instant would otherwise end the process, with SIGIO.
  fcntl(file.number(), F_SETSIG, SIGURG);
  if (fcntl(file.number(), F_SETLEASE, F_WRLCK) != 0) return errno == EAGAIN;
  fcntl(file.number(), F_SETLEASE, F_UNLCK);
  return false;
}

live::Descriptor lock_state(const NodeOptions& options) {
  live::Descriptor lock = open_or_throw(nearest_folder(folder_of(options)), O_RDONLY | O_DIRECTORY);
  flock(lock.number(), LOCK_EX);
  return lock;
}

Stamp stamp_for(live::WallNanos epoch) {
  static const std::uint64_t boot = read_boot();
  return {.epoch = epoch, .format = Stamp::kFormat, .boot = boot};
}

StateFile open_state(const Role& role, const live::AddressBook& book) {
  const NodeOptions& options = role.options;
  const std::vector<Need> needs = needs_of(role, book);
  const fs::path path = state_path(options);
  std::error_code not_made;
  if (fs::create_directory(folder_of(options), not_made)) live::hand_over(folder_of(options));
  const live::Descriptor lock = lock_state(options);

  StateFile state;
  const Found found = look_at(path, book.epoch, role, needs);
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
    if (!found.usable) {
      live::hand_over(path);
      stamp_for(book.epoch).write_to(state.file);
    }
    take_room(state.file, role, needs, path);
  } catch (const std::system_error& error) {
    if (!is_lack_of_room(error)) throw;
    live::Descriptor memory(live::checked(memfd_create("ranpool-state", MFD_CLOEXEC), "memfd_create"));
    if (state.file.number() >= 0) move_to_memory(state.file, memory, hosted_nodes(book, options.node));
    state = {std::move(memory), false, false,
             fmt::format("{}. Running without it, so a crash will be as a reboot", error.what())};
    take_room(state.file, role, needs, path);
  }
  return state;
}

bool lacks_last_life(const NodeMemory& memory, const NodeOptions& options, const std::vector<NodeId>& nodes) {
  return std::ranges::any_of(nodes, [&](NodeId node) {
    const history::Ring ring = memory.ring(node);
    const history::Archive archive(options.folder, node, {});
    return ring.life() == 0 || (archive.found() && ring.is_behind(*archive.found()));
  });
}

std::string describe_state(const Role& role, const live::AddressBook& book) {
  const fs::path folder = nearest_folder(folder_of(role.options));
  const fs::path path = state_path(role.options);
  const std::vector<Need> needs = needs_of(role, book);
  const Found found = look_at(path, book.epoch, role, needs);
  if (access(folder.c_str(), W_OK) != 0 && !found.usable) {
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
