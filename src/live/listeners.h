#pragma once

#include <chrono>
#include <set>

#include "live/socket.h"

namespace ranpool::live {

/// Those at which something takes a TCP connection in time, as a node does for its metrics even while it is
/// paused. Throws std::system_error.
std::set<Address> with_listeners(const std::set<Address>& addresses, std::chrono::milliseconds patience);

}  // namespace ranpool::live
