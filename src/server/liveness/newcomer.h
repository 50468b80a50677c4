#pragma once

#include <vector>

#include "protocol/outbox.h"
#include "server/liveness/liveness.h"

namespace ranpool::server {

/// A server that starts from a new folder may be replacing one that still runs, and has forgotten who else
/// was replaced. So it holds nothing for a site until it has made itself known, and been told what is known,
/// by that site's upper node or by known servers of two other failure domains. No single failure then leaves
/// the pool unaware of either. Any other start may be a second one from the same disk. It waits likewise, but
/// only until the first must have noticed that it is cut off.
class Newcomer {
 public:
  Newcomer(protocol::Context& context, const Liveness& liveness);

  bool may_serve(int site) const { return is_ready_ || uppers_[context_.settings.upper_of_site(site)]; }
  /// Once a slot.
  void tick();
  void on_inquiry(NodeId from, const protocol::Inquiry& inquiry);
  void on_recognition(NodeId from, const protocol::Recognition& recognition);

 private:
  void ask(NodeId node);
  bool has_two_other_domains() const;

  protocol::Context& context_;
  const Liveness& liveness_;
  protocol::Outbox outbox_;
  bool is_known_;  ///< this start or an earlier one has been ready
  bool is_ready_;
  std::vector<bool> uppers_;
  NodeId first_witness_;
  bool has_second_witness_ = false;
  Slot ticks_ = 0;
  Slot witnessed_ticks_ = 0;
};

}  // namespace ranpool::server
