#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "live/senders.h"
#include "ops/watched.h"

namespace ranpool::ops {

/// What /healthz and /readyz say of a process. It is *healthy* unless a restart is what it needs, so no fault
/// of its peers counts. It is *ready* while all of its nodes would serve, which each says itself.
class Health {
 public:
  /// Looks in which a node does nothing before it is called stuck, unless time is stretched much.
  static constexpr int kPatience = 10;

  /// Before the nodes run, since their counters may be of an earlier life.
  Health(std::vector<Watched> nodes, double time_scale);

  /// Call it once a second, with the time of the last act of the node that has been still longest. That is
  /// kLongAgo before its first.
  void look(Nanos last_act);
  /// Likewise, with all whom the process has ever heard.
  void listen(std::span<const live::Senders::Heard> heard);

  // The rest from any thread.
  void note_stop_asked() { is_stopping_ = true; }
  /// Each has a line for each cause, and is empty if there is none.
  std::string why_unhealthy() const;
  std::string why_unready() const;

 private:
  std::vector<Watched> nodes_;
  int patience_;
  int longest_silence_;
  std::int64_t received_before_;
  std::int64_t sent_before_;
  Nanos last_act_ = kLongAgo;
  std::atomic<int> still_looks_ = 0;
  std::atomic<int> partly_still_looks_ = 0;
  std::vector<Nanos> servers_sent_;
  std::atomic<int> serverless_looks_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace ranpool::ops
