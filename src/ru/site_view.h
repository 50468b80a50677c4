#pragma once

#include "ru/kept_samples.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// The view that the upper node has given the site. It is the fence: an ACK counts only if both holders are
/// in it. The site closes a view once all that was acknowledged of what it sent before is safe.
class SiteView {
 public:
  SiteView(protocol::Context& context, const Mac& mac, KeptSamples& kept);

  /// Whether the message was good.
  bool on_view(Boot upper, const protocol::View& view, Bytes members);
  void on_sent(Slot slot) { last_sent_ = slot; }
  /// Of an attempt in that slot.
  void on_ack(const protocol::BlockId& block, Slot slot);
  void on_safe(const protocol::BlockId& safe);
  /// For the next report.
  const protocol::ViewReport& report();

  node::MapVersion version() const { return held_.version; }
  /// Its upper node then counts on its starting no block, unless the store itself has gone back.
  bool says_drained() const {
    const node::KnownMap& map = context_.host.known_map();
    return held_.is_drained && (map.last_first_hand_read() == 0 || map.version() >= held_.version);
  }
  bool exists() const { return !members_.empty(); }
  bool has(NodeId server) const {
    return server.kind() == NodeKind::kServer && server.index() / 8U < members_.size() &&
           (members_[server.index() / 8] >> server.index() % 8 & 1) != 0;
  }

 private:
  protocol::Context& context_;
  UserId first_user_;
  std::vector<std::uint8_t> members_;
  protocol::View held_;
  protocol::View closing_;
  protocol::ViewReport report_;
  Slot last_sent_ = slot_at(kLongAgo);
  Slot closing_sent_ = slot_at(kLongAgo);  ///< that, when the closing began
  /// By place: the end of what has been acknowledged and is not safe, or 0; and the same when the closing
  /// began.
  std::vector<Seq> unsafe_;
  std::vector<Seq> owed_;
};

}  // namespace ranpool::ru
