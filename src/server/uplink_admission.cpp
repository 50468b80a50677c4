#include "server/uplink_admission.h"

namespace ranpool::server {
namespace {

using node::Counter;
using Answer = protocol::Offer::Answer;

// A site's plan, its marks and the headers of its last datagram cross the link whatever is granted.
constexpr std::int64_t kMessageBytesPerSite = 520;
constexpr std::int64_t kMessageBytesPerBlock = wire_size<protocol::PlanEntry>() + wire_size<protocol::Mark>();
constexpr std::size_t kMaxOffers = 8192;
constexpr int kLargeCodeBlocks = 4;
// Once a bystander has found no room, a surge leaves twice as much, for about as long as bursts last.
constexpr Slot kYieldSlots = 32;
constexpr int kWaitsBeforeSlack = 8;
// A site that asks for less than it has, or is stopped by the link first, shows it only in such blocks.
constexpr int kWaitsOfABacklog = 4;
constexpr double kStandingSlots = 32;
constexpr double kFewSites = 0.3;
constexpr double kStandingCut = 0.7;

}  // namespace

UplinkAdmission::UplinkAdmission(const Parts& parts, UplinkSlots& slots, Store& store)
    : parts_(parts),
      slots_(slots),
      store_(store),
      link_(parts.context, parts.peers, parts.sites, parts.governor, fronthaul::Direction::kUplink,
            [this](Slot slot, std::span<const Request> requests) { decide(slot, requests); }),

      cover_(parts.context.timing.cover_admission, 2),
      refusals_(kSlotTime, 2),
      balancer_(parts, slots) {
  requests_.reserve(protocol::Settings::kMaxBlocksPerPlan);
  offers_.reserve(kMaxOffers);
}

fronthaul::Section UplinkAdmission::section_of(const UplinkSlot& slot, const Attempt& attempt) const {
  const protocol::Settings& settings = parts_.context.settings;
  const protocol::PlanEntry& entry = attempt.entry;
  const int width = settings.fixed_width != 0 ? settings.fixed_width : phy::adaptive_width(entry.mcs);
  return {static_cast<std::uint16_t>(slot.id_of(attempt).index |
                                     (slot.is_owner ? 0 : protocol::kGrantedByStandby)),
          entry.first_prb,
          entry.prbs,
          static_cast<std::uint8_t>(settings.carrier_of(entry.block.user) % settings.carriers_per_site),
          static_cast<std::uint8_t>(width),
          fronthaul::Direction::kUplink};
}

// Judged by a block of middling size and MCS.
double UplinkAdmission::core_share() const {
  constexpr int kPrbs = 64;
  constexpr int kMcs = 15;
  const protocol::Settings& settings = parts_.context.settings;
  const Nanos cost =
      parts_.cores.cost(CoreBudget::Work::kFirstTry, phy::expected_decode_cost(settings.phy, kPrbs, kMcs));
  const double cores = parts_.cores.cores(0) * parts_.sites.lanes() * settings.servers / settings.sites;
  const std::size_t bytes = phy::bfp_prb_bytes(phy::adaptive_width(kMcs)) * kSymbolsPerSlot * kPrbs;
  return cores * kSlotTime / static_cast<double>(cost + 1) * static_cast<double>(bytes);
}

void UplinkAdmission::on_plan(UplinkSlot& slot) {
  for (Attempt& attempt : slot.attempts) {
    attempt.packets = parts_.packets.uplink_work(section_of(slot, attempt).bytes(), attempt.shape().bytes);
    slot.packets += attempt.packets;
    slot.turned_away |= attempt.entry.waited >= kWaitsOfABacklog;
  }
  parts_.packets.expect(slot.slot, slot.is_owner ? parts_.context.self : slot.partner, slot.packets,
                        slot.attempts.size());
  if (slot.is_owner) {
    link_.add_guarantee(slot.slot, kMessageBytesPerSite + kMessageBytesPerBlock * std::ssize(slot.attempts));
    request(slot);
  } else if (!slot.admitting && parts_.peers.is_down(slot.partner)) {
    request(slot);
  }
}

void UplinkAdmission::request(UplinkSlot& slot) {
  slot.admitting = true;
  if (!slot.is_owner) parts_.packets.take_over(slot.slot, slot.partner, slot.packets);
  requests_.clear();
  for (Attempt& attempt : slot.attempts) {
    if (attempt.decided) continue;
    // With one server left nothing can be acknowledged, so nothing is worth sending.
    if (!parts_.peers.any_up() || !store_.has_room(attempt.entry)) {
      refuse(slot, attempt, Counter::refused_memory);
      continue;
    }
    const std::int64_t bytes = protocol::link_bytes(parts_.context.settings, section_of(slot, attempt));
    requests_.push_back(
        {slot.site, static_cast<std::int32_t>(bytes), slot.id_of(attempt).index, attempt.entry.waited});
  }
  link_.request(slot.slot, *slot.site, requests_, core_share_);
}

void UplinkAdmission::on_granted(NodeId partner, const protocol::Granted& granted) {
  if (!protocol::is_plausible(granted.slot)) return;
  parts_.packets.on_granted(partner, granted);
  balancer_.on_spare(partner, granted.slot, granted.spare);
}

void UplinkAdmission::decide(Slot number, std::span<const Request> requests) {
  const protocol::Settings& settings = parts_.context.settings;
  const bool may_share = settings.share_between_servers && settings.policy == protocol::Policy::kPooled &&
                         !cover_.passed(number);
  open(number);
  if (may_share) balancer_.choose(number, requests);
  PacketBudget::Work offered = 0;
  for (const Request& request : requests) {
    const auto [slot, attempt] = find_attempt(slots_, request.site->index, number, request.index);
    if (attempt == nullptr) continue;
    if (!std::exchange(slot->announced, true) && slot->is_owner) {
      parts_.peers.to(slot->partner, parts_.before(cover_.time_of(number)))
          .add(protocol::Done{slot->id_of(*attempt), protocol::Done::Step::kAdmission});
    }
    if (attempt->decided) continue;
    if (!request.funded) {
      refuse(*slot, *attempt, Counter::refused_link);
      continue;
    }
    attempt->surging = request.surging;
    const bool placed = (attempt->better_offered && try_offer(*slot, *attempt, offered)) ||
                        try_grant(*slot, *attempt) || (may_share && try_offer(*slot, *attempt, offered));
    if (!placed) refuse(*slot, *attempt, Counter::refused_cores);
  }
}

// An offer spares this server the decoding, but not the packets.
bool UplinkAdmission::try_offer(UplinkSlot& slot, Attempt& attempt, PacketBudget::Work& offered) {
  if (!slot.is_owner || !parts_.peers.is_reachable(slot.partner) ||
      !parts_.packets.has_room(slot.slot, slot.partner, offered + attempt.packets)) {
    return false;
  }
  attempt.offered = true;
  offered += attempt.packets;
  parts_.peers.to(slot.partner, parts_.context.now)
      .add(protocol::Offer{slot.id_of(attempt), attempt.surging});
  return true;
}

void UplinkAdmission::open(Slot number) {
  if (opened_ == number) return;
  announce();
  parts_.packets.open(number);
  opened_ = number;
}

void UplinkAdmission::announce() {
  if (!opened_) return;
  const Nanos room = parts_.cores.room(0, *opened_, parts_.context.timing.finish_target);
  parts_.packets.announce(*opened_, parts_.before(cover_.time_of(*opened_)), [this, room](NodeId partner) {
    return room + balancer_.taken_from(partner, *opened_);
  });
  opened_.reset();
}

Nanos UplinkAdmission::window_for(Slot slot, const protocol::PlanEntry& entry, bool surging,
                                  Nanos alone) const {
  const protocol::Timing& timing = parts_.context.timing;
  const Nanos window = timing.finish_target - timing.samples_due;
  // A block too large ever to fit may use most of the slack, rather than starve.
  if (entry.waited >= kWaitsBeforeSlack && alone > window)
    return (timing.last_result - timing.samples_due) / 8 * 7;
  // When most sites are turned away slot after slot, a full queue finishes no more than a short one, and
  // absorbs no stall. A surge at a few sites is left to the last rule, which spares the bystanders.
  const double standing = 1 - kStandingCut * std::clamp((refused_sites_ - kFewSites) / kFewSites, 0.0, 1.0);
  const Nanos shortened = std::max(static_cast<Nanos>(standing * static_cast<double>(window)),
                                   std::min(alone + window / 8, window));
  if (!surging) return shortened;
  // A surge may not fill the queue to the brim, so that the next slot has room for a bystander's burst.
  return std::min(shortened, slot < surge_yields_until_ ? window / 3 : window * 2 / 3);
}

bool UplinkAdmission::try_grant(UplinkSlot& slot, Attempt& attempt) {
  const protocol::Context& context = parts_.context;
  const protocol::Timing& timing = context.timing;
  const protocol::PlanEntry& entry = attempt.entry;
  const int lane = slot.site->lane;
  if (!parts_.packets.has_room(slot.slot, slot.partner, attempt.packets) && !parts_.admits_everything())
    return false;
  const Nanos cost = attempt.cost(parts_);
  // However many cores are free, one code block runs on one.
  const Nanos longest_task = cost / attempt.shape().code_blocks;
  const Nanos alone = std::max(longest_task, parts_.cores.time_alone(lane, cost, attempt.packets));
  const Nanos window = window_for(slot.slot, entry, attempt.surging, alone);
  const bool fits = alone <= window &&
                    cost <= parts_.cores.room(lane, slot.slot, timing.samples_due + window, attempt.packets);
  if ((!fits || slot.slot == cleared_slot_) && !parts_.admits_everything()) {
    if (!attempt.surging) surge_yields_until_ = slot.slot + kYieldSlots;
    // Smaller blocks would keep the queue too long for this one for ever, so they wait until it has gone.
    if (entry.waited >= kWaitsBeforeSlack && alone > kSlotTime && alone <= window) cleared_slot_ = slot.slot;
    return false;
  }

  attempt.decided = true;
  parts_.sites.to(*slot.site).add_control({slot.slot}, section_of(slot, attempt));
  attempt.reserved = cost;
  // Heartbeats that are already running when the samples come show a crash sooner. They are worth it for a
  // large block.
  if (attempt.shape().code_blocks >= kLargeCodeBlocks) attempt.tie = parts_.peers.assure(slot.partner);
  parts_.cores.reserve(lane, slot.slot, cost, std::max<Nanos>(cost - slot.largest, 0));
  slot.largest = std::max(slot.largest, cost);
  parts_.packets.take(slot.slot, slot.partner, attempt.packets);
  return true;
}

void UplinkAdmission::refuse(UplinkSlot& slot, Attempt& attempt, Counter cause) {
  attempt.decided = true;
  parts_.context.count(cause);
  slot.turned_away |= cause == Counter::refused_cores;
  // A partner that is only late may yet grant the block, and the site follows the first answer.
  const bool partner_may_grant =
      cover_.passed(slot.slot) && (attempt.offered || !slot.is_owner) && !parts_.peers.is_down(slot.partner);
  if (partner_may_grant && !refusals_.passed(slot.slot)) {
    slot.refuse_later(attempt);
  } else {
    send_refusal(slot, attempt);
  }
}

void UplinkAdmission::send_refusal(const UplinkSlot& slot, const Attempt& attempt) {
  parts_.sites.to(*slot.site).add_in({slot.slot}, protocol::Refusal{slot.id_of(attempt).index});
}

void UplinkAdmission::on_offer(const protocol::Offer& offer) {
  if (offers_.size() < kMaxOffers && protocol::is_plausible(offer.attempt.slot)) offers_.push_back(offer);
}

bool UplinkAdmission::settle(protocol::Offer offer) {
  const auto [slot, attempt] =
      find_attempt(slots_, offer.attempt.site, offer.attempt.slot, offer.attempt.index);
  if (attempt == nullptr || slot->missing_entries > 0 || attempt->decided) return true;
  if (slot->is_owner) {
    if (!attempt->offered) return true;
    if (offer.answer == Answer::kTaken) slot->refuse_later(*attempt);
    if (offer.answer == Answer::kDeclined) take_back(*slot, *attempt);
    return true;
  }
  // A server's own sites come first.
  if (!link_.is_settled(slot->slot) && !cover_.passed(slot->slot)) return false;
  open(slot->slot);
  attempt->surging = offer.surging;
  const bool taken = try_grant(*slot, *attempt);
  if (taken) {
    parts_.context.count(Counter::shared_blocks);
    balancer_.on_taken(slot->partner, slot->slot, attempt->reserved);
  } else {
    slot->refuse_later(*attempt);
  }
  offer.answer = taken ? Answer::kTaken : Answer::kDeclined;
  parts_.peers.to(slot->partner, taken ? parts_.before(cover_.time_of(slot->slot)) : parts_.context.now)
      .add(offer);
  return true;
}

void UplinkAdmission::take_back(UplinkSlot& slot, Attempt& attempt) {
  open(slot.slot);
  if (!try_grant(slot, attempt)) refuse(slot, attempt, Counter::refused_cores);
}

void UplinkAdmission::cover(UplinkSlot& slot) {
  if (slot.missing_entries > 0 || slot.attempts.empty()) return;
  // Out of this server's own link bytes: the owner may have spent or lent the site's guarantee.
  if (!slot.admitting) request(slot);
  // The standby has not answered. If it has granted the block after all, the site follows the first grant.
  for (Attempt& attempt : slot.attempts) {
    if (attempt.offered && !attempt.decided) take_back(slot, attempt);
  }
}

void UplinkAdmission::send_waiting_refusals(UplinkSlot& slot) {
  if (!slot.refusals_wait) return;
  for (Attempt& attempt : slot.attempts) {
    if (std::exchange(attempt.refusal_waits, false)) send_refusal(slot, attempt);
  }
}

void UplinkAdmission::count_refused_sites(Slot number) {
  double owned = 0;
  double refused = 0;
  slots_.for_each_in(number, [&](const UplinkSlot& slot) {
    owned += slot.is_owner ? 1 : 0;
    refused += slot.is_owner && slot.turned_away ? 1 : 0;
  });
  refused_sites_ += (refused / std::max(owned, 1.0) - refused_sites_) / kStandingSlots;
}

Nanos UplinkAdmission::on_time() {
  const Nanos wake = cover_.advance(parts_.context.now, [&](Slot number) {
    core_share_ = core_share();
    count_refused_sites(number);

    slots_.for_each_in(number, [&](UplinkSlot& slot) { cover(slot); });
  });
  const Nanos link_wake = link_.on_time();
  std::erase_if(offers_, [&](const protocol::Offer& offer) { return settle(offer); });
  announce();
  const Nanos refusals_wake = refusals_.advance(parts_.context.now, [&](Slot number) {
    slots_.for_each_in(number, [&](UplinkSlot& slot) { send_waiting_refusals(slot); });
  });
  return std::min({wake, refusals_wake, link_wake, parts_.packets.on_time()});
}

}  // namespace ranpool::server
