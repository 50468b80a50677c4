#pragma once

#include <atomic>

namespace ranpool::daemon {

/// From the first call on, SIGINT, SIGTERM and SIGHUP set this flag and do not end the process. Under
/// nohup or systemd, SIGHUP is ignored.
const std::atomic<bool>& stop_signal();
/// Lets them end the process again.
void forget_stop_signal();

}  // namespace ranpool::daemon
