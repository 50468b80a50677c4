#include "daemon/progress_file.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "daemon/folder.h"
#include "daemon/saver.h"
#include "history/digest.h"
#include "live/durable_file.h"
#include "live/system.h"

namespace ranpool::daemon {
namespace {

constexpr live::WallNanos kLook = live::kWallSecond / 50;
// Each save is a sync, which the spool may share its disk with.
constexpr int kLooksBetweenSaves = 5;
constexpr int kLooksForBlocks = 500;

// A figure that is too high would be passed on to every server, and never fall again.
std::string with_checksum(const std::string& text) {
  const Bytes bytes(reinterpret_cast<const std::uint8_t*>(text.data()), text.size());
  return fmt::format("{}checksum {:016x}\n", text, history::digest(bytes));
}

/// Empty unless it is whole.
std::string read_checked(const std::filesystem::path& path) {
  std::string whole;
  std::ifstream file(path);
  std::getline(file, whole, '\0');
  const std::string text = whole.substr(0, whole.rfind("checksum"));
  return with_checksum(text) == whole ? text : std::string();
}

}  // namespace

ProgressFile::ProgressFile(const std::filesystem::path& folder, const protocol::Settings& settings,
                           NodeId server)
    : path_(folder / (server.name() + ".progress")),
      server_(server),
      head_(fmt::format("ranpool-progress-1 {} {}", settings.epoch, settings.users_per_site())),
      progresses_(settings.sites),
      saved_(settings.sites) {
  std::istringstream file(read_checked(path_));
  std::string head;
  if (!std::getline(file, head) || head != head_ || !(file >> head >> saved_map_)) return;
  progresses_.raise_map(saved_map_);
  node::Progress found;
  for (int site = 0;
       site < settings.sites && file >> found.generations >> found.ended >> found.blocks >> found.highest;
       ++site)
    progresses_.raise(site, saved_[site] = found);
}

bool ProgressFile::save(bool for_blocks) {
  std::vector<node::Progress> now;
  const node::MapVersion map = progresses_.map();
  bool is_due = map != saved_map_;
  for (const node::Progress& saved : saved_) {
    const node::Progress& site = now.emplace_back(progresses_.of(static_cast<int>(now.size())));
    is_due |= site.generations != saved.generations || site.ended != saved.ended ||
              ((for_blocks || saved == node::Progress{}) && site != saved);
  }
  if (!is_due) return false;
  std::string text = fmt::format("{}\nmap {}\n", head_, map);
  for (const node::Progress& site : now)
    text += fmt::format("{} {} {} {}\n", site.generations, site.ended, site.blocks, site.highest);
  try {
    live::replace_file(path_, with_checksum(text), server_.name());
    saved_ = std::move(now);
    saved_map_ = map;
  } catch (const std::system_error&) {
    // It is tried again.
  }
  return true;
}

void ProgressFile::save_until(const std::stop_token& stop) {
  for (int looks = kLooksBetweenSaves; !stop.stop_requested(); live::sleep_for(kLook)) {
    looks = std::min(looks + 1, kLooksForBlocks);
    if (looks >= kLooksBetweenSaves && save(looks == kLooksForBlocks)) looks = 0;
  }
  save(true);
}

std::jthread ProgressFile::keep_saving() {
  return start_saver(path_, std::bind_front(&ProgressFile::save_until, shared_from_this()));
}

}  // namespace ranpool::daemon
