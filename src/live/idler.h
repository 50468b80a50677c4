#pragma once

#include "live/socket.h"

namespace ranpool::live {

/// How a thread with one socket passes the time when it has nothing to do.
class Idler {
 public:
  /// `socket` outlives it.
  Idler(const Socket& socket, bool polls) : socket_(&socket), polls_(polls) {}

  void note_work() { worked_ = true; }
  /// Returns by about `until`, or soon after a packet comes.
  void idle(const Timebase& timebase, Nanos until);

 private:
  const Socket* socket_;
  bool polls_;
  bool worked_ = false;
};

}  // namespace ranpool::live
