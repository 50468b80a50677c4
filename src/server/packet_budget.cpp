#include "server/packet_budget.h"

#include <algorithm>

namespace ranpool::server {
namespace {

// The table is in nanoseconds of a turn on the test machine. Reading and sending take twice as long again.
// Only the scale is learnt, so a block counted too cheaply shows when a surge changes the mix of sizes.
constexpr std::int64_t kPerBlock = 450;
// Reading and ranking a planned block, whether or not it is granted.
constexpr double kPerEntry = 200;
constexpr std::int64_t kPerDatagram = 220;
constexpr std::int64_t kBytesPerNano = 20;
constexpr double kCoresPerTurn = 3;
constexpr std::int64_t kPerPartner = micros(5);

constexpr double kMostOfTurns = 0.8;
constexpr double kPromptTurns = 0.5;
constexpr double kDelayPerTurnTime = 3;
constexpr double kMostOfCores = 0.7;
// A server that is swamped by packets must still admit something, or it would never measure again.
constexpr double kLeastOfTurns = 0.1;
constexpr double kRecentSlots = 8;
// A limit is repeated each slot while it binds, and outlasts the loss of one.
constexpr Slot kLimitSlots = 3;

std::uint32_t on_wire(PacketBudget::Work work) {
  return static_cast<std::uint32_t>(std::clamp<PacketBudget::Work>(work, 0, UINT32_MAX));
}

}  // namespace

PacketBudget::PacketBudget(const protocol::Context& context, Peers& peers)
    : context_(context),
      peers_(peers),
      rows_(2 * context.timing.open_slots),
      limits_(context.timing.uplink.reports, 1),
      turns_(1),
      cores_(kCoresPerTurn),
      budget_(static_cast<Work>(turns_.work_in(kMostOfTurns * kSlotTime))) {}

// The block itself is copied from one server to the other, which sends it on.
PacketBudget::Work PacketBudget::uplink_work(std::size_t sample_bytes, std::size_t block_bytes) const {
  const auto bytes = static_cast<std::int64_t>(sample_bytes + block_bytes * 3 / 2);
  return kPerBlock + bytes / kBytesPerNano + bytes * kPerDatagram / context_.settings.mtu;
}

// Half as much again comes in from the upper layers.
PacketBudget::Work PacketBudget::downlink_work(std::int64_t link_bytes) const {
  return uplink_work(link_bytes * 3 / 2, 0);
}

const PacketBudget::Flow* PacketBudget::Row::find(NodeId partner) const {
  const auto found = std::ranges::find(flows, partner, &Flow::partner);
  return found == flows.end() ? nullptr : &*found;
}

PacketBudget::Work PacketBudget::Row::heartbeats() const {
  return kPerPartner *
         std::ranges::count_if(flows, [](const Flow& flow) { return flow.ours + flow.theirs > 0; });
}

PacketBudget::Row* PacketBudget::row(Slot slot) {
  if (std::abs(slot - slot_at(context_.now)) >= rows_.size() / 2) return nullptr;
  Row& found = rows_[slot];
  if (found.slot != slot) found = {.slot = slot, .flows = {}};
  return &found;
}

PacketBudget::Flow* PacketBudget::flow(Slot slot, NodeId partner) {
  Row* in = row(slot);
  if (in == nullptr) return nullptr;
  const auto found = std::ranges::find(in->flows, partner, &Flow::partner);
  if (found != in->flows.end()) return &*found;
  return in->flows.size() < in->flows.capacity() ? &in->flows.emplace_back(Flow{partner}) : nullptr;
}

void PacketBudget::expect(Slot slot, NodeId owner, Work work, std::size_t entries) {
  if (Row* in = row(slot)) {
    in->asked += work;
    in->entries += static_cast<double>(entries);
  }
  if (owner == context_.self) return;
  if (Flow* from = flow(slot, owner)) {
    ++from->plans;
    from->asked += work;
  }
}

void PacketBudget::take_over(Slot slot, NodeId owner, Work work) {
  if (Flow* from = flow(slot, owner)) from->asked -= work;
}

PacketBudget::Work PacketBudget::estimate(Slot slot, const Flow& flow) const {
  if (flow.told) return flow.theirs;
  Work asked = flow.asked;
  // Plans that are still on their way will be like the last.
  if (const Flow* last = seen(slot - 1).find(flow.partner); last != nullptr && last->plans > flow.plans)
    asked = std::max(asked, last->asked);
  // The partner will turn away as much as it last did, or take on as much of this server's own.
  for (const Slot earlier : {slot - 1, slot - 2}) {
    if (const Flow* last = seen(earlier).find(flow.partner); last != nullptr && last->told) {
      asked = std::max(asked - last->asked + last->theirs, std::min(asked, last->theirs));
      break;
    }
  }
  return std::min(asked, budget_ / 2);
}

PacketBudget::Work PacketBudget::fair_share(const Row& row, const Flow* party) const {
  boost::container::static_vector<Work, decltype(row.flows)::static_capacity> others;
  for (const Flow& flow : row.flows) others.push_back(&flow == party ? row.ours : flow.theirs);
  std::ranges::sort(others);
  // The whole budget is for a passing peak. Turns that stay so full make partners suspect each other.
  const Work excess = std::max(row.asked, seen(row.slot - 1).asked) - budget_ * 5 / 4;
  Work left = budget_ - std::clamp<Work>(excess / 2, 0, budget_ / 4);
  // The measured time allows for the usual plans and their bursts. A flood is read while these samples come.
  const double more_entries = std::max(row.entries, seen(row.slot - 1).entries) - 2 * entries_;
  left = std::max(left - static_cast<Work>(std::max(more_entries, 0.0) * kPerEntry / turns_.slope()),
                  budget_ / 8);
  auto wanting = std::ssize(others) + 1;
  for (const Work other : others) {
    if (other * wanting > left) break;
    left -= other;
    --wanting;
  }
  return left / wanting;
}

void PacketBudget::open(Slot slot) {
  Row* in = row(slot);
  if (in == nullptr) return;
  for (const Flow& last : seen(slot - 1).flows) {
    if (last.plans > 0) flow(slot, last.partner);
  }
  in->theirs = 0;
  for (Flow& flow : in->flows) {
    flow.theirs = estimate(slot, flow);
    in->theirs += flow.theirs;
  }
  in->most = fair_share(*in, nullptr);
}

bool PacketBudget::has_room(Slot slot, NodeId partner, Work work) {
  Flow* to = flow(slot, partner);
  if (to == nullptr) return false;
  to->to_announce = true;
  const Row& in = rows_[slot];
  // One block always goes, or a large one never would. A partner that has set no limit may have other owners.
  return in.ours == 0 || (in.ours + work <= in.most && to->ours + work <= std::min(to->most, budget_ / 2));
}

void PacketBudget::take(Slot slot, NodeId partner, Work work) {
  if (Flow* to = flow(slot, partner)) {
    to->ours += work;
    rows_[slot].ours += work;
  }
}

void PacketBudget::announce(Slot slot, Nanos by, const std::function<Nanos(NodeId)>& spare_for) {
  Row* in = row(slot);
  if (in == nullptr) return;
  for (Flow& flow : in->flows) {
    // An owner that this server only stands by for is told too, when a batch next goes to it.
    const bool due = std::exchange(flow.to_announce, false);
    if (due || flow.asked > 0)
      peers_.to(flow.partner, due ? by : kNever)
          .add(protocol::Granted{slot, on_wire(flow.ours), on_wire(spare_for(flow.partner))});
  }
}

void PacketBudget::take_downlink(Slot slot, Work work) {
  Row* in = row(slot);
  if (in == nullptr) return;
  in->downlink += work;
  // A rise counts at once, since more like it will come before the uplink that is being admitted now.
  downlink_ = std::max(downlink_, in->downlink * 4 / 5);
}

void PacketBudget::on_granted(NodeId partner, const protocol::Granted& granted) {
  Flow* from = flow(granted.slot, partner);
  if (from == nullptr || (std::exchange(from->told, true) && granted.work < from->theirs)) return;
  rows_[granted.slot].theirs += granted.work - from->theirs;
  from->theirs = granted.work;
}

void PacketBudget::on_limit(NodeId partner, const protocol::GrantLimit& limit) {
  if (!protocol::is_plausible(limit.slot)) return;
  for (Slot slot = limit.slot; slot < limit.slot + kLimitSlots; ++slot) {
    if (Flow* to = flow(slot, partner)) to->most = limit.work;
  }
}

void PacketBudget::limit_partners(Slot slot) {
  open(slot);
  const Row& in = seen(slot);
  for (const Flow& flow : in.flows) {
    const Work share = fair_share(in, &flow);
    if (std::min(std::max(flow.asked, flow.theirs), budget_ / 2) > share)
      peers_.to(flow.partner, context_.now).add(protocol::GrantLimit{slot, on_wire(share)});
  }
}

double PacketBudget::cores_in(Slot slot) const {
  const Row& in = seen(slot);
  return cores_.time_of(static_cast<double>(in.ours + in.theirs + downlink_ + in.heartbeats())) / kSlotTime;
}

// Busy turns grow long, and a block waits for several of them between its samples and its ACK.
Nanos PacketBudget::delay_in(Slot slot, Work more) const {
  const Row& in = seen(slot);
  const double turns = turns_.time_of(static_cast<double>(in.ours + in.theirs + downlink_ + more));
  return static_cast<Nanos>(kDelayPerTurnTime * std::clamp(turns - kPromptTurns * kSlotTime, 0.0,
                                                           (kMostOfTurns - kPromptTurns) * kSlotTime));
}

void PacketBudget::tick() {
  const node::Host& host = context_.host;
  const protocol::Timing& timing = context_.timing;
  const Nanos elapsed = context_.now - last_tick_;
  if (elapsed < kSlotTime / 2) return;
  last_tick_ = context_.now;
  const auto in_a_slot = [&](Nanos total, Nanos& last) {
    return static_cast<double>(total - std::exchange(last, total)) * kSlotTime / static_cast<double>(elapsed);
  };
  const double overhead = in_a_slot(host.overhead_time(), last_overhead_);
  const double turns = in_a_slot(host.turn_time(), last_turns_);
  // After a stall these times are the stall's, and the work that was expected was never done.
  if (elapsed > 3 * kSlotTime) return;
  full_slots_ = turns > 0.75 * kSlotTime ? full_slots_ + 1 : 0;

  const Row& up = seen(slot_at(context_.now - timing.samples_due + kSlotTime / 2));
  const Work down = seen(slot_at(context_.now - timing.downlink_paced - kSlotTime / 2)).downlink;
  const auto work = static_cast<double>(up.ours + up.theirs + down);
  turns_.measured(work, turns);
  const double with_heartbeats = work + static_cast<double>(up.heartbeats());
  cores_.measured(with_heartbeats, overhead);
  recent_cores_ += (cores_.time_of(with_heartbeats) / kSlotTime - recent_cores_) / kRecentSlots;
  entries_ += (seen(slot_at(context_.now - timing.plan_sent) - 1).entries - entries_) / kRecentSlots;
  downlink_ += (down - downlink_) / 4;

  const double most = std::min(turns_.work_in(kMostOfTurns * kSlotTime),
                               cores_.work_in(kMostOfCores * context_.settings.cores_per_server * kSlotTime));
  budget_ = static_cast<Work>(
      std::max(most - static_cast<double>(downlink_), kLeastOfTurns * kSlotTime / turns_.slope()));
}

Nanos PacketBudget::on_time() {
  return limits_.advance(context_.now, [&](Slot slot) { limit_partners(slot); });
}

}  // namespace ranpool::server
