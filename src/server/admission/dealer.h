#pragma once

#include <boost/container/static_vector.hpp>
#include <functional>
#include <vector>

#include "base/slot_ring.h"
#include "server/admission/dealing_tree.h"
#include "server/liveness/peers.h"

namespace ranpool::server {

void add_report(protocol::LinkReport& sum, const protocol::LinkReport& report);

/// This server's part in dealing out one direction's spare link bytes, each slot.
///
/// A dealer hands down only what was given up to it, and a server that reports has given its spare bytes up
/// for good. So the bytes granted never exceed the link by more than the one block that the top dealer may
/// lend, whoever deals and whatever is lost.
class Dealer {
 public:
  /// Takes the answer to this server's own report.
  using Listener = std::function<void(const protocol::LinkDeal&)>;

  Dealer(protocol::Context& context, Peers& peers, bool downlink, protocol::Timing::Round timing,
         Listener listener);
  void grow();

  /// At most once for a slot.
  void report(protocol::LinkReport report);
  /// These return whether the message was good.
  bool on_report(NodeId child, const protocol::LinkReport& report);
  bool on_deal(const protocol::LinkDeal& answer);
  Nanos on_time();

  /// The offset from a slot's start by which an answer should have come.
  Nanos answer_due() const { return timing_.dealt; }

 private:
  struct Child {
    NodeId id;
    protocol::LinkReport report;
  };
  /// One tier's reports for one slot.
  struct Table {
    Slot slot = slot_at(kLongAgo);
    boost::container::static_vector<Child, DealingTree::kFanOut * DealingTree::kDealersPerSpan> children;
    std::size_t in_time = 0;  ///< children in the sum that went up; 0 until it has
    bool dealt = false;
    protocol::LinkNews news;
    std::int64_t for_the_late = 0;  ///< set aside for a child that usually reports, and has not
  };

  Nanos closes(const Table& table, int tier) const {
    const Nanos hop = (timing_.dealt - timing_.reports) / (2 * tree_.tiers());
    return slot_start(table.slot) + timing_.reports + (tier + 1) * hop;
  }
  /// Whether to report to this dealer: not if it has said nothing since a report whose answer is overdue.
  bool try_asking(NodeId dealer);
  void close(Table& table, int tier);
  /// What the top dealer hands down.
  std::int64_t with_credit(const protocol::LinkReport& sum);
  void deal(Table& table, int tier, std::int64_t bytes);
  void answer(NodeId child, const Table& table, int tier, std::int64_t bytes);

  protocol::Context& context_;
  Peers& peers_;
  bool downlink_;
  protocol::Timing::Round timing_;
  Listener listener_;
  std::int64_t largest_block_ = 0;
  std::int64_t debt_ = 0;
  DealingTree tree_;
  std::vector<SlotRing<Table>> tiers_;
  std::vector<Nanos> asked_;  ///< by peer: the first report since it was last heard
  Nanos due_ = kNever;
};

}  // namespace ranpool::server
