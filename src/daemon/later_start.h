#pragma once

#include <filesystem>
#include <optional>

#include "base/ids.h"

namespace ranpool::daemon {

/// Where hosts share the folder, a node and its replacement have one folder id. So each start that has heard
/// its peers writes its life into DIR/NODE.life, where one that still runs finds it.
class LaterStart {
 public:
  LaterStart(const std::filesystem::path& folder, NodeId node, Life life)
      : file_(folder / (node.name() + ".life")), life_(life) {}

  /// Whether a later start has taken the place of this one.
  bool look(bool has_heard_peers);

 private:
  std::filesystem::path file_;
  Life life_;
  std::optional<Life> found_at_first_;
};

}  // namespace ranpool::daemon
