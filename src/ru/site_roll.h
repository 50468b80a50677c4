#pragma once

#include "ru/former_lives.h"
#include "ru/run.h"

namespace ranpool::ru {

/// The roll that the upper node has given the site: an ACK counts only if both holders are in it. The site
/// closes a roll once all that was acknowledged of what it sent before is safe.
class SiteRoll {
 public:
  SiteRoll(protocol::Context& context, const Mac& mac, KeptMemory& memory, const KeptSamples& kept,
           const Run& run);

  /// Whether the message was good.
  bool on_roll(Boot upper, const protocol::Roll& roll, Bytes members);
  /// For the next run, if this one crashes.
  void save() { memory_.save_roll(members_, former_lives_.rolled()); }
  void on_new_run() { echo_ = {}; }
  void on_sent(Slot slot) { last_sent_ = slot; }
  /// Of an attempt in that slot.
  void on_ack(const protocol::BlockId& block, Slot slot);
  /// The place's acknowledged blocks below this one are safe, or are strays.
  void on_safe(const protocol::BlockId& safe);
  /// For the next report.
  const protocol::RollEcho& echo();

  /// Whether it was given to this run.
  bool is_own() const { return echo_.upper != 0; }
  bool exists() const { return !members_.empty(); }
  bool has(NodeId server) const {
    return server.kind() == NodeKind::kServer && server.index() / 8U < members_.size() &&
           (members_[server.index() / 8] >> server.index() % 8 & 1) != 0;
  }
  bool may_hold(NodeId server) const { return has(server) && !former_lives_.is_heard(server); }
  FormerLives& former_lives() { return former_lives_; }

 private:
  protocol::Context& context_;
  KeptMemory& memory_;
  const KeptSamples& kept_;
  const Run& run_;
  UserId first_user_;
  std::vector<std::uint8_t> members_;
  FormerLives former_lives_{context_, memory_.rolled_lives()};
  protocol::RollEcho echo_;
  std::uint32_t closing_ = 0;
  Slot last_sent_ = slot_at(kLongAgo);
  Slot closing_sent_ = slot_at(kLongAgo);  ///< that, when the closing began
  /// By place: the end of what has been acknowledged and is not safe, or 0; and the same when the closing
  /// began.
  std::vector<Seq> unsafe_;
  std::vector<Seq> owed_;
};

}  // namespace ranpool::ru
