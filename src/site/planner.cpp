#include "site/planner.h"

#include "node/carrier_counters.h"

namespace ranpool::site {

Planner::Group::Group(protocol::Context& context, int number, Mac& mac, Radio& radio, Custody& custody)
    : examiner(context, number, custody.roll()),
      chooser(context, number, custody.roll(), examiner),
      uplink(context, number, mac, radio, chooser, custody) {}

Planner::Planner(protocol::Context& context, Mac& mac, Radio& radio, Custody& custody)
    : context_(context),
      mac_(mac),
      radio_(radio),
      custody_(custody),
      // A turn that sends several wide cells lasts over a slot, and a plan is of use until its slot begins.
      plans_(context.timing.plan_sent, std::max(context.settings.plan_lead_slots, 1)),
      reports_(static_cast<Nanos>(protocol::phase_of(context.self.index()) * kSlotTime), 1) {
  add_groups();
}

void Planner::add_groups() {
  while (std::ssize(groups_) < context_.settings.groups_of(context_.self.index()))
    in_turn_.push_back(&groups_.emplace_back(context_, std::ssize(groups_), mac_, radio_, custody_));
  if (groups_.size() == 1) return;
  for (Group& group : groups_) group.blocks.reserve(protocol::Settings::kMaxBlocksPerPlan);
}

void Planner::grow(const protocol::Placement& placement) {
  for (Group& group : groups_) {
    group.examiner.grow(placement);
    group.chooser.grow(placement);
    group.uplink.grow();
  }
  custody_.intake().grow(context_.settings);
  add_groups();
}

Planner::Group* Planner::group_at(int shard) {
  const int number = context_.settings.group_at(context_.self.index(), shard);
  return number < 0 ? nullptr : &groups_[number];
}

void Planner::on_lost_part() {
  for (Group& group : groups_) group.examiner.on_bad_result();
}

void Planner::plan(Slot slot) {
  // It serves nobody, so this refuses whatever the MAC still offers.
  if (custody_.is_silent()) return static_cast<void>(custody_.plan(slot));
  fapi::Credit credit;
  for (Group& group : groups_) {
    const fapi::Credit its = group.uplink.start_plan(slot);
    credit = {std::min(credit.pdus + its.pdus, protocol::Settings::kMaxBlocksPerPlan),
              credit.antenna_prbs + its.antenna_prbs, credit.is_short || its.is_short};
    group.blocks.clear();
    group.waited = group.antenna_prbs = 0;
  }
  mac_.on_credit(credit);
  const std::span<const PlannedBlock> blocks = custody_.plan(slot);
  Uplink::Room room{custody_.intake().start_plan()};
  if (groups_.size() == 1) return groups_.front().uplink.plan(blocks, room);

  for (const PlannedBlock& block : blocks) {
    Group& group = groups_[context_.settings.group_of(block.pusch.carrier)];
    group.blocks.push_back(block);
    group.waited = std::max<int>(group.waited, block.waited);
    group.antenna_prbs += block.antenna_prbs();
    room.antenna_prbs += block.antenna_prbs();
  }
  // As a server ranks a whole site's blocks: the oldest first, and then the smallest. Equal ones take turns.
  std::ranges::sort(in_turn_, std::greater(), [&](const Group* group) {
    return std::tuple(group->waited, -group->antenna_prbs / std::max<int>(std::ssize(group->blocks), 1),
                      mix(slot, group->uplink.group()));
  });
  for (Group* group : in_turn_) group->uplink.plan(group->blocks, room);
}

void Planner::report(Slot slot) {
  protocol::Pairs pairs;
  for (const Group& group : groups_) pairs.push_back(group.chooser.pair());
  custody_.report(slot, pairs);
  context_.counters.set(node::Counter::pairs_in_one_office,
                        std::ranges::count_if(groups_, &PairChooser::shares_an_office, &Group::chooser));
  const protocol::Settings& settings = context_.settings;
  for (int index = 0; index < settings.cells_of(context_.self.index()); ++index) {
    const CarrierId carrier = settings.carrier_id(context_.self.index(), index);
    const protocol::Pair& pair = pairs[settings.group_of(carrier)];
    if (auto* counters = context_.host.carrier_counters(carrier))
      counters->set_pair(pair.owner.index(), pair.standby.index());
  }
}

void Planner::share_link() {
  const Slot first = slot_at(context_.now) - 1;
  for (Slot slot = first; groups_.size() > 1 && slot < next_plan_.value_or(first); ++slot) {
    std::int64_t bytes = 0;
    for (Group& group : groups_) bytes += group.uplink.granted_bytes(slot);
    for (Group& group : groups_) group.uplink.on_site_granted(slot, bytes);
  }
}

Nanos Planner::on_time() {
  const Nanos now = context_.now;
  // Outcomes first, so that the plan made at the same instant has the retransmissions.
  for (Group& group : groups_) group.uplink.close_due();
  Nanos wake = plans_.advance(now, [&](Slot slot) {
    // The last life may have planned the slots that were due before this one's first turn.
    if (!next_plan_ && plans_.time_of(slot + 1) <= now) return;
    context_.count(node::Counter::plans_skipped, slot - next_plan_.value_or(slot));
    next_plan_ = slot + 1;
    plan(slot);
  });
  wake = std::min(wake, reports_.advance(now, [&](Slot slot) { report(slot); }));
  share_link();
  for (Group& group : groups_) wake = std::min(wake, group.uplink.advance_all());
  for (Group& group : groups_) wake = group.uplink.foresee_until(wake);
  wake = std::min(wake, custody_.on_time());
  for (Group& group : groups_) wake = std::min(wake, group.examiner.on_time());
  return wake;
}

}  // namespace ranpool::site
