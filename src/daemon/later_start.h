#pragma once

#include <filesystem>
#include <optional>

#include "daemon/node_options.h"

namespace ranpool::daemon {

/// Where hosts share the folder, a node and its replacement have one folder id. So each start that has heard
/// its peers writes its life into DIR/NODE.life, where one that still runs finds it. A node that is listed by
/// name also keeps a copy beside its own spool or state, for that host's next start.
class LaterStart {
 public:
  LaterStart(const NodeOptions& options, NodeId node, Life life, bool is_named);

  /// Whether the node has run on this host, and since on another.
  static bool has_followed(const NodeOptions& options, NodeId node);

  /// Whether a later start has taken the place of this one.
  bool look(bool has_heard_peers);

 private:
  std::filesystem::path file_;
  std::filesystem::path copy_;  ///< empty once it is written, or if there is none
  Life life_;
  std::optional<Life> found_at_first_;
};

}  // namespace ranpool::daemon
