#pragma once

#include "rig/check/ledger.h"

namespace ranpool::rig {

/// One carrier's blocks up to their ACKs: one outcome, and two copies. It takes events in SortedHistory's
/// order, so it knows what the device sent before it hears what anyone else claims.
class UplinkCheck {
 public:
  UplinkCheck(const RunContext& run, Ledger& ledger, Findings& findings)
      : run_(run), ledger_(ledger), findings_(findings) {}

  void on(const history::StoredAttempt& attempt, NodeId node);
  void on(const history::Ending& ending, NodeId node);
  void on(const history::Forgot& forgot, NodeId node);
  void on(const history::Hold& hold, NodeId node);
  void on(const history::Acknowledge& sent, NodeId node);
  void finish();

 private:
  using Block = Ledger::Block;
  using User = Ledger::User;

  void on_ack(const history::StoredAttempt& attempt, Block& block);
  std::uint64_t bit_of(NodeId server);
  bool has_died_too_early(NodeId server, const history::Hold& hold, const Block& block) const;
  bool had_two_copies(const Block& block) const;
  bool may_have_lost_a_hold(const Block& block) const;
  void finish_acked(BlockId id, const Block& block);

  const RunContext& run_;
  Ledger& ledger_;
  Findings& findings_;
  std::vector<NodeId> servers_;  ///< by bit
};

}  // namespace ranpool::rig
