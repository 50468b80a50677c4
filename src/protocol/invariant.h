#pragma once

#include <stdexcept>

#include "base/ids.h"
#include "base/time.h"

/// States a rule that only a bug in this node can break, so never one about what a peer or a caller has said.
/// The condition is evaluated only where Host::checks_invariants, so it may be costly, and must change
/// nothing.
#define RANPOOL_INVARIANT(context, rule, ...)                                                   \
  ((context).checks_invariants                                                                  \
       ? ::ranpool::protocol::check_invariant(__VA_ARGS__, rule, (context).self, (context).now) \
       : void())

namespace ranpool::protocol {

class BrokenInvariant : public std::logic_error {
 public:
  BrokenInvariant(const char* its_rule, NodeId node, Nanos now);

  const char* rule;  ///< a literal
};

/// Throws BrokenInvariant.
void check_invariant(bool holds, const char* rule, NodeId node, Nanos now);

}  // namespace ranpool::protocol
