#include "daemon/spool_places.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <fstream>
#include <random>
#include <sstream>

#include "base/error.h"
#include "base/shortage.h"
#include "daemon/folder.h"
#include "daemon/saver.h"
#include "daemon/state_file.h"
#include "live/durable_file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLabelFile = "label";
constexpr const char* kMountsFile = "/proc/self/mountinfo";
constexpr std::chrono::seconds kLook(1);

struct SpoolPlace {
  fs::path folder;  ///< relative, if it is inside the node's folder
  fs::path mount;   ///< empty if it is there whenever the node's folder is
  /// What of its disk is mounted there. If a bind mount was made before its source's disk was mounted, only
  /// this shows it.
  fs::path root = {};
  /// Of the folder, if it has a mount. Only this tells two disks at one mount point apart.
  std::string label = {};
  bool operator==(const SpoolPlace&) const = default;
  bool is_at(const SpoolPlace& other) const { return folder == other.folder && has_mount_of(other); }
  bool has_mount_of(const SpoolPlace& other) const { return mount == other.mount && root == other.root; }
};

bool is_within(const fs::path& inner, const fs::path& outer) {
  return std::ranges::mismatch(outer, inner).in1 == outer.end();
}

/// The first link on the way whose target is not there; empty if there is none.
fs::path dangling_link(const fs::path& path) {
  std::error_code failed;
  fs::path start;
  for (const fs::path& name : fs::absolute(path)) {
    start /= name;
    if (fs::is_symlink(start, failed) && fs::status(start, failed).type() == fs::file_type::not_found)
      return start;
  }
  return {};
}

// A link names the same place while its disk is away.
fs::path resolved(const fs::path& path) {
  constexpr int kMostLinks = 40;
  std::error_code failed;
  fs::path followed = fs::absolute(path);
  for (int links = 0; links < kMostLinks; ++links) {
    const fs::path link = dangling_link(followed);
    if (link.empty()) break;
    followed = link.parent_path() / fs::read_symlink(link, failed) / followed.lexically_relative(link);
  }
  fs::path whole = fs::weakly_canonical(followed, failed);
  if (failed) return followed;
  return whole.has_filename() ? whole : whole.parent_path();
}

// The kernel writes white space and backslashes as three octal digits.
std::string unescaped(std::string word) {
  for (std::size_t at = word.find('\\'); at != std::string::npos; at = word.find('\\', at + 1))
    word.replace(at, 4, 1, static_cast<char>(std::strtol(word.substr(at + 1, 3).c_str(), nullptr, 8)));
  return word;
}

SpoolPlace place_of(const fs::path& folder, const fs::path& node_folder) {
  const fs::path home = resolved(node_folder);
  SpoolPlace place{resolved(home / folder), {}};
  std::ifstream mounts(kMountsFile);
  for (std::string skipped, root, point; mounts >> skipped >> skipped >> skipped >> root >> point;
       std::getline(mounts, skipped)) {
    point = unescaped(point);
    if (is_within(place.folder, point) && !is_within(home, point) && is_within(point, place.mount))
      std::tie(place.mount, place.root) = std::pair(point, unescaped(root));
  }
  if (!mounts.eof())
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot read {}", kMountsFile));
  for (fs::path* path : {&place.folder, &place.mount}) {
    if (is_within(*path, home)) *path = path->lexically_relative(home);
  }
  return place;
}

// A label in memory is expected to go with the boot, so it names that.
std::string boot_suffix() { return fmt::format("@{:016x}", stamp_for(0).boot); }

std::string read_label(const fs::path& folder) {
  std::string label;
  const fs::path path = folder / kLabelFile;
  std::ifstream file(path);
  if (!file) throw_if_shortage(path.native());
  file >> label;
  return label;
}

void make_label(const fs::path& folder) {
  live::FileDisk::make_folder(folder);
  std::random_device random;
  std::string label = fmt::format("{:08x}{:08x}", random(), random());
  if (struct statfs system{}; statfs(folder.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC)
    label += boot_suffix();
  live::replace_file(folder / kLabelFile, label + '\n');
}

class Places {
 public:
  Places(const NodeOptions& options, std::int64_t epoch)
      : home_(options.folder),
        spool_(fs::absolute(spool_folder(options))),
        epoch_(epoch),
        file_(home_ / (options.node.name() + kSpoolPlacesExtension)),
        here_(place_of(spool_, home_)) {
    if (!here_.mount.empty()) here_.label = read_label(spool_);
    awaited_ = here_;
    read_noted();
    if (!is_readable_) troubles_.push_back("cannot read " + file_.string());
    // Releases up to 0.3.0 noted nothing.
    std::vector<SpoolPlace> all = noted_;
    if (all.empty()) all = {place_of(spool_folder({.folder = {}, .node = options.node}), options.folder)};
    for (const SpoolPlace& place : all) look_at(place);
    // Nothing can be written behind such a link, and its mount is not known yet.
    notes_here_ |= awaited_ == here_ && dangling_link(spool_).empty();
  }

  /// Says whether the only place that may be written is there.
  std::function<bool()> test_of_mount() const {
    return [awaited = awaited_, home = home_] {
      const SpoolPlace now = place_of(awaited.folder, home);
      return now.mount == awaited.mount && (awaited.root.empty() || now.root == awaited.root);
    };
  }
  std::string trouble() const {
    if (troubles_.empty()) return {};
    return fmt::format("{}. If what was there is gone for good, remove {} and any such files",
                       fmt::join(troubles_, "; "), file_.string());
  }
  /// Where its last life had the spool, if no life had it here.
  std::optional<fs::path> usual_instead() const {
    const auto is_here = [&](const SpoolPlace& place) { return place.is_at(here_); };
    if (noted_.empty() || std::ranges::any_of(noted_, is_here)) return std::nullopt;
    return home_ / noted_.back().folder;
  }
  void on_whole(live::WallNanos since) { whole_since_ = since; }
  /// A disk that is swapped under a running node is noted beside the last one, until it has all that this
  /// had.
  void label() {
    if (!notes_here_ || here_.mount.empty() || !test_of_mount()()) return;
    if (!fs::exists(spool_ / kLabelFile)) make_label(spool_);
    if (std::string found = read_label(spool_); !found.empty() && found != here_.label) {
      if (!here_.label.empty()) swapped_out_.push_back(here_);
      swapped_ = live::monotonic_now();
      here_.label = std::move(found);
    }
    if (whole_since_ > swapped_) swapped_out_.clear();
  }
  void save() {
    if (!is_readable_) {
      read_noted();
      if (!is_readable_) return;
      // This life has looked at none of them.
      others_ = noted_;
    }
    std::vector<SpoolPlace> wanted = others_;
    const auto want = [&](const SpoolPlace& place) {
      if (std::ranges::count(wanted, place) == 0) wanted.push_back(place);
    };
    std::ranges::for_each(swapped_out_, want);
    if (notes_here_) want(here_);
    if (wanted == noted_ && !lacks_roots_) return;
    std::ostringstream text;
    for (const SpoolPlace& place : wanted) {
      text << place.folder << ' ' << place.mount;
      if (!place.root.empty()) text << ' ' << place.root;
      if (!place.label.empty()) text << ' ' << place.label;
      text << '\n';
    }
    live::replace_file(file_, text.str());
    noted_ = std::move(wanted);
    lacks_roots_ = false;
  }
  /// Returns what failed.
  std::string note(bool is_written) {
    try {
      if (is_written) label();
    } catch (const std::system_error&) {
      // Such a disk takes no block either, which is counted.
    }
    try {
      save();
      return {};
    } catch (const std::system_error& error) {
      return error.what();
    }
  }
  const fs::path& file() const { return file_; }

 private:
  void read_noted() {
    noted_.clear();
    std::ifstream file(file_);
    if (!file) throw_if_shortage(file_.native());
    is_readable_ = file || errno == ENOENT;
    for (SpoolPlace place; file >> place.folder >> place.mount; noted_.push_back(std::exchange(place, {}))) {
      // 0.4.0 noted no root and no label.
      if (file.peek() == ' ' && file >> place.root) {
        if (file.peek() == ' ') file >> place.label;
        if (place.label.find('@') != std::string::npos && !place.label.ends_with(boot_suffix()))
          place.label.clear();
        continue;
      }
      const SpoolPlace now = place_of(place.folder, home_);
      place.root = now.mount == place.mount ? now.root : fs::path();
      lacks_roots_ |= !place.root.empty();
    }
    is_readable_ &= !file.bad();
  }

  void look_at(const SpoolPlace& place) {
    if (place.is_at(here_) && (place.label.empty() || place.label == here_.label)) {
      notes_here_ = !noted_.empty();
      return;
    }
    const fs::path folder = home_ / place.folder;
    const SpoolPlace now = place_of(place.folder, home_);
    if (place.is_at(here_)) {
      // It is written all the same, since the other may have been replaced for good.
      troubles_.push_back(fmt::format("an earlier life had another disk in {}, with '{}' in its file `{}`",
                                      folder.string(), place.label, kLabelFile));
    } else if (now.has_mount_of(place) || noted_.empty()) {
      if (!has_files(folder)) return;
      troubles_.push_back(
          fmt::format("an earlier life left files in {}, which are not read", folder.string()));
    } else if (now.mount == place.mount) {
      troubles_.push_back(fmt::format("{} is in a mount of {}, and was in one of {}", folder.string(),
                                      now.root.string(), place.root.string()));
      if (now.is_at(here_)) awaited_ = place;
    } else if (place.mount.empty() || is_within(now.mount, place.mount)) {
      troubles_.push_back(
          fmt::format("a disk is mounted over what an earlier life left in {}", folder.string()));
    } else {
      troubles_.push_back(fmt::format("the disk of {} is not mounted", folder.string()));
      // What was written now would be hidden once it is.
      if (now.is_at(here_)) awaited_ = place;
    }
    others_.push_back(place);
  }

  bool has_files(const fs::path& folder) const {
    std::error_code absent;
    if (fs::equivalent(folder, spool_, absent)) return false;
    try {
      return std::ranges::any_of(live::FileDisk::files_in(folder), [&](const auto& file) {
        const fs::path there = live::FileDisk::path_of(folder, file.first);
        return !is_of_another_pool(there, epoch_);
      });
    } catch (const std::system_error& error) {
      rethrow_if_shortage(error);
      return true;
    }
  }

  fs::path home_;
  fs::path spool_;
  std::int64_t epoch_;
  fs::path file_;
  SpoolPlace here_;
  SpoolPlace awaited_;
  bool is_readable_ = true;
  bool lacks_roots_ = false;
  bool notes_here_ = false;
  std::vector<SpoolPlace> swapped_out_;
  live::WallNanos swapped_ = 0;  ///< when the present label was first seen
  std::atomic<live::WallNanos> whole_since_ = 0;
  std::vector<SpoolPlace> noted_;
  std::vector<SpoolPlace> others_;  ///< which may have files that are not read
  std::vector<std::string> troubles_;
};

}  // namespace

SpoolClaim claim_spool_place(const NodeOptions& options, const config::Deployment& deployment,
                             live::FileDisk::Options& disk) {
  const auto places = std::make_shared<Places>(options, deployment.settings.epoch);
  const std::string trouble = places->trouble();
  disk.may_have_more = !trouble.empty();
  if (disk.may_have_more && options.node.kind() == NodeKind::kUpper)
    throw InputError("the application's cursors may be elsewhere: " + trouble);
  disk.is_mounted = places->test_of_mount();
  disk.on_whole = [places](live::WallNanos since) { places->on_whole(since); };
  const std::string failure = places->note(disk.is_written);
  const auto keep_noting = [places, is_written = disk.is_written](const std::stop_token& stop) {
    while (sleep_unless_stopped(stop, kLook)) places->note(is_written);
  };
  return {trouble.empty() ? failure : trouble, start_saver(places->file(), keep_noting)};
}

std::string describe_spool_places(const NodeOptions& options, const config::Deployment& deployment) {
  return Places(options, deployment.settings.epoch).trouble();
}

void require_usual_spool_place(const NodeOptions& options, std::int64_t epoch) {
  const Places places(options, epoch);
  const std::optional<fs::path> usual = places.usual_instead();
  if (!usual) return;
  if (resolved(*usual) == resolved(spool_folder(options))) throw InputError(places.trouble());
  throw InputError(fmt::format("{} has its spool in {}, and would not read {}: give --spool {}",
                               options.node.name(), usual->string(), spool_folder(options).string(),
                               usual->parent_path().string()));
}

void note_spool_place(const NodeOptions& options, std::int64_t epoch) { Places(options, epoch).save(); }

}  // namespace ranpool::daemon
