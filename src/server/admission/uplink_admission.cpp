#include "server/admission/uplink_admission.h"

#include "protocol/recovery_messages.h"

#include <cmath>

namespace ranpool::server {
namespace {

// The index of a request that is for no attempt.
constexpr std::uint16_t kRecords = UINT16_MAX;
constexpr std::uint32_t kMostRecordBytes = 1 << 20;
using node::Counter;
using Answer = Request::Answer;

// A site's plan, its marks and the headers of its last datagram cross the link whatever is granted.
constexpr std::int64_t kMessageBytesPerSite = 520;
constexpr std::int64_t kMessageBytesPerBlock = wire_size<protocol::PlanEntry>() + wire_size<protocol::Mark>();
constexpr std::size_t kMaxOffers = 8192;

}  // namespace

UplinkAdmission::UplinkAdmission(const Parts& parts, UplinkSlots& slots, Store& store)
    : parts_(parts),
      slots_(slots),
      store_(store),
      pair_(parts, slots),
      shares_(parts.context.settings.share_between_servers &&
              parts.context.settings.policy == protocol::Policy::kPooled),
      cover_(parts.context.timing.cover_admission, 2),
      refusals_(kSlotTime, 2) {
  requests_.reserve(protocol::Settings::kMaxBlocksPerPlan);
  offers_.reserve(kMaxOffers);
}

fronthaul::Section UplinkAdmission::section_of(const UplinkSlot& slot, const Attempt& attempt) const {
  const protocol::Settings& settings = parts_.context.settings;
  const protocol::PlanEntry& entry = attempt.entry;
  return {static_cast<std::uint16_t>(slot.id_of(attempt).index |
                                     (slot.is_owner ? 0 : protocol::kGrantedByStandby)),
          entry.first_prb,
          entry.prbs,
          static_cast<std::uint8_t>(settings.carrier_of(entry.block.user) % settings.carriers_per_site),
          static_cast<std::uint8_t>(protocol::uplink_width(settings, entry.mcs)),
          fronthaul::Direction::kUplink,
          static_cast<std::uint8_t>(settings.phy.streams())};
}

void UplinkAdmission::measure(Attempt& attempt) const {
  const protocol::Settings& settings = parts_.context.settings;
  const phy::BlockShape& shape = attempt.shape();
  attempt.link_bytes =
      static_cast<std::int32_t>(protocol::uplink_bytes(settings, attempt.entry.prbs, attempt.entry.mcs));
  const std::int64_t samples = attempt.link_bytes / settings.uplink_copies;
  // The block itself goes to one of the two.
  attempt.work = {phy::expected_decode_cost(settings.phy, attempt.entry.prbs, attempt.entry.mcs),
                  uplink_packets(settings, samples, shape.bytes), samples + shape.bytes / 2};
  attempt.code_blocks = shape.code_blocks;
  const Nanos each = attempt.work.jobs / shape.code_blocks;
  const Nanos most =
      parts_.admission.outlook().largest_block - attempt.work.packets - idle_beside(settings, each);
  // Code blocks that all run at once take no longer than one.
  if (attempt.work.jobs > most && shape.code_blocks > settings.cores_per_server / 2) {
    attempt.code_blocks =
        static_cast<std::uint8_t>(std::max<Nanos>(most / each, std::max(settings.cores_per_server / 2, 1)));
    attempt.work.jobs = each * attempt.code_blocks;
  }
  attempt.work.jobs += kPerJob;
}

void UplinkAdmission::on_plan(UplinkSlot& slot) {
  parts_.admission.host().hear(slot.site->index, slot_at(parts_.context.now));
  for (const Attempt& attempt : slot.attempts) slot.asked += attempt.work;
  if (slot.is_owner || (!slot.admitting && parts_.peers.is_down(slot.partner))) {
    request(slot);
  } else {
    pair_.on_plan(slot);
  }
  if (!slot.is_owner) parts_.admission.host().on_partners_plan(slot.slot);
}

Request UplinkAdmission::request_for(const UplinkSlot& slot, const Attempt& attempt) const {
  return {.place = slot.place(parts_),
          .work = attempt.work,
          .code_block = attempt.work.jobs / attempt.code_blocks,
          .bytes = attempt.link_bytes,
          .index = slot.id_of(attempt).index,
          .waited = attempt.entry.waited};
}

// Blocks that are decoded again are the site's oldest, and so go before its others.
Request UplinkAdmission::request_for_records(const UplinkSlot& slot) const {
  constexpr int kTypicalPrbs = 32;
  constexpr int kTypicalMcs = 14;
  const protocol::Settings& settings = parts_.context.settings;
  const std::int64_t bytes = std::min(std::exchange(slot.site->record_bytes, 0), kMostRecordBytes);
  const Nanos jobs = phy::expected_decode_cost(settings.phy, kTypicalPrbs, kTypicalMcs) * bytes /
                     protocol::uplink_bytes(settings, kTypicalPrbs, kTypicalMcs);
  return {.place = slot.place(parts_),
          .work = {jobs, uplink_packets(settings, bytes, 0), bytes},
          .bytes = static_cast<std::int32_t>(bytes),
          .index = kRecords,
          .waited = UINT8_MAX - 1};
}

void UplinkAdmission::request(UplinkSlot& slot) {
  slot.admitting = true;
  if (!slot.is_owner) pair_.take_over(slot);
  // With one server left nothing can be acknowledged, so nothing is worth sending.
  const bool has_partner = parts_.peers.can_hold(slot.partner);
  const bool is_alone = !has_partner && !parts_.peers.holder_for(slot.site->index, {}, {});
  const bool may_offer = shares_ && slot.is_owner && has_partner;
  requests_.clear();
  for (Attempt& attempt : slot.attempts) {
    if (attempt.decided) continue;
    if (is_alone || !store_.has_room(attempt.entry)) {
      refuse(slot, attempt, is_alone ? Counter::refused_alone : Counter::refused_memory);
      continue;
    }
    // A block that is decoded in parts stays where its progress is. So does one that has waited as long as
    // can be told, since the standby may go on declining it.
    requests_.emplace_back(request_for(slot, attempt)).may_offer = may_offer && !attempt.is_cut() &&
                                                                   attempt.entry.waited < UINT8_MAX &&
                                                                   attempt.work.jobs > attempt.work.packets;
  }
  HostAdmission::Posting posting{.direction = Direction::kUplink, .place = slot.place(parts_)};
  if (slot.is_owner) {
    posting.message_bytes = parts_.context.settings.uplink_copies *
                            (kMessageBytesPerSite + kMessageBytesPerBlock * std::ssize(slot.attempts));
    posting.most_packets = pair_.most_packets(slot);
  }
  slot.unanswered = requests_.size();
  if (slot.is_owner && slot.site->record_bytes > 0) requests_.push_back(request_for_records(slot));
  parts_.admission.post(posting, requests_);
}

void UplinkAdmission::on_answers(std::span<const Request> answers) {
  for (const Request& request : answers) {
    if (request.index == kRecords && request.answer == Answer::kGranted) {
      parts_.sites.to(*parts_.sites.find(request.place.site))
          .add(protocol::RecordBytes{static_cast<std::uint32_t>(request.bytes), request.place.slot});
    }
    const auto [slot, attempt] = find_attempt(slots_, request.place.site, request.place.slot, request.index);
    if (attempt == nullptr) continue;
    // The standby covers until it is told, so it is told only of a whole answer.
    if (--slot->unanswered == 0) on_decided(*slot);
    if (attempt->decided) continue;
    if (request.answer == Answer::kGranted) {
      grant(*slot, *attempt);
    } else if (request.answer == Answer::kOffered) {
      attempt->offered = true;
      slot->refuse_later(*attempt);
      parts_.peers.to(slot->partner, parts_.context.now)
          .add(protocol::Offer{slot->id_of(*attempt),
                               static_cast<std::uint8_t>(std::ceil(request.tokens * UINT8_MAX))});
    } else {
      refuse(*slot, *attempt,
             request.answer == Answer::kNoLink ? Counter::refused_link : Counter::refused_cores);
    }
  }
}

void UplinkAdmission::on_decided(UplinkSlot& slot) {
  if (!std::exchange(slot.listed, true)) decided_.push_back(&slot);
}

void UplinkAdmission::grant(UplinkSlot& slot, Attempt& attempt) {
  attempt.decided = true;
  slot.granted += attempt.work;
  const Nanos by = slot.is_owner ? slot_start(slot.slot) + parts_.context.timing.grants : kLongAgo;
  parts_.sites.to(*slot.site, by).add_control({slot.slot}, section_of(slot, attempt));
}

void UplinkAdmission::refuse(UplinkSlot& slot, Attempt& attempt, Counter cause) {
  attempt.decided = true;
  parts_.context.count(cause);
  // An owner that is only late may yet grant the block, and the site follows the first answer.
  if (!slot.is_owner && !parts_.peers.is_down(slot.partner) && !refusals_.passed(slot.slot)) {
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
  if (attempt == nullptr || slot->missing_entries > 0 || slot->is_owner != offer.declined) return true;
  HostAdmission& host = parts_.admission.host();
  if (slot->is_owner) {
    if (!std::exchange(attempt->offered, false) || !std::exchange(attempt->refusal_waits, false)) return true;
  } else if (attempt->decided) {
    return true;
  } else if (!cover_.passed(slot->slot) && !host.room_after(slot->slot)) {
    return false;  // a server's own sites come first
  }

  Request request = request_for(*slot, *attempt);
  request.tokens = static_cast<float>(offer.tokens) / UINT8_MAX;
  if (host.try_take(request)) {
    if (!slot->is_owner) parts_.context.count(Counter::shared_blocks);
    grant(*slot, *attempt);
    on_decided(*slot);
  } else if (slot->is_owner) {
    refuse(*slot, *attempt, Counter::refused_cores);
  } else {
    slot->refuse_later(*attempt);
    offer.declined = true;
    parts_.peers.to(slot->partner, parts_.context.now).add(offer);
  }
  return true;
}

void UplinkAdmission::send_waiting_refusals(UplinkSlot& slot) {
  if (!slot.refusals_wait) return;
  for (Attempt& attempt : slot.attempts) {
    if (std::exchange(attempt.refusal_waits, false)) send_refusal(slot, attempt);
  }
}

Nanos UplinkAdmission::on_time() {
  const Nanos now = parts_.context.now;
  // Out of this server's own link bytes: the owner may have spent or lent the site's guarantee.
  const Nanos cover_wake = cover_.advance(now, [&](Slot number) {
    slots_.for_each_in(number, [&](UplinkSlot& slot) {
      // A silent owner's grants may have been waiting for company.
      const bool is_silent =
          slot.partner_restarted || parts_.peers.is_absent(slot.partner) ||
          parts_.peers.heard(slot.partner) < slot_start(number) + parts_.context.timing.grants;
      const bool is_open = !slot.admitting || (!slot.is_owner && is_silent);
      if (is_open && slot.missing_entries == 0 && !slot.attempts.empty()) request(slot);
    });
  });
  const Nanos answers_wake = parts_.admission.collect(
      Direction::kUplink, [&](std::span<const Request> answers) { on_answers(answers); });
  std::erase_if(offers_, [&](const protocol::Offer& offer) { return settle(offer); });
  for (UplinkSlot* slot : decided_) {
    slot->listed = false;
    pair_.tell(*slot, parts_.before(cover_.time_of(slot->slot)));
  }
  decided_.clear();
  const Nanos refusals_wake = refusals_.advance(now, [&](Slot number) {
    slots_.for_each_in(number, [&](UplinkSlot& slot) { send_waiting_refusals(slot); });
  });
  return std::min({cover_wake, answers_wake, refusals_wake, pair_.on_time()});
}

}  // namespace ranpool::server
