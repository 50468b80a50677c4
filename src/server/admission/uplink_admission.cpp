#include "server/admission/uplink_admission.h"

#include <cmath>

#include "base/random.h"
#include "phy/decode_cost.h"
#include "protocol/block_limit.h"
#include "protocol/limit_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/refusal_counters.h"

namespace ranpool::server {
namespace {

// The index of a request that is for no attempt.
constexpr std::uint16_t kRecords = UINT16_MAX;
constexpr std::uint32_t kMostRecordBytes = 1 << 20;
using node::Counter;
using Answer = Request::Answer;
using State = AttemptAdmission::State;

// Its entry in the plan and its mark cross the link whether or not it is granted.
constexpr std::size_t kMaxOffers = 8192;
constexpr Nanos kOfferPoll = micros(50);

// A refusal must reach the site within its slot. Most of the time for that is left to a busy shard's round.
Nanos last_refusal(const protocol::Context& context) {
  const Nanos cover = context.timing.cover_admission;
  return cover + (kSlotTime - context.settings.fibre_delay - cover) / 4;
}

// A block is refused only in uplink slots, but starves in all. The top count must stay a real one.
std::uint8_t slots_waited(std::string_view tdd_pattern, std::uint8_t refusals) {
  const auto uplink_slots = std::ranges::count(tdd_pattern, 'U');
  if (uplink_slots == 0 || refusals == UINT8_MAX) return refusals;
  return static_cast<std::uint8_t>(
      std::min<std::int64_t>(refusals * std::ssize(tdd_pattern) / uplink_slots, UINT8_MAX - 1));
}

// Each earlier reception is estimated and demapped again, and demapping is about half of a code block's time.
phy::DecodeCost cost_with_combining(const phy::Config& config, const phy::Pusch& pusch) {
  phy::DecodeCost cost = phy::decode_cost(config, pusch);
  if (config.kind == phy::Config::Kind::kTunable) return cost;
  cost.estimation += cost.estimation * pusch.transmission;
  cost.code_block += cost.code_block * pusch.transmission / 2;
  return cost;
}

// The sites that have waited longest are the last that a standby refuses.
std::int64_t claim_to_port(const UplinkSlot& slot) {
  std::int64_t waited = 0;
  for (const Attempt& attempt : slot.attempts) waited = std::max<std::int64_t>(waited, attempt.entry.waited);
  return (waited + 1) << 24 | static_cast<std::int64_t>(mix(slot.slot, slot.site->index) >> 40);
}

// A standby takes or refuses a plan whole.
bool fits_disk(const UplinkSlot& slot, Store& store) {
  std::int64_t bytes = 0;
  int waited = 0;
  for (const Attempt& attempt : slot.attempts) {
    bytes += attempt.pusch.pdu.tb_size;
    waited = std::max<int>(waited, attempt.entry.waited);
  }
  return slot.attempts.empty() || store.disk_admits(bytes, waited);
}

}  // namespace

UplinkAdmission::UplinkAdmission(const Parts& parts, UplinkSlots& slots, Store& store)
    : parts_(parts),
      policy_(parts.admission.policy()),
      slots_(slots),
      store_(store),
      shares_(parts.context.settings.share_between_servers &&
              parts.context.settings.policy == protocol::Policy::kPooled),
      grants_(parts.context.timing.grants, 2),
      cover_(parts.context.timing.cover_admission, 2),
      refusals_(last_refusal(parts.context), 2) {
  requests_.reserve(protocol::Settings::kMaxBlocksPerPlan);
  offers_.reserve(kMaxOffers);
  borne_.reserve(parts.context.settings.sites);
}

fronthaul::Section UplinkAdmission::section_of(const UplinkSlot& slot, const Attempt& attempt) {
  fronthaul::Section section = attempt.section;
  section.id = slot.id_of(attempt).index | (slot.is_owner ? 0 : protocol::kGrantedByStandby);
  return section;
}

void UplinkAdmission::measure(Attempt& attempt) const {
  const protocol::Settings& settings = parts_.context.settings;
  const int block_bytes = attempt.pusch.pdu.tb_size;
  const phy::DecodeCost cost = cost_with_combining(settings.phy, attempt.pusch);
  attempt.link_bytes = static_cast<std::int32_t>(protocol::uplink_bytes(settings, attempt.pusch));
  const std::int64_t samples = attempt.link_bytes / settings.uplink_copies;
  // The block itself goes to one of the two.
  attempt.work = {cost.total(), uplink_packets(settings, samples, block_bytes), samples + block_bytes / 2};
  attempt.serial = cost.serial() + copying(block_bytes);
  attempt.code_blocks = static_cast<std::uint16_t>(cost.code_blocks);
  // Each part costs all of the block's packets and estimation, so smaller ones would win little and take very
  // many attempts.
  const Nanos idle = cost.code_block * (settings.cores_per_server - 1);
  const Nanos most = std::max(policy_.largest_block() - cost.estimation - idle, attempt.work.packets / 2);
  if (cost.code_block * cost.code_blocks > most) {
    // Code blocks that all run at once take no longer than one.
    const Nanos part = std::max<Nanos>({most / cost.code_block, settings.cores_per_server / 2, 1});
    attempt.code_blocks = static_cast<std::uint16_t>(std::min<Nanos>(part, cost.code_blocks));
    attempt.work.jobs = cost.estimation + cost.code_block * attempt.code_blocks;
  }
  attempt.work.jobs += kPerJob;
}

void UplinkAdmission::on_plan(UplinkSlot& slot) {
  SlotAdmission& admission = slot.admission;
  for (const Attempt& attempt : slot.attempts) admission.asked += attempt.work;
  slot.site->heard_owner = !slot.is_owner && slot.site_hears_partner ? slot.partner : NodeId();
  if (slot.is_owner || (!admission.in_hand && parts_.peers.is_absent(slot.partner)))
    return request(slot, true);
  policy_.on_partners_plan(slot.slot);
  // The owner knows nothing of this disk.
  if (parts_.context.settings.acks_after_disk() && !fits_disk(slot, store_)) return bar(slot, Cause::kDisk);
  if (!admission.told) expect(slot, admission.asked, false);
}

void UplinkAdmission::expect(UplinkSlot& slot, Work work, bool has_told) const {
  const Work before = std::exchange(slot.admission.partners, work);
  const Work was_unsure = std::exchange(slot.admission.told, has_told) ? Work{} : before;
  if (work.all() > 0 || before.all() > 0)
    policy_.expect(slot.place(), work - before, (has_told ? Work{} : work) - was_unsure);
}

Request UplinkAdmission::request_for(const UplinkSlot& slot, const Attempt& attempt) const {
  return {.place = slot.place(),
          .work = attempt.work,
          .serial = attempt.serial,
          .bytes = attempt.link_bytes,
          .index = slot.id_of(attempt).index,
          .waited = slots_waited(parts_.context.settings.tdd_pattern, attempt.entry.waited)};
}

Request UplinkAdmission::request_for_records(const UplinkSlot& slot) const {
  constexpr int kTypicalPrbs = 32;
  constexpr int kTypicalMcs = 14;
  const protocol::Settings& settings = parts_.context.settings;
  const std::int64_t bytes = std::min(std::exchange(slot.site->record_bytes, 0), kMostRecordBytes);
  const phy::Pusch typical = phy::make_pusch(settings.phy.carrier(), 0, 0, {0, kTypicalPrbs, kTypicalMcs});
  const Nanos jobs = phy::cost(settings.phy, typical) * bytes / protocol::uplink_bytes(settings, typical);
  return {.place = slot.place(),
          .work = {jobs, uplink_packets(settings, bytes, 0), bytes},
          .bytes = static_cast<std::int32_t>(bytes),
          .index = kRecords,
          .is_recovery = true};
}

void UplinkAdmission::request(UplinkSlot& slot, bool is_new) {
  slot.admission.in_hand = true;
  // With one server left nothing can be acknowledged, so nothing is worth sending.
  const bool has_partner = parts_.peers.can_hold(slot.partner);
  const bool is_alone = !has_partner && !parts_.peers.holder_for(slot.site->index, {}, {});
  const bool has_warrant = parts_.sites.warrants().admits(slot.site->index, slot.run);
  const bool may_offer = shares_ && slot.is_owner && has_partner;
  requests_.clear();
  for (Attempt& attempt : slot.attempts) {
    if (attempt.admission.state != State::kOpen) continue;
    if (!has_warrant || is_alone || !store_.has_room(attempt.id(), attempt.entry.above_mark)) {
      refuse(slot, attempt, !has_warrant ? Cause::kWarrant : is_alone ? Cause::kAlone : Cause::kMemory);
      continue;
    }
    if (!store_.disk_admits(attempt.pusch.pdu.tb_size, attempt.entry.waited)) {
      refuse(slot, attempt, Cause::kDisk);
      continue;
    }
    // A block that is decoded in parts stays where its progress is. So does one that has waited as long as
    // can be told, since the standby may go on declining it.
    requests_.emplace_back(request_for(slot, attempt)).may_offer =
        may_offer && !attempt.is_cut() && !attempt.partner_lacks_parts && attempt.entry.waited < UINT8_MAX &&
        attempt.work.jobs > attempt.work.packets;
  }
  const std::int64_t message_bytes =
      parts_.context.settings.uplink_copies *
      (protocol::kUplinkBytesPerSite + protocol::kMessageBytesPerBlock * std::ssize(slot.attempts));
  std::int64_t plan_bytes = message_bytes;
  for (const Attempt& attempt : slot.attempts) plan_bytes += attempt.link_bytes;
  Posting posting{.direction = Direction::kUplink,
                  .place = slot.place(),
                  .plan_bytes = plan_bytes,
                  .waiting = slot.waiting};
  // An owner that is silent only to this server has brought the site's share of the link itself.
  if (is_new && (slot.is_owner || !slot.site_hears_partner)) posting.message_bytes = message_bytes;
  slot.admission.unanswered = requests_.size();
  if (slot.is_owner && slot.site->record_bytes > 0) requests_.push_back(request_for_records(slot));
  policy_.post(posting, requests_);
}

void UplinkAdmission::on_answer(const Request& request) {
  if (request.index == kRecords && request.answer == Answer::kGranted) {
    parts_.sites.to(*parts_.sites.find(request.place.site))
        .add(protocol::RecordBytes{static_cast<std::uint32_t>(request.bytes), request.place.slot});
  }
  const auto [slot, attempt] = find_attempt(slots_, request.place.site, request.place.slot, request.index);
  if (attempt == nullptr) return;
  SlotAdmission& admission = slot->admission;
  RANPOOL_INVARIANT(parts_.context, "admission answers a request once", admission.unanswered > 0);
  --admission.unanswered;
  admission.has_news = true;
  if (attempt->admission.state != State::kOpen) return;
  if (request.answer == Answer::kGranted) {
    grant(*slot, *attempt);
  } else if (request.answer == Answer::kOffered) {
    attempt->admission = {State::kOffered, Cause::kCores,
                          static_cast<std::uint8_t>(std::ceil(request.tokens * UINT8_MAX))};
    admission.refusals_wait = true;
    parts_.peers.to(slot->partner, parts_.context.now)
        .add(protocol::Offer{slot->id_of(*attempt), attempt->admission.tokens});
  } else {
    refuse(*slot, *attempt, request.cause);
  }
  // The standby expects too much of a plan that was not all granted.
  if (grants_.passed(slot->slot) || request.answer == Answer::kRefused) tell_now(*slot);
}

void UplinkAdmission::grant(UplinkSlot& slot, Attempt& attempt) {
  attempt.admission.state = State::kAnswered;
  attempt.admission.is_granted = true;
  const Nanos by = slot.is_owner ? grants_.time_of(slot.slot) : kLongAgo;
  if (slot.admission.granted.all() == 0) {
    if (const protocol::SampleWindow window = policy_.samples(slot.slot); window != protocol::SampleWindow{})
      parts_.sites.to(*slot.site, by).add(protocol::Pace{slot.slot, window});
  }
  slot.admission.granted += attempt.work;
  parts_.sites.to(*slot.site, by).add_control({slot.slot}, section_of(slot, attempt));
  if (!slot.is_owner) tell_now(slot);
}

void UplinkAdmission::refuse(UplinkSlot& slot, Attempt& attempt, Cause cause) {
  attempt.admission = {State::kRefusalWaits, cause};
  parts_.context.count(protocol::counters_of(cause).at_server);
  // An owner that the site hears may yet grant the block, and the site follows the first answer.
  if (!slot.is_owner && slot.site_hears_partner && !cover_.passed(slot.slot)) {
    slot.admission.refusals_wait = true;
  } else {
    send_refusal(slot, attempt);
  }
}

void UplinkAdmission::send_refusal(const UplinkSlot& slot, Attempt& attempt) {
  attempt.admission.state = State::kAnswered;
  parts_.sites.to(*slot.site)
      .add_in({slot.slot}, protocol::Refusal{slot.id_of(attempt).index, attempt.admission.cause});
}

void UplinkAdmission::on_offer(const protocol::Offer& offer) {
  if (offers_.size() >= kMaxOffers || !protocol::is_plausible(offer.attempt.slot)) return;
  offers_.push_back(offer);
  const auto [slot, attempt] =
      find_attempt(slots_, offer.attempt.site, offer.attempt.slot, offer.attempt.index);
  if (attempt == nullptr || slot->missing_entries > 0 || slot->is_owner || slot->admission.told ||
      attempt->admission.state != State::kOpen)
    return;
  // At once, so that the first offer is not judged beside the others. A message may come twice.
  if (!std::exchange(attempt->admission.is_offered_here, true))
    expect(*slot, slot->admission.partners - attempt->work, false);
}

bool UplinkAdmission::settle(const protocol::Offer& offer) {
  const auto [slot, attempt] =
      find_attempt(slots_, offer.attempt.site, offer.attempt.slot, offer.attempt.index);
  if (attempt == nullptr || slot->missing_entries > 0 || slot->is_owner != offer.declined ||
      attempt->admission.state != (slot->is_owner ? State::kOffered : State::kOpen))
    return true;
  // A server's own sites come first.
  if (!slot->is_owner && !cover_.passed(slot->slot) && !policy_.is_settled(slot->slot, parts_.context.now))
    return false;
  take(*slot, *attempt, offer);
  return true;
}

void UplinkAdmission::take(UplinkSlot& slot, Attempt& attempt, protocol::Offer offer) {
  Request request = request_for(slot, attempt);
  request.tokens = static_cast<float>(offer.tokens) / UINT8_MAX;
  policy_.take_offer(request);
  if (request.answer == Answer::kGranted) {
    if (!slot.is_owner) parts_.context.count(Counter::shared_blocks);
    grant(slot, attempt);
    slot.admission.has_news = true;
    if (grants_.passed(slot.slot)) tell_now(slot);
  } else if (slot.is_owner) {
    policy_.on_offer_failed(request);
    refuse(slot, attempt, request.cause);
  } else {
    // In case the owner's answer does not reach the site.
    attempt.admission = {State::kRefusalWaits, request.cause};
    slot.admission.refusals_wait = true;
    parts_.peers.to(slot.partner, parts_.context.now).add(protocol::Offer{offer.attempt, offer.tokens, true});
  }
}

void UplinkAdmission::tell_now(UplinkSlot& slot) {
  slot.admission.has_news = true;
  if (urgent_.empty() || urgent_.back() != &slot) urgent_.push_back(&slot);
}

// The standby covers until it is told, so it is told only of a whole answer that has left.
void UplinkAdmission::tell(UplinkSlot& slot) const {
  SlotAdmission& admission = slot.admission;
  if (admission.unanswered > 0 || !std::exchange(admission.has_news, false)) return;
  parts_.peers.to(slot.partner, parts_.before(cover_.time_of(slot.slot)))
      .add(protocol::SlotLoad{slot.slot, static_cast<std::uint16_t>(slot.site->index),
                              on_wire(admission.granted.jobs), on_wire(admission.granted.packets)});
}

// It mostly rides with the grants, or with the downlink.
void UplinkAdmission::hasten(const UplinkSlot& slot) const {
  if (!slot.is_owner || slot.attempts.empty()) return;
  if (const Nanos length = policy_.haste(slot.slot); length > 0)
    parts_.sites.to(*slot.site, refusals_.time_of(slot.slot)).add(protocol::Haste{slot.slot, length});
}

void UplinkAdmission::on_load(NodeId partner, const protocol::SlotLoad& load) {
  UplinkSlot* slot = slots_.find(load.site, load.slot);
  if (slot == nullptr || slot->partner != partner) return;
  SlotAdmission& admission = slot->admission;
  // Its grants only add up, so a message that says less is an old one.
  const Work told = admission.told ? admission.partners : Work{};
  const Work& asked = admission.asked;
  const Nanos packets = std::max<Nanos>(load.packets, told.packets);
  const double share =
      std::min(static_cast<double>(packets + 1) / static_cast<double>(asked.packets + 1), 1.0);
  expect(*slot,
         {std::max<Nanos>(load.jobs, told.jobs), packets,
          admission.is_barred || packets == 0 ? 0 : (asked * share).bytes},
         true);
  admission.in_hand |= !slot->is_owner;
  if (!slot->is_owner && admission.partners.bytes > 0) policy_.claim_port(slot->slot, claim_to_port(*slot));
}

// Each of the pair now answers what the other has not.
void UplinkAdmission::cover(UplinkSlot& slot) {
  if (slot.missing_entries > 0 || slot.attempts.empty()) return;
  // An owner's answer has left by now, and a busy shard's next round may end too late for the site.
  if (slot.admission.refusals_wait) {
    for (Attempt& attempt : slot.attempts) {
      if (attempt.admission.state == State::kRefusalWaits) send_refusal(slot, attempt);
    }
  }
  // The owner's work stays expected, since its grants may have left.
  if (!slot.admission.in_hand) return request(slot, false);
  if (!slot.is_owner || !slot.admission.refusals_wait || slot.admission.told) return;
  for (Attempt& attempt : slot.attempts) {
    if (attempt.admission.state == State::kOffered) take(slot, attempt, {.tokens = attempt.admission.tokens});
  }
}

void UplinkAdmission::guard(Slot number) {
  const bool is_port_full = policy_.overfills_port(number, 0, -1);
  // A whole plan is too much to take from a site that has no backlog, for a margin of the cores.
  const auto surges = [](const UplinkSlot& slot) { return slot.waiting > 0 && slot.admission.told; };
  borne_.clear();
  slots_.for_each_in(number, [&](UplinkSlot& slot) {
    if (!slot.is_owner && slot.admission.partners.bytes > 0 && (is_port_full || surges(slot)))
      borne_.push_back(&slot);
  });
  std::ranges::sort(borne_, {}, [](const UplinkSlot* slot) { return claim_to_port(*slot); });
  for (UplinkSlot* slot : borne_) {
    const std::int64_t claim = claim_to_port(*slot);
    if (is_port_full && policy_.overfills_port(number, slot->admission.partners.bytes, claim)) {
      bar(*slot, Cause::kPort);
    } else if (surges(*slot) && policy_.overdraws_cores(slot->place(), claim)) {
      bar(*slot, Cause::kCores);
    }
  }
}

void UplinkAdmission::bar(UplinkSlot& slot, Cause cause) {
  // Cores that are not short keep their time, in case the site does not hear this.
  const Work& was = slot.admission.partners;
  expect(slot, cause == Cause::kPort ? Work{was.jobs, was.packets, 0} : Work{}, slot.admission.told);
  slot.admission.in_hand = slot.admission.is_barred = true;
  parts_.context.count(protocol::counters_of(cause).at_server, std::ssize(slot.attempts));
  parts_.sites.to(*slot.site).add_in({slot.slot}, protocol::Refusal{protocol::kWholePlan, cause});
}

Nanos UplinkAdmission::on_time() {
  const Nanos now = parts_.context.now;
  const auto always = [](const UplinkSlot& /*slot*/) { return true; };
  const auto each_slot = [&](SlotTimer& timer, const auto& wants, const auto& visit) {
    return slots_.advance(
        timer, now, [&](Slot number) { slots_.for_each_in(number, visit); }, wants);
  };
  const auto cover_all = [&](Slot number) {
    guard(number);
    slots_.for_each_in(number, [&](UplinkSlot& slot) { cover(slot); });
  };
  Nanos wake = slots_.advance(cover_, now, cover_all, always);
  wake = std::min(wake, parts_.admission.collect(Direction::kUplink, [&](std::span<const Request> answers) {
    for (const Request& request : answers) on_answer(request);
  }));
  std::erase_if(offers_, [&](const protocol::Offer& offer) { return settle(offer); });
  if (!offers_.empty()) wake = std::min(wake, now + kOfferPoll);
  for (UplinkSlot* slot : urgent_) {
    parts_.sites.hurry(*slot->site);
    tell(*slot);
  }
  urgent_.clear();
  wake = std::min(wake, each_slot(grants_, always, [&](UplinkSlot& slot) {
                    hasten(slot);
                    tell(slot);
                  }));
  const auto refusals_wait = [](const UplinkSlot& slot) { return slot.admission.refusals_wait; };
  return std::min(wake, each_slot(refusals_, refusals_wait, [&](UplinkSlot& slot) {
                    if (!slot.admission.refusals_wait) return;
                    for (Attempt& attempt : slot.attempts) {
                      const State state = attempt.admission.state;
                      if (state == State::kOffered || state == State::kRefusalWaits)
                        send_refusal(slot, attempt);
                    }
                  }));
}

}  // namespace ranpool::server
