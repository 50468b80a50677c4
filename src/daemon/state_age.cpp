#include "daemon/state_age.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "daemon/state_file.h"

namespace ranpool::daemon {
namespace {

std::uint64_t name_of(const Stamp& stamp) { return mix(stamp.boot, stamp.file); }

}  // namespace

StateAge::StateAge(const NodeOptions& options)
    : path_(options.folder / "node-state.age"), state_(name_of(stamp_for(state_path(options), 0))) {}

StateAge::Note StateAge::now(const NodeMemory& memory, NodeId node) const {
  return {state_, memory.counters(node).get(node::Counter::datagrams_in)};
}

void StateAge::note(const NodeMemory& memory, NodeId node) const {
  if (node.kind() != NodeKind::kSite) return;
  const Note note = now(memory, node);
  const live::Descriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  std::ignore = pwrite(file.number(), &note, sizeof note, static_cast<off_t>(node.index() * sizeof note));
}

bool StateAge::is_ahead_of(const NodeMemory& memory, NodeId node) const {
  if (node.kind() != NodeKind::kSite) return false;
  Note note;
  const live::Descriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  std::ignore = pread(file.number(), &note, sizeof note, static_cast<off_t>(node.index() * sizeof note));
  // A crash while the counters are upgraded leaves 0.
  const std::int64_t datagrams = now(memory, node).datagrams;
  return note.state == state_ && datagrams != 0 && datagrams < note.datagrams;
}

}  // namespace ranpool::daemon
