#pragma once

#include "ru/custody.h"

namespace ranpool::ru {

/// Takes a site out of service when its duty says so, and puts it back. It starts no new block, finishes
/// those that it has begun, and has left once the application has them all safely. It goes on sending empty
/// plans, which lend its share of the link to other sites. Once it is removed too, its users leave.
/// It may miss a removal, so it always joins again before it goes back into service.
class SiteDrain {
 public:
  SiteDrain(protocol::Context& context, Mac& mac, Custody& custody)
      : context_(context), mac_(mac), custody_(custody), duty_(context.host.duty(context.self)) {}

  /// Once a slot, before its plan.
  void tick();

 private:
  protocol::Context& context_;
  Mac& mac_;
  Custody& custody_;
  node::Duty& duty_;
  bool had_left_ = false;
};

}  // namespace ranpool::ru
