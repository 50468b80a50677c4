#include "server/admission/shard_admission.h"

namespace ranpool::server {
namespace {

// Its sites have settled by then. One that is back sooner starts cold, and its partners need their margin.
constexpr Nanos kStaysDown = millis(25);

}  // namespace

ShardAdmission::ShardAdmission(protocol::Context& context, Peers& peers, HostBooks& books)
    : context_(context),
      peers_(peers),
      policy_(
          make_admission_policy({context.settings, peers.placement(), books, context.self, context.shard})),
      dealers_{dealer(peers, Direction::kUplink), dealer(peers, Direction::kDownlink)} {
  answers_.reserve(protocol::Settings::kMaxBlocksPerPlan);
}

void ShardAdmission::grow(const Peers& peers, HostBooks& books) {
  policy_->grow({context_.settings, peers.placement(), books, context_.self, context_.shard, context_.cores});
  dealers_[0].grow(context_.timing.uplink);
  dealers_[1].grow(context_.timing.downlink);
}

Dealer ShardAdmission::dealer(Peers& peers, Direction direction) {
  const bool downlink = direction == Direction::kDownlink;
  return {context_, peers, downlink, downlink ? context_.timing.downlink : context_.timing.uplink,
          [this](const protocol::LinkDeal& deal) {
            has_deal_ = true;
            policy_->on_deal(context_.now, deal);
            if (deal.downlink) record_window(deal.slot);
          }};
}

void ShardAdmission::record_window(Slot slot) const {
  const protocol::DownlinkWindow plain{context_.timing.downlink_paced, context_.timing.downlink_window};
  if (const auto window = policy_->downlink_window(slot).value_or(plain); window != plain)
    context_.host.history().record(history::Paced{slot, window.start, window.length});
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
  measured_.readers = context_.host.readers_time() + sending_;
  // A host prefaults if it runs on real cores of its own, where the tables are only a first guess.
  measured_.may_be_slower = context_.host.prefault();
  // One that has never been heard, or that was drained, has left no work that was not planned for.
  measured_.lacks_partner =
      std::ranges::any_of(peers_.placement().standbys_of(context_.self), [&](NodeId server) {
        const Nanos heard = peers_.heard(server);
        return peers_.is_down(server) && heard != kLongAgo && context_.now > heard + kStaysDown &&
               peers_.is_in_service(server);
      });
  if (policy_->tick(context_.now, std::exchange(measured_, {})) && context_.shard == 0)
    context_.count(node::Counter::link_cuts);
  scale_ = policy_->scale();
}

}  // namespace ranpool::server
