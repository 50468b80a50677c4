#pragma once

#include <optional>

#include "server/admission/books.h"
#include "server/admission/request.h"

namespace ranpool::server {

/// One shard's part in sharing one direction of the link, a slot at a time.
///
/// Each site brings an equal guarantee to the host that answers for it. The host's shards pay for conforming
/// requests out of that. The first shard gives the rest to the dealer, and they pay for more out of its
/// answer.
class LinkArbiter {
 public:
  /// Bytes that wait for the dealer.
  struct Wants {
    std::int64_t overdue = 0;  ///< of one block, which is also among the conforming
    std::int64_t conforming = 0;
    std::int64_t excess = 0;
    bool operator==(const Wants&) const = default;
  };

  /// A pool `is_sparse` if it has fewer sites than servers.
  LinkArbiter(SlotRing<LinkPage>& pages, protocol::Timing::Round timing, bool is_sparse)
      : pages_(pages), timing_(timing), is_sparse_(is_sparse), reports_(timing.opens, 1) {}
  void set_sparse(bool is_sparse) { is_sparse_ = is_sparse; }

  void bring(Slot slot, std::int64_t bytes, int plans);
  /// What one shard waits for has changed.
  void change_wants(Slot slot, const Wants& was, const Wants& is);
  Wants wants(Slot slot) const;
  /// What is left, less what other shards' requests of a higher class wait for.
  std::int64_t left_for(const Request& request) const;
  bool try_take(const Request& request);
  void give_back(const Request& request) {
    pages_[request.place.slot].left.add(request.place.slot, request.unpaid_bytes());
  }

  /// How full the link is. The dealer gives each host an equal part of what nobody wants.
  double use(Slot slot) const;

  /// What the dealer gave with its answer, unless this host has had more plans than it reported.
  std::optional<Nanos> load(Slot slot) const;

  bool has_plans(Slot slot) const { return pages_[slot].plans.get(slot) > 0; }
  /// Whether the slot's plans are all here, or no longer worth waiting for, with `more` that are not counted
  /// yet.
  bool is_gathered(Slot slot, Nanos now, int more = 0) const;
  /// The same of the dealer's answer.
  bool is_dealt(Slot slot, Nanos now) const {
    return pages_[slot].dealt.get(slot) > 0 || now >= slot_start(slot) + timing_.dealt;
  }

  // For the first shard.
  /// What must go to the dealer, once for each slot. Lowers `wake` to when to ask again.
  std::optional<protocol::LinkReport> take_report(Nanos now, Nanos poll, Nanos& wake);
  void on_deal(Slot slot, std::int64_t bytes, Nanos load = 0);

 private:
  std::int64_t kept_from(const Request& request) const;

  SlotRing<LinkPage>& pages_;
  protocol::Timing::Round timing_;
  bool is_sparse_;
  SlotTimer reports_;
  std::optional<Slot> gathering_;
  SlotRing<std::optional<Slot>> reported_{8};
};

}  // namespace ranpool::server
