#include "daemon/state_age.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/random.h"
#include "daemon/state_file.h"

namespace ranpool::daemon {
namespace {

// Between two calls of one thread, and far less than lies between a backup and its restoring.
constexpr live::WallNanos kLongestWrite = live::kWallSecond / 10;

std::uint64_t name_of(const Stamp& stamp) { return mix(stamp.boot, stamp.file); }

std::int64_t datagrams_of(const NodeMemory& memory, NodeId node) {
  return memory.counters(node).get(node::Counter::datagrams_in);
}

live::WallNanos change_time(const live::Descriptor& file) {
  struct stat status {};
  fstat(file.number(), &status);
  return status.st_ctim.tv_sec * live::kWallSecond + status.st_ctim.tv_nsec;
}

}  // namespace

StateAge::StateAge(const NodeOptions& options)
    : folder_(options.folder), state_(name_of(stamp_for(state_path(options), 0))) {}

void StateAge::note(const NodeMemory& memory, NodeId node, bool has_stopped) const {
  if (node.kind() != NodeKind::kSite) return;
  const std::filesystem::path path = path_of(node);
  const live::Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (file.number() < 0) return;
  // One write says when it was made, since a crash may come between two calls. A second corrects a bad guess.
  for (int tries = 0; tries < 2; ++tries) {
    const Note note{state_, datagrams_of(memory, node), live::wall_now() + disk_ahead_,
                    has_stopped ? 1U : 0U};
    if (pwrite(file.number(), &note, sizeof note, 0) != sizeof note) {
      memory.control(node).has_age_note = false;
      unlink(path.c_str());
      return;
    }
    memory.control(node).has_age_note = true;
    memory.control(node).noted_stop = has_stopped ? note.datagrams : 0;
    const live::WallNanos changed = change_time(file);
    if (std::abs(changed - note.written) <= kLongestWrite / 2) return;
    disk_ahead_ = changed - live::wall_now();
  }
}

StateAge::Note StateAge::released_note(NodeId node) const {
  constexpr std::size_t kBytes = offsetof(Note, written);
  Note note;
  const live::Descriptor file(open((folder_ / "node-state.age").c_str(), O_RDONLY | O_CLOEXEC));
  std::ignore = pread(file.number(), &note, kBytes, static_cast<off_t>(node.index() * kBytes));
  return note;
}

StateAge::Verdict StateAge::judge(const NodeMemory& memory, NodeId node) const {
  if (node.kind() != NodeKind::kSite) return Verdict::kNothingAmiss;
  Note note;
  const live::Descriptor file(open(path_of(node).c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_there = pread(file.number(), &note, sizeof note, 0) == sizeof note;
  if (!is_there) note = released_note(node);
  const std::int64_t datagrams = datagrams_of(memory, node);
  const NodeMemory::Control& own = memory.control(node);
  const bool has_stopped = datagrams != 0 && datagrams == own.noted_stop;
  const Verdict in_doubt = has_stopped ? Verdict::kStoppedInDoubt : Verdict::kInDoubt;
  const Verdict unnoted = own.has_age_note ? in_doubt : Verdict::kNothingAmiss;
  if (note.state != state_) return unnoted;
  // A crash while the counters are upgraded leaves 0.
  if (datagrams != 0 && datagrams < note.datagrams) return Verdict::kOld;
  if (!is_there) return unnoted;
  if (change_time(file) <= note.written + kLongestWrite) return Verdict::kNothingAmiss;
  return note.has_stopped != 0 && datagrams == note.datagrams ? Verdict::kStoppedInDoubt : Verdict::kInDoubt;
}

}  // namespace ranpool::daemon
