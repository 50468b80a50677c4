#include "server/admission/host_cores.h"

#include <algorithm>
#include <utility>

namespace ranpool::server {
namespace {

// A burst's packets may take half of the time that the jobs' window leaves over.
CoreLedger::Windows packet_windows(CoreLedger::Windows jobs) {
  const Nanos time = kSlotTime + (jobs.crash - jobs.queue) / 2;
  return {time, time, time};
}

}  // namespace

HostCores::HostCores(const protocol::Settings& settings, HostShape shape)
    : settings_(settings),
      timing_(settings),
      lanes_(shape.lanes, CoreLedger({}, timing_.open_slots)),
      shards_(shape.shards, Shard{CoreLedger({}, timing_.open_slots)}),
      port_(settings, timing_.open_slots) {}

void HostCores::Unbooked::measure(Nanos now, Nanos spent, double booked_cores) {
  const auto elapsed = static_cast<double>(std::max(now - std::exchange(measured_at_, now), kSlotTime / 2));
  const auto more = static_cast<double>(spent - std::exchange(spent_, spent));
  cores_ += (std::clamp(more / elapsed, 0.0, 1.0) - std::min(booked_cores, 2.0) - cores_) / kLoadSlots;
}

void HostCores::measure(int index, Nanos now, const Measurements& measured) {
  scale_.add(measured.jobs);
  Shard& shard = shards_[index];
  // A poll loop that is behind is wanted for longer than it runs. A stall shows in one slot only.
  const Nanos wait = measured.shortest_wait == kNever ? 0 : measured.shortest_wait;
  shard.behind = std::max<Nanos>(std::min(wait, std::exchange(shard.last_wait, wait)) - kShortWait, 0);
  const double behind = std::min(static_cast<double>(shard.behind) / kSlotTime, 1.0) / 2;
  shard.unbooked.measure(now, measured.overhead,
                         scale() * static_cast<double>(shard.ledger.booked(present_)) / kSlotTime - behind);
  shard.unfinished = measured.unfinished;
}

// Shards do not count by lane, so lanes of their own go by what they have booked.
void HostCores::set_backlog() {
  for (Shard& shard : shards_)
    shard.ledger.set_backlog(static_cast<Nanos>(static_cast<double>(shard.behind) * shard.rate));
  if (lanes_.size() > 1) return;
  Nanos unfinished = 0;
  for (const Shard& shard : shards_) unfinished += shard.unfinished;
  lanes_.front().set_backlog(unfinished);
}

void HostCores::advance(Nanos now, Nanos heartbeats, Nanos lag) {
  scale_.tick();
  double booked = 0;
  for (const CoreLedger& lane : lanes_)
    booked += scale() * static_cast<double>(lane.booked(present_)) / kSlotTime;
  busy_cores_ += (booked - busy_cores_) / kLoadSlots;
  present_ = competing_at(slot_start(slot_at(now)));
  // A host that is swamped by packets must still admit something, or its sites would never be served.
  const auto rate_of = [&](double cores, double unbooked) {
    return std::max(cores - unbooked, cores / kLoadSlots) / scale();
  };
  heartbeats_.measure(now, heartbeats, 0);
  double unbooked = heartbeats_.cores();
  for (Shard& shard : shards_) {
    unbooked += shard.unbooked.cores();
    shard.rate = rate_of(kShardUse, shard.unbooked.cores());
  }

  // A quiet host has yet to show what its polling costs when it has work.
  unbooked += std::max(std::min(kWakingCores, kMostError * unbooked) - busy_cores_, 0.0);
  const int cores = settings_.cores_per_server;
  rate_ = rate_of(kCoreUse * cores, unbooked);
  const Nanos whole = timing_.last_result - timing_.samples_due;
  const Nanos time = std::max(whole - lag, whole / 2);
  const auto queue = static_cast<Nanos>(kQueueShare * static_cast<double>(time));
  const CoreLedger::Windows windows{queue, std::max(time - settings_.silence, queue), time};
  for (Shard& shard : shards_) shard.ledger.advance(present_, shard.rate, packet_windows(windows));
  const auto lanes = static_cast<int>(lanes_.size());
  for (int lane = 0; lane < lanes; ++lane) {
    const int own = cores / lanes + (lane < cores % lanes ? 1 : 0);
    lanes_[lane].advance(present_, rate_ * own / cores, windows);
  }
}

bool HostCores::fits_packets(const Request& request) {
  return port_.fits_uplink(request) &&
         request.work.packets <= shards_[request.place.shard].ledger.room(request.place.slot);
}

bool HostCores::try_uplink(const Request& request) {
  const Place& place = request.place;
  CoreLedger& lane = lanes_[place.lane];
  CoreLedger& shard = shards_[place.shard].ledger;
  // Blocks are cut to half of what an empty queue takes, so this one goes whatever a partner is asking.
  const bool has_waited_enough =
      request.tokens >= 1 && request.is_overdue() && lane.is_clear(place.slot) &&
      scale() * static_cast<double>(request.code_block) <
          kCoreUse * static_cast<double>(timing_.last_result - timing_.samples_due);
  const Nanos repeat = request.work.all() + 2 * idle_beside(settings_, request.code_block);
  const CoreLedger::Block all{place.slot,     request.work.all(), repeat,
                              request.tokens, backer(place),      request.work.packets};
  const CoreLedger::Block packets{place.slot, request.work.packets, 0, request.tokens};
  if (!has_waited_enough && !(lane.fits(all) && shard.fits(packets) && port_.fits_uplink(request)))
    return false;
  lane.add_block(all);
  shard.add_block(packets);
  port_.add_uplink(request);
  return true;
}

bool HostCores::try_downlink(const Request& request) {
  const Slot slot = competing_at(slot_start(request.place.slot) + timing_.submitted);
  CoreLedger& lane = lanes_[request.place.lane];
  CoreLedger& shard = shards_[request.place.shard].ledger;
  const bool fits = request.funded && port_.fits_downlink(request) &&
                    request.work.all() <= lane.downlink_room(slot, request.tokens) &&
                    request.work.packets <= shard.downlink_room(slot, request.tokens);
  if (request.funded) {
    lane.add_downlink(slot, request.work.all(), request.is_conforming(), fits);
    shard.add_downlink(slot, request.work.packets, request.is_conforming(), fits);
  }
  if (fits) port_.add_downlink(request);
  return fits;
}

// Whichever server of a pair decodes a block, both handle its packets.
void HostCores::expect(const Place& place, Work more) {
  lanes_[place.lane].add_packets(place.slot, more.packets);
  if (backer(place)) lanes_[place.lane].add_takeover(place.slot, place.partner, more.jobs);
  shards_[place.shard].ledger.add(place.slot, more.packets);
  port_.expect(place.slot, more.bytes);
}

Nanos HostCores::uplink_packets(int shard) const {
  const Shard& of = shards_[shard];
  return static_cast<Nanos>(std::min(of.rate, rate_) * kSlotTime - of.ledger.downlink_forecast());
}

}  // namespace ranpool::server
