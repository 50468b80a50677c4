#pragma once

#include "daemon/node_options.h"
#include "daemon/state/node_memory.h"

namespace ranpool::daemon {

/// DIR/node-state.age: how far each site had come, kept apart from its state. An older copy that is written
/// over the state has the right stamp, and a node need not keep a history that would give it away.
class StateAge {
 public:
  /// Of the state file that is there now.
  explicit StateAge(const NodeOptions& options);

  /// It does nothing if the disk refuses, since a note that is behind only shows less.
  void note(const NodeMemory& memory, NodeId node) const;
  bool is_ahead_of(const NodeMemory& memory, NodeId node) const;

 private:
  struct Note {
    std::uint64_t state = 0;  ///< which file, in which boot of the host
    std::int64_t datagrams = 0;
  };

  Note now(const NodeMemory& memory, NodeId node) const;

  std::filesystem::path path_;
  std::uint64_t state_;
};

}  // namespace ranpool::daemon
