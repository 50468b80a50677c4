#include "server/admission/shard_admission.h"

namespace ranpool::server {

ShardAdmission::ShardAdmission(protocol::Context& context, Peers& peers, HostAdmission& host, int shard)
    : context_(context),
      host_(host),
      shard_(shard),
      queued_(context.timing.open_slots),
      dealers_{dealer(peers, Direction::kUplink), dealer(peers, Direction::kDownlink)} {}

Dealer ShardAdmission::dealer(Peers& peers, Direction direction) {
  const bool downlink = direction == Direction::kDownlink;
  return {context_, peers, downlink, downlink ? context_.timing.downlink : context_.timing.uplink,
          [this, direction](Slot slot, std::int64_t bytes) { host_.on_deal(direction, slot, bytes); }};
}

Nanos ShardAdmission::deal() {
  if (shard_ != 0) return kNever;
  Nanos wake = kNever;
  while (const auto report = host_.take_report(context_.now, wake)) {
    dealers_[report->downlink ? 1 : 0].report(*report);
    wake = kNever;
  }
  for (Dealer& dealer : dealers_) wake = std::min(wake, dealer.on_time());
  return wake;
}

void ShardAdmission::tick() {
  measured_.overhead = context_.host.overhead_time();
  for (const Queued& queued : queued_) {
    const Nanos since = slot_start(slot_at(context_.now) - queued.slot);
    if (since >= context_.timing.samples_due && since < context_.timing.last_result)
      measured_.unfinished += queued.work;
  }
  outlook_ = host_.tick(shard_, context_.now, std::exchange(measured_, {}));
  if (outlook_.cut_link) context_.count(node::Counter::link_cuts);
}

}  // namespace ranpool::server
