#pragma once

#include "live/port.h"

namespace ranpool::live {

/// How a thread with one port passes the time when it has nothing to do.
class Idler {
 public:
  /// `port` outlives it.
  Idler(Port& port, bool polls) : port_(&port), polls_(polls) {}

  void note_work() { worked_ = true; }
  /// Returns by about `until`, or soon after a packet comes.
  void idle(const Timebase& timebase, Nanos until);

 private:
  Port* port_;
  bool polls_;
  bool worked_ = false;
};

}  // namespace ranpool::live
