#pragma once

#include "protocol/context.h"

namespace ranpool::server {

/// Passes DUs' petitions on to the server's follower.
class PetitionDesk {
 public:
  /// It outlives this.
  explicit PetitionDesk(protocol::Context& context) : context_(context) {}

  /// Returns whether the datagram is one, and so for no other part.
  bool take(const node::Datagram& datagram);

 private:
  protocol::Context& context_;
  Nanos wakes_from_ = kLongAgo;  ///< on the steady clock
};

}  // namespace ranpool::server
