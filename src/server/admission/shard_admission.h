#pragma once

#include <optional>

#include "server/admission/dealer.h"
#include "server/admission/host_admission.h"

namespace ranpool::server {

/// One shard's end of its host's admission. It gathers measurements without a lock and hands them in once a
/// slot. The first shard also carries the host's messages to and from the link's dealers.
class ShardAdmission {
 public:
  ShardAdmission(protocol::Context& context, Peers& peers, HostAdmission& host, int shard);

  HostAdmission& host() { return host_; }
  int shard() const { return shard_; }
  const Outlook& outlook() const { return outlook_; }

  /// A slot has this much more decoding queued, or less.
  void on_queued(Slot slot, Nanos work) {
    Queued& queued = queued_[slot];
    if (queued.slot < slot) queued = {slot, 0};
    if (queued.slot == slot) queued.work += work;
  }
  /// As JobTimes::add.
  void on_job(const node::Job& job, bool is_whole) {
    measured_.jobs.add(job.spent, job.by_table + kPerJob, outlook_.scale, is_whole);
  }
  void on_waited(Nanos time) { measured_.shortest_wait = std::min(measured_.shortest_wait, time); }
  void on_round_trip(Nanos time) { measured_.quickest_trip = std::min(measured_.quickest_trip, time); }
  /// These return whether the message was good.
  bool on_report(NodeId child, const protocol::LinkReport& report) {
    return shard_ == 0 && dealers_[report.downlink ? 1 : 0].on_report(child, report);
  }
  bool on_deal(const protocol::LinkDeal& deal) {
    return shard_ == 0 && dealers_[deal.downlink ? 1 : 0].on_deal(deal);
  }

  void post(HostAdmission::Posting posting, std::span<Request> requests) {
    posting.quickest_trip = measured_.quickest_trip;
    unanswered_[static_cast<std::size_t>(posting.direction)] += requests.size();
    host_.post(posting, requests);
  }
  /// Calls `visit(answers)` if there are any. Returns when to look again.
  template <typename Visit>
  Nanos collect(Direction direction, Visit&& visit) {
    const Nanos dealing = deal();
    std::size_t& unanswered = unanswered_[static_cast<std::size_t>(direction)];
    if (unanswered == 0) return dealing;
    answers_.clear();
    const Nanos wake = host_.collect(direction, shard_, context_.now, answers_);
    unanswered -= answers_.size();
    if (!answers_.empty()) visit(std::span<const Request>(answers_));
    return std::min(dealing, unanswered > 0 ? wake : kNever);
  }

  /// Once a slot.
  void tick();

 private:
  struct Queued {
    Slot slot = slot_at(kLongAgo);
    Nanos work = 0;
  };

  Dealer dealer(Peers& peers, Direction direction);
  Nanos deal();

  protocol::Context& context_;
  HostAdmission& host_;
  int shard_;
  Measurements measured_;
  SlotRing<Queued> queued_;
  Outlook outlook_;
  std::array<Dealer, 2> dealers_;
  std::array<std::size_t, 2> unanswered_{};
  std::vector<Request> answers_;
};

}  // namespace ranpool::server
