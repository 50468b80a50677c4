#pragma once

#include <atomic>
#include <deque>
#include <exception>
#include <thread>

#include "rig/sim/lane.h"

namespace ranpool::rig::sim {

/// Plays an agenda on several threads, with exactly the result of one. No datagram arrives within `window` of
/// being sent, so for that long each lane can play ahead alone. The agenda then takes the same happenings in
/// their true order, which is where the links are shared and ties are settled.
class Crew {
 public:
  /// A lane for each thread, of which the caller is one. The arguments outlive it.
  Crew(Agenda& agenda, Fabric& fabric, int threads, Nanos window);

  int lanes() const { return static_cast<int>(members_.size()); }
  Lane& lane(int index) { return members_[index].lane; }
  /// Machines are about to touch what is not their own.
  void keep_together_until(Nanos time) { together_until_ = std::max(together_until_, time); }
  void run_until(Nanos end);

 private:
  enum class State : std::uint8_t { kDone, kReady, kTaken };
  struct Member {
    Member(Agenda& agenda, Fabric& fabric) : lane(agenda, fabric) {}
    Lane lane;
    alignas(64) std::atomic<State> state = State::kDone;
    Nanos end = 0;
    std::exception_ptr error;
  };

  void run_window(Nanos end);
  static bool try_to_play(Member& member);

  Agenda& agenda_;
  Nanos window_;
  Nanos together_until_ = kLongAgo;
  std::vector<Agenda::Due> due_;
  std::deque<Member> members_;
  std::vector<std::jthread> threads_;
};

}  // namespace ranpool::rig::sim
