#pragma once

#include <string>

#include "protocol/messages.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

/// Covers what two nodes must agree on to understand each other and to share the link safely.
std::uint32_t fingerprint_of(const Settings& settings, std::uint32_t version = kVersion);

/// Says how a node with another fingerprint differs: "its harq.deadline_us is 2500, and ours is 2000". That
/// takes a single difference; for several it lists what to compare.
std::string explain_fingerprint(const Settings& ours, std::uint32_t theirs);

}  // namespace ranpool::protocol
