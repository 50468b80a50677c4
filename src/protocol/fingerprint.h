#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/messages.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

/// Covers what two nodes must agree on to understand each other and to share the link safely.
std::uint32_t fingerprint_of(const Settings& settings, std::uint32_t version = kVersion);

/// Says how a node with another fingerprint differs: "its harq.deadline_us is 2500, and ours is 2000". That
/// takes a single difference, and one setting may change several values.
std::string explain_fingerprint(const Settings& ours, std::uint32_t theirs);

/// The values that the fingerprint sums up.
std::vector<std::uint32_t> values_to_compare(const Settings& settings);
/// Names each setting in which a node with these values differs, and none that only follows from another.
std::string explain_values(const Settings& ours, std::span<const std::uint32_t> theirs);

}  // namespace ranpool::protocol
