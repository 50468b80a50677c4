#pragma once

#include "daemon/node_options.h"
#include "daemon/state/node_memory.h"

namespace ranpool::daemon {

inline constexpr const char* kStateAgeExtension = ".age";

/// DIR/NODE.age: how far a site had come, kept apart from its state. An older copy that is written over the
/// state has the right stamp, and a node need not keep a history that would give it away. The note may be
/// written back too, so it also says when it was written: a file's change time cannot be put back.
class StateAge {
 public:
  enum class Verdict : std::uint8_t { kNothingAmiss, kStoppedInDoubt, kInDoubt, kOld };

  /// Of the state file that is there now.
  explicit StateAge(const NodeOptions& options);

  /// If the disk refuses, there is no note, which only shows less.
  void note(const NodeMemory& memory, NodeId node, bool has_stopped = false) const;
  /// A note that has gone, or a change of its owner or mode, leaves the state in doubt too.
  Verdict judge(const NodeMemory& memory, NodeId node) const;

 private:
  struct Note {
    std::uint64_t state = 0;  ///< which file, in which boot of the host
    std::int64_t datagrams = 0;
    live::WallNanos written = 0;  ///< by its file system's clock
    std::uint64_t has_stopped = 0;
  };

  std::filesystem::path path_of(NodeId node) const { return folder_ / (node.name() + kStateAgeExtension); }
  /// Without the time, which 0.4.0 did not note.
  Note released_note(NodeId node) const;

  std::filesystem::path folder_;
  std::uint64_t state_;
  mutable live::WallNanos disk_ahead_ = 0;  ///< a file server has a clock of its own
};

}  // namespace ranpool::daemon
