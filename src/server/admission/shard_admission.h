#pragma once

#include "server/admission/admission_policy.h"
#include "server/admission/dealer.h"

namespace ranpool::server {

/// A shard's admission policy, with what feeds it: measurements, and in the first shard the host's messages
/// to and from the link's dealers.
class ShardAdmission {
 public:
  ShardAdmission(protocol::Context& context, Peers& peers, HostBooks& books);
  void grow(const Peers& peers, HostBooks& books);

  AdmissionPolicy& policy() { return *policy_; }

  /// As JobTimes::add.
  void on_job(Nanos spent, Nanos by_table, bool is_whole) {
    measured_.jobs.add(spent, by_table + kPerJob, scale_, is_whole);
  }
  /// A block that this server granted has been decoded, or dropped.
  void on_result(Slot slot) {
    const protocol::Timing& timing = context_.timing;
    const double taken = static_cast<double>(context_.now - slot_start(slot) - timing.samples_due);
    measured_.latest_result = std::max(measured_.latest_result,
                                       taken / static_cast<double>(timing.last_result - timing.samples_due));
  }
  void on_waited(Nanos time) { measured_.shortest_wait = std::min(measured_.shortest_wait, time); }
  /// These return whether the message was good.
  bool on_report(NodeId child, const protocol::LinkReport& report) {
    return context_.shard == 0 && dealers_[report.downlink ? 1 : 0].on_report(child, report);
  }
  bool on_deal(const protocol::LinkDeal& deal) {
    return context_.shard == 0 && dealers_[deal.downlink ? 1 : 0].on_deal(deal);
  }

  /// Calls `visit(answers)` if there are any. Returns when to look again.
  template <typename Visit>
  Nanos collect(Direction direction, Visit&& visit) {
    answers_.clear();
    Nanos wake = policy_->decide(direction, context_.now, answers_);
    const Nanos dealing = deal();
    // A server may be its own dealer.
    if (std::exchange(has_deal_, false)) wake = policy_->decide(direction, context_.now, answers_);
    if (!answers_.empty()) visit(std::span<const Request>(answers_));
    return std::min(dealing, wake);
  }

  /// Once a slot.
  void tick();

 private:
  Dealer dealer(Peers& peers, Direction direction);
  Nanos deal();

  protocol::Context& context_;
  std::unique_ptr<AdmissionPolicy> policy_;
  cores::Measurements measured_;
  double scale_ = 1;
  std::array<Dealer, 2> dealers_;
  bool has_deal_ = false;
  std::vector<Request> answers_;
};

}  // namespace ranpool::server
