#pragma once

#include "base/time.h"

/// In a *round* a server's core reads the socket, gives the node a turn, and sends. A round costs a system
/// call for each destination whatever it carries, so both runtimes space them.
namespace ranpool::node {

/// From one round to the next when only packets and finished jobs wait.
inline constexpr Nanos kRoundInterval = micros(60);
/// The same when the node's timer asks for one.
inline constexpr Nanos kShortestInterval = micros(35);

}  // namespace ranpool::node
