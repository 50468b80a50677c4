#pragma once

#include <functional>

#include "live/port.h"

namespace ranpool::live {

/// How a thread with one port passes the time when it has nothing to do.
class Idler {
 public:
  /// A wake-up costs more than the work that one packet brings, and so does waking a sleeper cost the sender.
  /// While work comes faster than this, a thread naps this long without watching its port, and then takes all
  /// that came. In thinner traffic a nap would find nothing, and only add a wake-up.
  static constexpr Nanos kNap = micros(30);

  /// `wait` is as Port::wait.
  Idler(std::function<void(WallNanos)> wait, bool polls) : wait_(std::move(wait)), polls_(polls) {}
  /// `port` outlives it.
  Idler(Port& port, bool polls) : Idler([&port](WallNanos limit) { port.wait(limit); }, polls) {}

  void note_work() { worked_ = true; }
  /// Returns by about `until`, or soon after a packet comes.
  void idle(const Timebase& timebase, Nanos until);

 private:
  std::function<void(WallNanos)> wait_;
  bool polls_;
  bool worked_ = false;
  int short_waits_ = 0;  ///< in a row, each ended by work before a nap would have
};

}  // namespace ranpool::live
