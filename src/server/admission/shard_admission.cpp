#include "server/admission/shard_admission.h"

namespace ranpool::server {

ShardAdmission::ShardAdmission(protocol::Context& context, Peers& peers, HostBooks& books)
    : context_(context),
      policy_(
          make_admission_policy({context.settings, peers.placement(), books, context.self, context.shard})),
      dealers_{dealer(peers, Direction::kUplink), dealer(peers, Direction::kDownlink)} {
  answers_.reserve(protocol::Settings::kMaxBlocksPerPlan);
}

void ShardAdmission::grow(const Peers& peers, HostBooks& books) {
  policy_->grow({context_.settings, peers.placement(), books, context_.self, context_.shard});
  for (Dealer& dealer : dealers_) dealer.grow();
}

Dealer ShardAdmission::dealer(Peers& peers, Direction direction) {
  const bool downlink = direction == Direction::kDownlink;
  return {context_, peers, downlink, downlink ? context_.timing.downlink : context_.timing.uplink,
          [this](const protocol::LinkDeal& deal) {
            has_deal_ = true;
            policy_->on_deal(context_.now, deal);
          }};
}

Nanos ShardAdmission::deal() {
  if (context_.shard != 0) return kNever;
  Nanos wake = kNever;
  while (const auto report = policy_->take_report(context_.now, wake)) {
    dealers_[report->downlink ? 1 : 0].report(*report);
    wake = kNever;
  }
  for (Dealer& dealer : dealers_) wake = std::min(wake, dealer.on_time());
  return wake;
}

void ShardAdmission::tick() {
  measured_.overhead = context_.host.overhead_time();
  measured_.readers = context_.host.readers_time();
  // A host prefaults if it runs on real cores of its own, where the tables are only a first guess.
  measured_.may_be_slower = context_.host.prefault();
  if (policy_->tick(context_.now, std::exchange(measured_, {})) && context_.shard == 0)
    context_.count(node::Counter::link_cuts);
  scale_ = policy_->scale();
}

}  // namespace ranpool::server
