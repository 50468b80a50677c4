#include "daemon/lineage_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/random.h"
#include "daemon/folder.h"
#include "daemon/saver.h"
#include "daemon/state_file.h"
#include "history/digest.h"
#include "live/durable_file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;
using Record = node::Lineages::Record;

constexpr std::string_view kFormat = "ranpool-lineage-1";
constexpr const char* kTurn = ".turn";
constexpr live::WallNanos kLook = live::kWallSecond / 100;
constexpr int kLooksPerRetry = 100;

Record read_record(const fs::path& path, std::int64_t epoch) {
  std::ifstream file(path);
  std::string word;
  std::int64_t its_epoch = 0;
  Record record;
  if (!(file >> word >> its_epoch >> record.own >> record.is_known) || word != kFormat || its_epoch != epoch)
    return {};
  for (node::Start start; file >> word && word != "end";) {
    const std::optional<NodeId> peer = NodeId::parse(word);
    if (!peer || !(file >> start.lineage >> start.life >> start.boot)) return {};
    record.peers[*peer] = start;
  }
  return word == "end" ? record : Record{};
}

std::string text_of(const Record& record, std::int64_t epoch) {
  std::string text = fmt::format("{} {} {} {:d}\n", kFormat, epoch, record.own, record.is_known);
  for (const auto& [peer, start] : record.peers)
    text += fmt::format("{} {} {} {}\n", peer.name(), start.lineage, start.life, start.boot);
  return text + "end\n";
}

bool is_writable(const fs::path& folder) { return eaccess(folder.c_str(), W_OK) == 0; }

std::uint64_t digest_of_word_in(const char* path) {
  std::string word;
  std::ifstream(path) >> word;
  return history::digest({reinterpret_cast<const std::uint8_t*>(word.data()), word.size()});
}

std::string home_of(const fs::path& folder) {
  const std::uint64_t home = mix(digest_of_word_in("/etc/machine-id"), stamp_for(folder, 0).file);
  return fmt::format("-{:08x}-", static_cast<std::uint32_t>(home));
}

Life read_link(const fs::path& path, std::int64_t epoch) {
  std::error_code absent;
  std::string words = fs::read_symlink(path, absent);
  if (words.empty()) std::getline(std::ifstream(path), words);
  std::istringstream text(words);
  std::int64_t its_epoch = 0;
  Life own = 0;
  return text >> its_epoch >> own && its_epoch == epoch ? own : 0;
}

void write_link(const fs::path& link, std::int64_t epoch, Life number) {
  const fs::path draft = link.string() + ".draft";
  fs::remove(draft);
  const std::string text = fmt::format("{} {}", epoch, number);
  std::error_code no_link;
  fs::create_symlink(text, draft, no_link);
  // Not every file system has links.
  no_link ? live::replace_file(link, text) : fs::rename(draft, link);
  live::sync_folder(link.parent_path());
}

[[noreturn]] void refuse_new_name(NodeId node, std::string_view cause) {
  throw InputError(fmt::format("{} last ran here under another host name, and cannot note this one: {}",
                               node.name(), cause));
}

}  // namespace

LineageFiles::LineageFiles(const fs::path& pool_folder, const protocol::Settings& settings,
                           const std::vector<NodeId>& nodes)
    : folder_(pool_folder / "lineage"),
      epoch_(settings.epoch),
      host_name_(static_cast<std::uint32_t>(digest_of_word_in("/proc/sys/kernel/hostname"))) {
  find_files(nodes);
  for (const NodeId node : nodes) {
    // A site's word binds nobody, so it need not remember.
    const auto peers = node.kind() == NodeKind::kSite
                           ? std::array{0, 0, 0}
                           : std::array{settings.servers, settings.sites, settings.uppers};
    Record record = read_record(path_of(node), epoch_);
    record.own = std::max(record.own, read_link(link_of(node), epoch_));
    files_.emplace_back(node, peers, record);
    if (node.kind() == NodeKind::kUpper) new_turns(node);
  }
}

node::Lineages& LineageFiles::of(NodeId node) {
  return std::ranges::find(files_, node, &File::node)->lineages;
}

// A host may be renamed, as a container is each time it is made. But two names beside one id show that hosts
// were cloned, or have none.
void LineageFiles::find_files(const std::vector<NodeId>& nodes) {
  const std::string own = home_of(folder_);
  // To save over another name's file that has no lineage would hide that the name has changed.
  const auto has_lineage = [&](const fs::path& path) { return read_record(path, epoch_).own != 0; };
  std::set<std::string> endings;
  std::error_code absent;
  for (fs::directory_iterator file(folder_, absent), end; file != end; file.increment(absent)) {
    const std::string name = file->path().filename();
    const std::size_t at = name.find(own);
    if (at != std::string::npos && name.ends_with(".txt") && has_lineage(file->path()))
      endings.insert(name.substr(at));
  }
  if (endings.size() != 1) return;
  for (const NodeId node : nodes) {
    const fs::path path = folder_ / (node.name() + *endings.begin());
    if (has_lineage(path)) found_[node] = path;
  }
}

fs::path LineageFiles::path_of(NodeId node) const {
  return found_.contains(node) ? found_.at(node) : own_path_of(node);
}

fs::path LineageFiles::own_path_of(NodeId node) const {
  return folder_ / fmt::format("{}{}{:08x}.txt", node.name(), home_of(folder_), host_name_);
}

// A name that comes back may be a replaced clone's, whose application would get the blocks.
std::vector<LineageFiles::Turn> LineageFiles::new_turns(NodeId node) const {
  const fs::path own = own_path_of(node).replace_extension(kTurn);
  const std::string prefix = node.name() + home_of(folder_);
  Life last = 0;
  std::error_code absent;
  for (fs::directory_iterator other(folder_, absent), end; other != end; other.increment(absent)) {
    if (other->path().filename().string().starts_with(prefix) && other->path().extension() == kTurn)
      last = std::max(last, read_link(other->path(), epoch_));
  }
  const Life turn = read_link(own, epoch_);
  if (turn != 0 && turn < last) {
    throw ReplacedError(fmt::format(
        "{} has since run from this folder under another host name, with this machine id. If that was this "
        "host, or the other is gone, remove {}, and start this one again",
        node.name(), own.string()));
  }
  const fs::path first = path_of(node).replace_extension(kTurn);
  if (turn != 0 || (last == 0 && first == own)) return {};
  if (!is_writable(folder_)) refuse_new_name(node, "cannot write in " + folder_.string());
  if (last == 0) return {{first, 1}, {own, 2}};
  return {{own, last + 1}};
}

void LineageFiles::take_turns() const {
  for (const File& file : files_) {
    if (file.node.kind() != NodeKind::kUpper) continue;
    try {
      for (const auto& [link, number] : new_turns(file.node)) write_link(link, epoch_, number);
    } catch (const std::system_error& error) {
      refuse_new_name(file.node, error.what());
    }
  }
}

void LineageFiles::require_savable() const {
  if (is_writable(folder_) || is_writable(folder_.parent_path())) return;
  for (const File& file : files_) {
    if (file.node.kind() != NodeKind::kUpper || file.lineages.is_inherited()) continue;
    throw InputError(fmt::format("{} would take no block, since it cannot note in {} that it has run here",
                                 file.node.name(), folder_.string()));
  }
}

std::string LineageFiles::names() const {
  std::string words;
  std::error_code absent;
  for (const File& file : files_) {
    for (const fs::path& path : {path_of(file.node), link_of(file.node)}) {
      if (fs::exists(fs::symlink_status(path, absent))) words += (words.empty() ? "" : " ") + path.string();
    }
  }
  return words;
}

fs::path LineageFiles::link_of(NodeId node) const {
  const fs::path pool = folder_.parent_path();
  return pool / fmt::format("{}{}{:08x}.lineage", node.name(), home_of(pool), host_name_);
}

void LineageFiles::save_link(File& file) const {
  const Life own = file.lineages.own();
  if (file.lineages.is_inherited() || own == file.linked) return;
  try {
    write_link(link_of(file.node), epoch_, own);
    file.lineages.note_on_disk(file.linked = own);
  } catch (const std::system_error&) {
    // The file's failure has been told.
  }
}

void LineageFiles::save(File& file) const {
  const std::uint64_t changes = file.lineages.changes();
  if (changes == file.saved) return;
  if (fs::create_directory(folder_)) live::sync_folder(folder_.parent_path());
  const Record record = file.lineages.record();
  live::replace_file(path_of(file.node), text_of(record, epoch_));
  file.lineages.note_on_disk(record.own);
  // `lineage/` may be a disk of its own, in a folder that is read-only.
  std::error_code stays;
  fs::remove(link_of(file.node), stays);
  file.linked = 0;
  file.lineages.note_saved(file.saved = changes);
}

void LineageFiles::save_until(const std::stop_token& stop,
                              const std::function<void(const std::string&)>& on_trouble) {
  int failed_looks = 0;
  for (bool last = false; !last;) {
    live::sleep_for(kLook);
    last = stop.stop_requested();
    std::string refusal;
    try {
      if (last || failed_looks % kLooksPerRetry == 0) {
        for (File& file : files_) save(file);
        failed_looks = 0;
        continue;
      }
    } catch (const std::system_error& error) {
      refusal = error.what();
    }
    // No answer about a peer waits for a disk that refuses.
    for (File& file : files_) file.lineages.note_saved(file.lineages.changes());
    for (File& file : files_) save_link(file);
    if (failed_looks++ > 0) continue;
    const File& first = files_.front();
    const bool waits = first.node.kind() == NodeKind::kUpper && !first.lineages.is_own_on_disk();
    on_trouble(fmt::format("{}. Until that is mended, {}", refusal,
                           waits
                               ? "it cannot note that it has run here, and so takes no block"
                               : "a restart may count as a replacement, and forgets who has been replaced"));
  }
}

std::jthread LineageFiles::keep_saving(std::function<void(const std::string&)> on_trouble) {
  const auto save = [self = shared_from_this(),
                     on_trouble = std::move(on_trouble)](const std::stop_token& stop) {
    // A stop may leave this thread behind, and must first wait for a call that has begun.
    std::mutex calling;
    const std::stop_callback wait_for_call(stop, [&] { const std::scoped_lock lock(calling); });
    self->save_until(stop, [&](const std::string& trouble) {
      const std::scoped_lock lock(calling);
      if (!stop.stop_requested()) on_trouble(trouble);
    });
  };
  return start_saver(path_of(files_.front().node), save);
}

}  // namespace ranpool::daemon
