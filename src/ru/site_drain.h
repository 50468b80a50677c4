#pragma once

#include "ru/custody.h"

namespace ranpool::ru {

/// Takes a site out of service when its duty says so, and puts it back. It starts no new block, finishes
/// those that it has begun, and seals its run. It has left once the application has synced all that. It goes
/// on sending empty plans, which lend its share of the link to other sites. Once it is removed too, its users
/// leave. It goes back into service as a new run.
class SiteDrain {
 public:
  SiteDrain(protocol::Context& context, Mac& mac, Custody& custody)
      : context_(context), mac_(mac), custody_(custody), duty_(context.host.duty(context.self)) {}

  /// Once a slot, before its plan.
  void tick();

 private:
  /// By this process's map.
  bool is_removed();

  protocol::Context& context_;
  Mac& mac_;
  Custody& custody_;
  node::Duty& duty_;
  std::uint64_t map_changes_ = UINT64_MAX;
  bool is_removed_ = false;
  Slot stopping_for_ = 0;
};

}  // namespace ranpool::ru
