#include "protocol/invariant.h"

#include <fmt/core.h>

namespace ranpool::protocol {

BrokenInvariant::BrokenInvariant(const char* its_rule, NodeId node, Nanos now)
    : std::logic_error(
          fmt::format("{} broke an invariant in slot {}: {}", node.name(), slot_at(now), its_rule)),
      rule(its_rule) {}

void check_invariant(bool holds, const char* rule, NodeId node, Nanos now) {
  if (!holds) throw BrokenInvariant(rule, node, now);
}

}  // namespace ranpool::protocol
