#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/outbox.h"
#include "protocol/roll_messages.h"
#include "server/storage/relayer.h"

namespace ranpool::server {

/// Asks, for each of a shard's sites, whether its roll has followed this server's coming or going. A site is
/// awaited for as long as somebody answers that it has not. Time is counted in ticks, so that this server's
/// own stall makes nobody absent.
class RollWatch {
 public:
  enum class Stage : std::uint8_t { kServing, kDraining, kLeft };

  /// The arguments outlive it.
  RollWatch(protocol::Context& context, Relayer& relayer);

  /// Once a slot.
  void tick(Stage stage);
  /// Returns whether the message was good.
  bool on_answer(NodeId from, const protocol::RollAnswer& answer);
  std::optional<int> first_awaited(const std::set<int>& down) const;

 private:
  /// A site for which its upper node has not said yes.
  struct Open {
    int site = 0;
    Slot awaited_until = 0;
    Slot denied_at = 0;  ///< by its upper node
  };

  void begin(std::uint32_t boot, Stage stage);
  NodeId upper_of(int site) const { return NodeId::upper(relayer_.tenures().of(site).upper); }
  void ask(protocol::Outbox& outbox, NodeId whom, int site);

  protocol::Context& context_;
  Relayer& relayer_;
  protocol::Outbox to_upper_;
  protocol::Outbox to_site_;
  protocol::RollQuestion question_;
  Stage stage_ = Stage::kServing;
  std::vector<Open> open_;  ///< in the order of the sites
  Slot ticks_ = 0;          ///< of this round
};

}  // namespace ranpool::server
