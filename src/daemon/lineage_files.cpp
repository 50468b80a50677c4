#include "daemon/lineage_files.h"

#include <fmt/core.h>

#include <fstream>

#include "base/random.h"
#include "daemon/folder.h"
#include "daemon/saver.h"
#include "daemon/state_file.h"
#include "history/digest.h"
#include "history/file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;
using Record = node::Lineages::Record;

constexpr std::string_view kFormat = "ranpool-lineage-1";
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

void sync_folder(const fs::path& folder) { history::File(folder, history::File::Mode::kRead).sync(); }

std::uint64_t machine() {
  std::string id;
  std::ifstream("/etc/machine-id") >> id;
  return history::digest({reinterpret_cast<const std::uint8_t*>(id.data()), id.size()});
}

}  // namespace

LineageFiles::LineageFiles(const fs::path& pool_folder, const protocol::Settings& settings,
                           const std::vector<NodeId>& nodes)
    : folder_(pool_folder / "lineage"), epoch_(settings.epoch) {
  for (const NodeId node : nodes) {
    // A site's word binds nobody, so it need not remember.
    const auto peers = node.kind() == NodeKind::kSite
                           ? std::array{0, 0, 0}
                           : std::array{settings.servers, settings.sites, settings.uppers};
    files_.emplace_back(node, peers, read_record(path_of(node), epoch_));
  }
}

node::Lineages& LineageFiles::of(NodeId node) {
  return std::ranges::find(files_, node, &File::node)->lineages;
}

fs::path LineageFiles::path_of(NodeId node) const {
  const auto home = static_cast<std::uint32_t>(mix(machine(), stamp_for(folder_, 0).file));
  return folder_ / fmt::format("{}-{:08x}.txt", node.name(), home);
}

std::string LineageFiles::names() const {
  std::string words;
  for (const File& file : files_) words += (words.empty() ? "" : " ") + path_of(file.node).string();
  return words;
}

void LineageFiles::save(File& file) const {
  const std::uint64_t changes = file.lineages.changes();
  if (changes == file.saved) return;
  if (fs::create_directory(folder_)) sync_folder(folder_.parent_path());
  replace_file(path_of(file.node), text_of(file.lineages.record(), epoch_));
  sync_folder(folder_);
  file.lineages.note_saved(file.saved = changes);
}

void LineageFiles::save_until(const std::stop_token& stop,
                              const std::function<void(const std::string&)>& on_trouble) {
  int failed_looks = 0;
  for (bool last = false; !last;) {
    live::sleep_for(kLook);
    last = stop.stop_requested();
    try {
      if (last || failed_looks % kLooksPerRetry == 0) {
        for (File& file : files_) save(file);
        failed_looks = 0;
        continue;
      }
    } catch (const std::system_error& error) {
      if (failed_looks == 0)
        on_trouble(
            fmt::format("{}. Until that is mended, a restart counts as a replacement, and forgets who has "
                        "been replaced",
                        error.what()));
    }
    ++failed_looks;
    // Nothing waits for a disk that refuses.
    for (File& file : files_) file.lineages.note_saved(file.lineages.changes());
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
