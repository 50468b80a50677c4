#pragma once

#include <algorithm>
#include <utility>

#include "protocol/context.h"
#include "upper/application.h"

namespace ranpool::upper {

/// Numbers the calls that the application must save, from 1, and knows how many of them it has synced.
class Calls {
 public:
  using Number = std::uint64_t;

  /// The arguments outlive it.
  Calls(protocol::Context& context, Application& application)
      : context_(context), application_(application) {}

  Application& application() { return application_; }
  /// For the call that is about to be made.
  Number add() { return ++last_; }
  Number last() const { return last_; }
  bool is_synced(Number call) const { return call <= synced_; }

  /// Once a slot.
  void look();

 private:
  protocol::Context& context_;
  Application& application_;
  Number last_ = 0;
  Number last_seen_ = 0;
  Number synced_ = 0;
};

}  // namespace ranpool::upper
