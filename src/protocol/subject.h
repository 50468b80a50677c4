#pragma once

#include "node/node.h"

namespace ranpool::protocol {

/// What a datagram between a site and the office is about. Messages of different subjects never share one, so
/// its first message says which part of the node reads it.
enum class Subject : std::uint8_t {
  kWork,      ///< all that follows from the slots: plans, samples, verdicts, marks
  kClock,     ///< Ping and Pong
  kAired,     ///< AskAired and Aired
  kRecovery,  ///< what a site sends of its third copies
};

Subject subject_of(const node::Datagram& datagram);
/// Of its messages. Hello's if it has none.
std::uint8_t first_type_of(const node::Datagram& datagram);

}  // namespace ranpool::protocol
