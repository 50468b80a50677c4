#pragma once

#include "protocol/context.h"
#include "server/storage/held_blocks.h"

namespace ranpool::server {

/// Answers a datagram of protocol::AskFreed, and returns whether it was one. Its sender may be a start that
/// is about to be refused, so it does not become the one that this server follows.
bool tell_freed_copies(protocol::Context& context, const HeldBlocks& blocks, const node::Datagram& datagram);

}  // namespace ranpool::server
