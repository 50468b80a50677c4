#pragma once

#include <vector>

#include "server/admission/allowance.h"
#include "server/liveness/peers.h"
#include "server/storage/held_block.h"

namespace ranpool::server {

/// Keeps a second copy of each held block on a live server of another failure domain. It sends the copy,
/// tries another server if no receipt comes, and repairs what a partner's crash has left with one holder.
class Pairing {
 public:
  /// The arguments outlive it.
  Pairing(protocol::Context& context, Peers& peers);

  static void write_copy(const HeldBlock& block, protocol::Outbox& outbox);

  /// Whether the partner's present life is known to hold it.
  bool is_paired(const HeldBlock& block) const;
  std::int64_t paired() const { return paired_; }
  /// An ACK may still wait for its copy.
  bool is_fresh(const protocol::AttemptId& attempt) const;
  /// The latest first.
  template <typename Visit>
  void for_each_paired_since(NodeId partner, Nanos since, Visit&& visit) {
    Queue& blocks = partners_[peers_.place(partner)].paired;
    for (auto block = blocks.rbegin(); block != blocks.rend() && block->copy_time > since; ++block) {
      if (is_paired(*block)) visit(*block);
    }
  }

  /// Leaves the block to repair, unless it is in a queue already.
  void want_copy(HeldBlock& block);
  /// Sends to `preferred` if it can be reached, and otherwise to the next of the site's servers that can.
  void send_copy(HeldBlock& block, NodeId preferred, NodeId avoided);
  /// Counts on the partner's copy, unless the partner has been silent too long. Returns whether it does.
  bool pair(HeldBlock& block, NodeId partner);
  /// Takes the block out of its queue, as one that wants a copy.
  void detach(HeldBlock& block);
  /// For any block.
  void on_receipt();
  void on_peer_change(NodeId peer, Peers::Change change);
  Nanos on_time(bool has_spare_time);

 private:
  using Queue = protocol::List<HeldBlock, &HeldBlock::copy_hook>;
  struct Partner {
    Queue paired;  ///< in the order paired
    std::int64_t count = 0;
  };

  Nanos receipt_due(const HeldBlock& block) const;
  void repair(bool has_spare_time);

  protocol::Context& context_;
  Peers& peers_;
  Queue wanted_;
  Queue sent_;       ///< fresh blocks, in the order sent
  Queue repairing_;  ///< the others
  std::vector<Partner> partners_;
  std::size_t sent_bytes_ = 0;
  std::int64_t paired_ = 0;
  Allowance repair_allowance_;
  Nanos repair_wait_;
  Nanos repair_due_ = kLongAgo;
};

}  // namespace ranpool::server
