#pragma once

#include <map>

#include "live/system.h"
#include "rig/launch/core_survey.h"

namespace ranpool::rig {

/// Keeps polling threads on good cores while a run goes on, by making two of them change places.
///
/// On a machine this full, the kernel wakes its own periodic work wherever it last ran, so a thread that is
/// held up again and again swaps with the launcher. And a host moves virtual CPUs from one cache to another
/// every few seconds, which costs a server a fifth more for the same work, so it swaps with the rig.
/// That needs leave to use real-time priority.
class CoreKeeper {
 public:
  struct Process {
    pid_t id = 0;
    std::vector<int>* cpus = nullptr;  ///< one for each polling thread; kept up to date
    bool is_server = false;
  };

  /// `spare` is the core that was claimed for the launcher.
  explicit CoreKeeper(int spare) : spare_{spare} {}

  /// A few times a second. It can take 10 ms, and returns how many swaps it made.
  int look(const std::vector<Process>& processes, live::WallNanos now);
  /// Brings each server's threads together. `distances` are between the CPUs of all processes, in order.
  static int regroup(const std::vector<Process>& processes, const Distances& distances);

 private:
  struct Times {
    live::WallNanos passed = 0;
    live::WallNanos ran = 0;
    live::WallNanos waited = 0;
  };
  struct Seen {
    Times total;
    live::WallNanos held_up_at = 0;
  };

  int swap_where_needed(const std::vector<Process>& processes, live::WallNanos now, bool may_probe);
  Times since_last_look(pid_t process, pid_t thread, live::WallNanos now);
  /// Moves a polling thread that has been kept waiting for the second time in a short while.
  bool dodge_noise(const Process& process, live::WallNanos now);

  int spare_;
  live::WallNanos dodged_at_ = 0;
  live::WallNanos probed_at_ = 0;
  std::map<pid_t, Seen> threads_;
};

}  // namespace ranpool::rig
