#include "server/admission/shard_cores.h"

#include <algorithm>
#include <set>

namespace ranpool::server {

namespace {

// An overdue block that has been refused this often no longer waits for the crash test.
constexpr int kStarved = 16;
// Starved blocks can leave a swamped host no slack at all. A carrier as starved goes if it takes no longer.
constexpr double kCrumb = micros(30);
// A burst's packets may take this much of the time that the jobs' window leaves over.
constexpr double kBurstShare = 0.3;
// What receiving a byte of downlink takes, whether or not it is admitted.
constexpr double kNanosPerByteHandedIn = 0.2;
// The share of the cores that is not handed out absorbs a smaller rise of that.
constexpr double kAbsorbedShare = (1 - kCoreUse) / 2;

}  // namespace

ShardCores::ShardCores(const AdmissionSetup& setup)
    : settings_(setup.settings),
      timing_(settings_),
      port_(settings_, setup.books),
      meter_(settings_, setup.books),
      packet_books_(setup.books.slots, settings_.servers),
      packets_(packet_books_, settings_.tdd_pattern),
      owners_(settings_.servers, 1) {
  for (CoreBooks& lane : setup.books.lanes) lanes_.emplace_back(lane, settings_.tdd_pattern);
  while (jobs_.size() < lanes_.size()) jobs_.emplace_back(setup.books.slots);
  std::set<std::pair<int, int>> counted;
  for (int site = 0; site < settings_.sites; ++site) {
    const auto [owner, standby] = setup.map.pair(site);
    if (owner == setup.self || settings_.apart(owner, setup.self)) continue;
    if (counted.emplace(owner.index(), standby.index()).second) ++owners_[standby.index()];
  }
}

void ShardCores::on_queued(int lane, Slot slot, Nanos work) {
  Jobs& jobs = jobs_[lane][slot];
  (work > 0 ? jobs.queued : jobs.ended).add(slot, std::abs(work));
}

// The meter takes several slots to see it, and the uplink that is granted meanwhile would be late.
double ShardCores::follow_handed_in(std::int64_t bytes) {
  const double more = static_cast<double>(bytes) - usually_handed_in_;
  usually_handed_in_ += more / kLoadSlots;
  const double rate = more * kNanosPerByteHandedIn / kSlotTime;
  return meter_.scale() * rate > kAbsorbedShare * settings_.cores_per_server ? rate : 0;
}

void ShardCores::tick(Nanos now, const Measurements& measured, Nanos lag) {
  Nanos booked = 0;
  for (const CoreLedger& lane : lanes_) booked += lane.booked();
  meter_.tick(now, measured, packets_.booked(), booked);
  const Nanos start = slot_start(slot_at(now));
  present_ = competing_at(start);
  port_.tick(slot_at(now));
  const double unmeasured =
      follow_handed_in(std::max(port_.handed_in(slot_at(now) - 1), port_.handed_in(slot_at(now) - 2)));
  const auto left_of = [&](double rate) { return std::max(rate - unmeasured, rate / 2); };
  const Nanos whole = timing_.last_result - timing_.samples_due;
  const Nanos time = std::max(whole - lag, whole / 2);
  const auto queue = static_cast<Nanos>(kQueueShare * static_cast<double>(time));
  const auto lent = static_cast<Nanos>(kLentShare * static_cast<double>(time));
  const Nanos burst = kSlotTime + static_cast<Nanos>(kBurstShare * static_cast<double>(time - queue));
  packets_.advance(present_, meter_.shard_rate(), meter_.shard_rate(), {burst, burst, burst},
                   meter_.behind());
  const int cores = settings_.cores_per_server;
  const auto lanes = static_cast<int>(lanes_.size());
  for (int lane = 0; lane < lanes; ++lane) {
    // The sum starts from what is really left undone, so that errors of estimate do not add up.
    Nanos unfinished = -jobs_[lane][present_].ended.get(present_);
    for (Slot slot = slot_at(start - timing_.last_result) + 1; slot < present_; ++slot)
      unfinished += jobs_[lane][slot].queued.get(slot) - jobs_[lane][slot].ended.get(slot);
    const int own = cores / lanes + (lane < cores % lanes ? 1 : 0);
    lanes_[lane].advance(present_, left_of(meter_.host_rate()) * own / cores,
                         left_of(meter_.crash_rate()) * own / cores,
                         {queue, std::max(time - settings_.silence, queue), time, lent}, unfinished);
  }
}

void ShardCores::look_at(Slot slot) {
  for (CoreLedger& lane : lanes_) lane.look_at(slot);
  packets_.look_at(slot);
  port_.look_at(slot);
  has_granted_ = false;
  for (Slot earlier = std::max(present_, slot - timing_.open_slots / 2); earlier < slot; ++earlier)
    has_granted_ |= port_.own(earlier) > 0;
}

CoreLedger::Block ShardCores::work_of(const Request& request) const {
  if (request.is_recovery)
    return {.work = request.work.all(), .packets = request.work.packets, .can_wait = true};
  return {.work = request.work.all(),
          .packets = request.work.packets,
          .passed_on = request.work.jobs,
          .repeat = (request.largest > 0 ? request.largest : request.work.all()) +
                    2 * idle_beside(settings_, request.code_block),
          .tokens = request.tokens,
          .partner = backer(request.place),
          .owners = request.place.partner ? owners_[request.place.partner.index()] : 1};
}

// The partner's shard has the same packets.
CoreLedger::Block ShardCores::packets_of(const Request& request) const {
  return {.work = request.work.packets,
          .passed_on = request.work.packets,
          .tokens = request.tokens,
          .partner = request.place.partner};
}

std::optional<Cause> ShardCores::refuses_packets(const Request& request) const {
  if (!port_.fits(request)) return Cause::kPort;
  return packets_.fits(packets_of(request)) ? std::nullopt : std::optional(Cause::kCores);
}

std::optional<Cause> ShardCores::try_uplink(const Request& request) {
  CoreLedger& lane = lanes_[request.place.lane];
  const CoreLedger::Block work = work_of(request);
  const std::optional<Cause> cause = refuses_packets(request);
  const auto ends_in_time = [&](Nanos on_one_core, Nanos after) {
    return meter_.scale() * static_cast<double>(on_one_core) + static_cast<double>(after) <
           kCoreUse * static_cast<double>(timing_.last_result - timing_.samples_due);
  };
  // Packets cannot be cut, and a wide block's may be more than a shard ever takes.
  const bool has_shard = !cause || (cause == Cause::kCores && packets_.free() > 0 &&
                                    ends_in_time(request.work.all(), kSlotTime));
  // Blocks are cut to half of what an empty queue takes, so one that has starved goes whatever a partner
  // asks.
  const bool has_starved =
      request.waited == UINT8_MAX || (request.waited >= kStarved && lane.free() > 0 && has_shard);
  // What partners send can keep a queue standing for good on a swamped host, though it grants nothing itself.
  const bool is_hosts_turn = request.waited >= kStarved && !cause && !has_granted_ &&
                             port_.own(request.place.slot) == 0 &&
                             ends_in_time(request.work.all(), kSlotTime);
  if (request.owed && (is_hosts_turn || (has_starved && !lane.has_queue())) && !port_.has_queue() &&
      ends_in_time(request.code_block, 0)) {
    lane.add(work);
  } else if (cause) {
    return cause;
  } else if (!lane.try_add(work)) {
    return Cause::kCores;
  }
  packets_.add(packets_of(request));
  port_.take(request);
  return std::nullopt;
}

std::optional<Cause> ShardCores::try_downlink(const Request& request) {
  const Slot aired = request.place.slot;
  const Slot slot = competing_at(slot_start(aired) + timing_.submitted);
  CoreLedger& lane = lanes_[request.place.lane];
  // An overdue carrier that is the first in its slot goes whatever its size, or a large one never would.
  const bool is_crumb =
      request.waited >= kStarved && meter_.scale() * static_cast<double>(request.work.all()) < kCrumb;
  const bool has_time = (request.owed && !lane.has_downlink(slot) &&
                         (is_crumb || lane.could_start_downlink()) && packets_.could_start_downlink()) ||
                        (request.work.all() <= lane.downlink_room(slot, request.tokens) &&
                         request.work.packets <= packets_.downlink_room(slot, request.tokens));
  const bool fits = has_time && port_.try_downlink(request);
  // Several that do not fit together are asked for again, one by one.
  if (fits || (!has_time && request.largest == 0)) {
    lane.add_downlink(slot, request.work.all(), request.is_conforming(), fits);
    packets_.add_downlink(slot, request.work.packets, request.is_conforming(), fits);
  }
  return fits ? std::nullopt : std::optional(has_time ? Cause::kPort : Cause::kCores);
}

// Whichever server of a pair decodes a block, both handle its packets.
void ShardCores::expect(const SiteSlot& place, Work more) {
  lanes_[place.lane].expect(place.slot, backer(place), more.packets, more.jobs);
  packets_.expect(place.slot, {}, more.packets, 0);
  port_.expect(place.slot, more.bytes);
}

}  // namespace ranpool::server
