#include "daemon/spool_places.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "daemon/folder.h"
#include "history/file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;

struct Place {
  fs::path folder;  ///< relative, if it is inside the node's folder
  fs::path mount;   ///< empty if it is there whenever the node's folder is
  /// What of its disk is mounted there. If a bind mount was made before its source's disk was mounted, only
  /// this shows it.
  fs::path root = {};
  bool operator==(const Place&) const = default;
  bool has_mount_of(const Place& other) const { return mount == other.mount && root == other.root; }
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

Place place_of(const fs::path& folder, const fs::path& node_folder) {
  const fs::path home = resolved(node_folder);
  Place place{resolved(home / folder), {}};
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string skipped, root, point; mounts >> skipped >> skipped >> skipped >> root >> point;
       std::getline(mounts, skipped)) {
    point = unescaped(point);
    if (is_within(place.folder, point) && !is_within(home, point) && is_within(point, place.mount))
      std::tie(place.mount, place.root) = std::pair(point, unescaped(root));
  }
  for (fs::path* path : {&place.folder, &place.mount}) {
    if (is_within(*path, home)) *path = path->lexically_relative(home);
  }
  return place;
}

class Places {
 public:
  Places(const NodeOptions& options, const config::Deployment& deployment)
      : options_(options),
        deployment_(deployment),
        file_(options.folder / (options.node.name() + kSpoolPlacesExtension)),
        here_(place_of(fs::absolute(spool_folder(options)), options.folder)),
        awaited_(here_) {
    std::ifstream file(file_);
    if (!file && errno != ENOENT) troubles_.push_back("cannot read " + file_.string());
    is_readable_ = troubles_.empty();
    for (Place place; file >> place.folder >> place.mount; noted_.push_back(place)) {
      // 0.4.0 noted no root.
      if (file.peek() == ' ' && file >> place.root) continue;
      const Place now = place_of(place.folder, options.folder);
      place.root = now.mount == place.mount ? now.root : fs::path();
      lacks_roots_ |= !place.root.empty();
    }
    // Releases up to 0.3.0 noted nothing.
    std::vector<Place> all = noted_;
    if (all.empty()) all = {place_of(spool_folder({.folder = {}, .node = options.node}), options.folder)};
    for (const Place& place : all) look_at(place);
    if (awaited_ == here_ && std::ranges::count(wanted_, here_) == 0) wanted_.push_back(here_);
    // Nothing can be written behind such a link, and its mount is not known yet.
    if (!dangling_link(spool_folder(options)).empty() && std::ranges::count(noted_, here_) == 0)
      std::erase(wanted_, here_);
  }

  /// The only place that may be written.
  const Place& awaited() const { return awaited_; }
  std::string trouble() const {
    if (troubles_.empty()) return {};
    return fmt::format("{}. If what was there is gone for good, remove {} and any such files",
                       fmt::join(troubles_, "; "), file_.string());
  }
  void save() const {
    if (!is_readable_ || (wanted_ == noted_ && !lacks_roots_)) return;
    std::ostringstream text;
    for (const Place& place : wanted_) {
      text << place.folder << ' ' << place.mount;
      if (!place.root.empty()) text << ' ' << place.root;
      text << '\n';
    }
    replace_file(file_, text.str());
    history::File(options_.folder, history::File::Mode::kRead).sync();
  }

 private:
  void look_at(const Place& place) {
    if (place == here_) return wanted_.push_back(place);
    const fs::path folder = options_.folder / place.folder;
    const Place now = place_of(place.folder, options_.folder);
    if (now.has_mount_of(place) || noted_.empty()) {
      if (!has_files(folder)) return;
      troubles_.push_back(
          fmt::format("an earlier life left files in {}, which are not read", folder.string()));
    } else if (now.mount == place.mount) {
      troubles_.push_back(fmt::format("{} is in a mount of {}, and was in one of {}", folder.string(),
                                      now.root.string(), place.root.string()));
      if (now == here_) awaited_ = place;
    } else if (place.mount.empty() || is_within(now.mount, place.mount)) {
      troubles_.push_back(
          fmt::format("a disk is mounted over what an earlier life left in {}", folder.string()));
    } else {
      troubles_.push_back(fmt::format("the disk of {} is not mounted", folder.string()));
      // What was written now would be hidden once it is.
      if (now == here_) awaited_ = place;
    }
    wanted_.push_back(place);
  }

  bool has_files(const fs::path& folder) const {
    std::error_code absent;
    if (fs::equivalent(folder, spool_folder(options_), absent)) return false;
    try {
      return std::ranges::any_of(live::FileDisk::files_in(folder), [&](const auto& file) {
        const fs::path there = live::FileDisk::path_of(folder, file.first);
        return !is_of_another_pool(there, deployment_.settings.epoch);
      });
    } catch (const std::system_error&) {
      return true;
    }
  }

  const NodeOptions& options_;
  const config::Deployment& deployment_;
  fs::path file_;
  Place here_;
  Place awaited_;
  bool is_readable_ = true;
  bool lacks_roots_ = false;
  std::vector<Place> noted_;
  std::vector<Place> wanted_;
  std::vector<std::string> troubles_;
};

}  // namespace

std::string claim_spool_place(const NodeOptions& options, const config::Deployment& deployment,
                              live::FileDisk::Options& disk) {
  const Places places(options, deployment);
  std::string trouble = places.trouble();
  disk.may_have_more = !trouble.empty();
  if (disk.may_have_more && options.node.kind() == NodeKind::kUpper)
    throw InputError("the application's cursors may be elsewhere: " + trouble);
  disk.is_mounted = [awaited = places.awaited(), folder = options.folder] {
    const Place now = place_of(awaited.folder, folder);
    return now.mount == awaited.mount && (awaited.root.empty() || now.root == awaited.root);
  };
  try {
    places.save();
  } catch (const std::system_error& error) {
    if (trouble.empty()) trouble = error.what();
  }
  return trouble;
}

std::string describe_spool_places(const NodeOptions& options, const config::Deployment& deployment) {
  return Places(options, deployment).trouble();
}

}  // namespace ranpool::daemon
