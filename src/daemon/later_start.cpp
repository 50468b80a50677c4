#include "daemon/later_start.h"

#include <fstream>

#include "base/shortage.h"
#include "live/durable_file.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;

fs::path file_in(const fs::path& folder, NodeId node) { return folder / (node.name() + ".life"); }

fs::path own_copy(const NodeOptions& options, NodeId node) {
  const fs::path& own = node.kind() == NodeKind::kServer ? options.spool : options.state;
  return own.empty() ? fs::path() : file_in(own, node);
}

std::optional<Life> life_in(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw_if_shortage(path.native());
  Life life = 0;
  return file >> life ? std::optional(life) : std::nullopt;
}

}  // namespace

LaterStart::LaterStart(const NodeOptions& options, NodeId node, Life life, bool is_named)
    : file_(file_in(options.folder, node)),
      copy_(is_named ? own_copy(options, node) : fs::path()),
      life_(life) {}

bool LaterStart::has_followed(const NodeOptions& options, NodeId node) {
  const std::optional<Life> own = life_in(own_copy(options, node));
  return own && life_in(file_in(options.folder, node)) > own;
}

bool LaterStart::look(bool has_heard_peers) {
  Life found = 0;
  std::ifstream file(file_);
  if ((!file && errno != ENOENT) || (file >> found).bad()) return false;
  // An earlier start has a higher life if its host's clock was ahead.
  if (!found_at_first_) found_at_first_ = found;
  if (found > life_ && found != found_at_first_) return true;
  try {
    if (has_heard_peers && found != life_) live::replace_file(file_, std::to_string(life_) + '\n');
    if (has_heard_peers && !copy_.empty()) {
      live::replace_file(copy_, std::to_string(life_) + '\n');
      copy_.clear();
    }
  } catch (const std::system_error&) {
    // The next look tries again.
  }
  return false;
}

}  // namespace ranpool::daemon
