#pragma once

#include "ru/run.h"

namespace ranpool::ru {

/// Answers a datagram of protocol::AskFreed, and returns whether it was one. Its sender may be a start that
/// is about to be refused, so the site neither follows it nor takes it for the upper node's latest.
bool tell_freed_samples(protocol::Context& context, const Mac& mac, KeptSamples& kept, const Run& run,
                        const node::Datagram& datagram);

}  // namespace ranpool::ru
