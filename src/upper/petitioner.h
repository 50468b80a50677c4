#pragma once

#include "protocol/outbox.h"

namespace ranpool::upper {

/// Sends a DU's petition to one server after another, until its follower withdraws it.
class Petitioner {
 public:
  /// It outlives this.
  explicit Petitioner(protocol::Context& context) : context_(context), server_(context.self.index()) {}

  /// Once a slot.
  void tick();

 private:
  NodeId next_server_in_the_pool();

  protocol::Context& context_;
  std::string text_;
  std::uint64_t changes_ = 0;
  int server_;
  Nanos due_ = kLongAgo;  ///< on the steady clock
};

}  // namespace ranpool::upper
