#pragma once

#include <algorithm>
#include <map>
#include <memory>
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
  /// Those to use for that site: its own if the application syncs each site by itself, and otherwise these.
  Calls& of(int site);
  /// For the call that is about to be made.
  Number add() { return ++last_; }
  Number last() const { return last_; }
  bool is_synced(Number call) const { return call <= synced_; }
  Number synced() const { return synced_; }

  /// Once a slot. It does so for each site too.
  void look();

 private:
  /// Returns how many are left.
  Number follow(Number unsynced, Number catch_up);

  protocol::Context& context_;
  Application& application_;
  Number last_ = 0;
  Number last_seen_ = 0;
  Number synced_ = 0;
  std::map<int, std::unique_ptr<Calls>> sites_;
};

}  // namespace ranpool::upper
