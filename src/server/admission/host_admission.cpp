#include "server/admission/host_admission.h"

#include <atomic>
#include <mutex>

#include "base/spin_lock.h"
#include "protocol/composer.h"
#include "server/admission/answers.h"
#include "server/admission/host_cores.h"
#include "server/admission/link_arbiter.h"
#include "server/admission/link_governor.h"
#include "server/admission/token_buckets.h"

namespace ranpool::server {
namespace {

using Answer = Request::Answer;
using Lock = std::scoped_lock<SpinLock>;

/// Lists grow beyond this only when most of the other servers are dead.
std::size_t usual_requests(const protocol::Settings& settings) {
  const int sites = std::min(settings.sites, 2 * (settings.sites / settings.servers + 1));
  return static_cast<std::size_t>(sites) *
         std::min(settings.users_per_site(), protocol::Settings::kMaxBlocksPerPlan);
}

/// The baseline: grants all that is asked, and leaves no time for hedges.
class OpenAdmission final : public HostAdmission {
 public:
  OpenAdmission(const protocol::Settings& settings, HostShape shape)
      : answers_(shape.shards, usual_requests(settings)) {}

  // A shard touches only its own answers, so there is no lock.
  void post(const Posting& posting, std::span<Request> requests) override {
    for (const Request& request : requests) answers_.add(posting.direction, request, Answer::kGranted);
  }
  Nanos collect(Direction direction, int shard, Nanos /*now*/, std::vector<Request>& answers) override {
    answers.swap(answers_.of(direction, shard));
    return kNever;
  }
  Outlook tick(int /*shard*/, Nanos /*now*/, const Measurements& /*measured*/) override { return {}; }

 private:
  Answers answers_;
};

/// docs/admission.md gives the rules, and why they bound lateness.
class PooledAdmission final : public HostAdmission {
 public:
  PooledAdmission(const protocol::Settings& settings, const protocol::PoolMap& map, HostShape shape)
      : settings_(settings),
        timing_(settings),
        shards_(shape.shards),
        largest_bytes_(static_cast<double>(protocol::uplink_bytes(settings, settings.prbs, phy::kMaxMcs))),
        cores_(settings, shape),
        governor_(settings),
        ways_{way(Direction::kUplink, map), way(Direction::kDownlink, map)},
        answers_(shape.shards, usual_requests(settings)),
        heard_(settings.sites),
        rooms_(settings.servers),
        taken_(timing_.open_slots) {
    for (int site = 0; site < settings.sites; ++site) {
      if (map.pair(site).owner == shape.self) home_sites_.push_back(site);
    }
  }

  void post(const Posting& posting, std::span<Request> requests) override {
    const Lock lock(lock_);
    Way& way = way_of(posting.direction);
    governor_.on_trip(posting.quickest_trip);
    if (posting.message_bytes) {
      ++way.sites;
      // Downlink that is encoded late runs into the next slot's.
      const double use = posting.direction == Direction::kDownlink ? kDownlinkUse : 1;
      const auto share = static_cast<std::int64_t>(use * static_cast<double>(guarantee()));
      way.link.add_guarantee(posting.place.slot, share - *posting.message_bytes);
    }
    way.tokens.rank(requests);
    const double site_link = settings_.site_gbps / 8 * kSlotTime;
    const Nanos burst = cores_.uplink_packets(posting.place.shard) / 2;
    double bytes = 0;
    Nanos packets = 0;
    // The oldest passes these limits whatever its size, or a large one never would.
    for (const Request& request : requests) {
      const bool first = &request == requests.data();
      bytes += request.bytes;
      packets += request.work.packets;
      // The standby cannot tell a bystander's burst from a surge, and sets one limit for both.
      const bool is_bystander = request.tokens > 1 - 1 / kLoadSlots && packets <= burst;
      if (first || (bytes <= site_link && (packets <= posting.most_packets || is_bystander))) {
        way.link.add(request);
      } else {
        answers_.add(posting.direction, request, bytes > site_link ? Answer::kNoLink : Answer::kNoCores);
      }
    }
  }

  Nanos collect(Direction direction, int shard, Nanos now, std::vector<Request>& answers) override {
    const Lock lock(lock_);
    const Nanos due = way_of(direction).link.advance(now);
    answers.swap(answers_.of(direction, shard));
    return shards_ > 1 ? std::min(due, now + kPoll) : due;
  }

  Outlook tick(int shard, Nanos now, const Measurements& measured) override {
    const Lock lock(lock_);
    cores_.measure(shard, now, measured);
    quickest_trip_ = std::min(quickest_trip_, measured.quickest_trip);
    const bool cut = slot_at(now) > ticked_ && advance(now);
    cores_.set_backlog();
    look_for_spare_time();
    return {cores_.scale(), cores_.lane(0).largest_block(), cores_.uplink_packets(shard), cut};
  }

  void on_heartbeats(Nanos overhead) override { heartbeats_.store(overhead, std::memory_order_relaxed); }
  void expect(const Place& place, Work more) override {
    const Lock lock(lock_);
    cores_.expect(place, more);
  }
  void on_partners_plan(Slot slot) override {
    const Lock lock(lock_);
    way_of(Direction::kUplink).link.add_guarantee(slot, 0);
  }
  void hear(int site, Slot slot) override { heard_[site].store(slot, std::memory_order_relaxed); }

  std::optional<Nanos> room_after(Slot slot) override {
    const Lock lock(lock_);
    if (!way_of(Direction::kUplink).link.is_settled(slot)) return std::nullopt;
    // What was taken for partners counts as room, since they will offer the same again.
    return cores_.lane(0).room(slot) + (taken_[slot].slot == slot ? taken_[slot].work : 0);
  }
  void on_room(NodeId partner, Slot slot, Nanos room) override {
    const Lock lock(lock_);
    if (slot > rooms_[partner.index()].slot) rooms_[partner.index()] = {slot, room};
  }
  bool try_take(const Request& request) override {
    const Lock lock(lock_);
    if (!cores_.try_uplink(request)) return false;
    SlotWork& taken = taken_[request.place.slot];
    taken = {request.place.slot, (taken.slot == request.place.slot ? taken.work : 0) + request.work.all()};
    return true;
  }

  Nanos slack(int lane) override {
    const Lock lock(lock_);
    return cores_.lane(lane).slack();
  }
  bool has_spare_time() const override { return has_spare_time_.load(std::memory_order_relaxed); }
  void add_unplanned(int lane, Nanos work) override {
    const Lock lock(lock_);
    cores_.lane(lane).add(cores_.present(), work);
    look_for_spare_time();
  }

  std::optional<protocol::LinkReport> take_report(Nanos now, Nanos& wake) override {
    const Lock lock(lock_);
    for (Way& way : ways_) {
      wake = std::min(wake, way.link.advance(now));
      if (shards_ > 1 && way.link.is_gathering()) wake = std::min(wake, now + kPoll);
      if (auto report = way.link.take_report()) {
        report->downlink = &way == &way_of(Direction::kDownlink);
        return report;
      }
    }
    return std::nullopt;
  }
  void on_deal(Direction direction, Slot slot, std::int64_t bytes) override {
    const Lock lock(lock_);
    way_of(direction).link.on_deal(slot, bytes);
  }

 private:
  /// No shard wakes another, so one that waits for the others looks this often.
  static constexpr Nanos kPoll = micros(20);

  /// Bursts last for several slots, so news of a partner that is this old is still a fair guess.
  static constexpr Slot kFreshSlots = 2;

  /// One direction.
  struct Way {
    LinkArbiter link;
    TokenBuckets tokens;
    // Since the last tick.
    int sites = 0;
    double granted_bytes = 0;
  };
  struct SlotWork {
    Slot slot = slot_at(kLongAgo);
    Nanos work = 0;
  };

  Way way(Direction direction, const protocol::PoolMap& map) {
    std::vector<double> weights(settings_.sites);
    for (int site = 0; site < settings_.sites; ++site) weights[site] = map.weight(site);
    if (direction == Direction::kUplink) {
      return {{timing_.uplink, timing_.open_slots, usual_requests(settings_),
               [this](std::span<Request> requests) { decide_uplink(requests); }},
              TokenBuckets(weights)};
    }
    return {{timing_.downlink, timing_.open_slots, usual_requests(settings_) / settings_.users_per_carrier,
             [this](std::span<Request> requests) { decide_downlink(requests); }},
            TokenBuckets(weights)};
  }
  Way& way_of(Direction direction) { return ways_[static_cast<std::size_t>(direction)]; }
  std::int64_t guarantee() const {
    return static_cast<std::int64_t>(governor_.open_share() * governor_.bytes_per_slot() / settings_.sites);
  }

  /// Once a slot. Returns whether the link's share was cut.
  bool advance(Nanos now) {
    const Slot slot = slot_at(now);
    // After a start or a stall, sites have had no time to be heard.
    if (slot - std::exchange(ticked_, slot) > timing_.open_slots) listening_since_ = slot;
    double used = 0;
    for (Way& way : ways_) {
      used = std::max(used, std::exchange(way.granted_bytes, 0) * settings_.sites /
                                std::max(std::exchange(way.sites, 0), 1));
    }
    const bool cut = governor_.tick(std::exchange(quickest_trip_, kNever), used);
    const double link = governor_.bytes_per_slot();
    cores_.advance(now, heartbeats_.load(std::memory_order_relaxed),
                   static_cast<Nanos>(std::min(largest_bytes_ / link, 1.0) * kSlotTime));

    for (Way& way : ways_) {
      way.tokens.set_rate({link / settings_.sites * kRateShare,
                           cores_.work_in_a_slot() * settings_.servers / settings_.sites * kRateShare});
      way.link.set_largest_block(static_cast<std::int64_t>(
          governor_.open_share() * link * kCoreUse *
          static_cast<double>(timing_.last_result - timing_.samples_due) / kSlotTime));
    }
    // A site that runs keeps asking after the first server in its list, even while it uses others.
    way_of(Direction::kUplink)
        .link.set_unclaimed(guarantee() * std::ranges::count_if(home_sites_, [&](int site) {
                              return slot - std::max(heard_[site].load(std::memory_order_relaxed),
                                                     listening_since_) >
                                     kMachineSlots;
                            }));
    return cut;
  }

  void look_for_spare_time() {
    CoreLedger& lane = cores_.lane(0);
    has_spare_time_.store(lane.free(cores_.present()) > 0 && lane.slack() > 0, std::memory_order_relaxed);
  }

  void answer(Direction direction, const Request& request, Answer answer) {
    answers_.add(direction, request, answer);
    if (answer != Answer::kGranted && answer != Answer::kOffered) return;
    way_of(direction).tokens.charge(request);
    way_of(direction).granted_bytes += request.bytes;
  }

  // A queue that is let fill has no room for the next burst. So if this block and the `later` ones would have
  // to queue here, it goes to a standby that last had more room, unless it is too small to help. One that
  // does not fit goes unless the standby is known to be full.
  Answer place(const Request& request, Nanos later) {
    if (!request.may_offer) return cores_.try_uplink(request) ? Answer::kGranted : Answer::kNoCores;
    const CoreLedger& lane = cores_.lane(request.place.lane);
    const Slot slot = request.place.slot;
    const Nanos work = request.work.all();
    const Nanos room = lane.room(slot);
    SlotWork& theirs = rooms_[request.place.partner.index()];
    const bool is_known = theirs.slot >= slot - kFreshSlots;
    const Nanos queued = work + later - lane.room(slot, 0);
    const bool is_better =
        is_known && queued > 0 && queued < kLoadSlots * work && theirs.work > std::max(room - later, work);
    if (!is_better && cores_.try_uplink(request)) return Answer::kGranted;
    // It may use no more of the queue there than here.
    const Nanos needed = work + room - lane.room(slot, request.tokens);
    if (cores_.fits_packets(request) && (!is_known || theirs.work >= needed)) {
      theirs.work -= work;
      return Answer::kOffered;
    }
    return is_better && cores_.try_uplink(request) ? Answer::kGranted : Answer::kNoCores;
  }

  void decide_uplink(std::span<Request> requests) {
    HeldSites held;
    // Smaller blocks would keep the queue too long for an overdue one for ever, so they wait until it has
    // gone.
    bool closed = false;
    Nanos later = 0;
    for (const Request& request : requests) later += request.funded ? request.work.all() : 0;
    for (const Request& request : requests) {
      if (!request.funded) {
        answer(Direction::kUplink, request, Answer::kNoLink);
        continue;
      }
      later -= request.work.all();
      const Answer given = closed || held.holds(request) ? Answer::kNoCores : place(request, later);
      if (given == Answer::kNoCores) {
        held.on_refused(request);
        closed |= request.tokens >= 1 && request.is_overdue();
      }
      answer(Direction::kUplink, request, given);
    }
  }

  void decide_downlink(std::span<Request> requests) {
    for (const Request& request : requests) {
      const Answer refusal = request.funded ? Answer::kNoCores : Answer::kNoLink;
      answer(Direction::kDownlink, request, cores_.try_downlink(request) ? Answer::kGranted : refusal);
    }
  }

  const protocol::Settings& settings_;
  const protocol::Timing timing_;
  const int shards_;
  const double largest_bytes_;
  SpinLock lock_;
  HostCores cores_;
  LinkGovernor governor_;
  std::array<Way, 2> ways_;
  Answers answers_;
  std::vector<int> home_sites_;  ///< those that have this server first in their list
  std::vector<std::atomic<Slot>> heard_;
  std::vector<SlotWork> rooms_;  ///< by server
  SlotRing<SlotWork> taken_;     ///< of offers
  Slot ticked_ = slot_at(kLongAgo);
  Slot listening_since_ = 0;
  Nanos quickest_trip_ = kNever;
  std::atomic<Nanos> heartbeats_ = 0;
  std::atomic<bool> has_spare_time_ = true;
};

}  // namespace

std::unique_ptr<HostAdmission> make_host_admission(const protocol::Settings& settings,
                                                   const protocol::PoolMap& map, HostShape shape) {
  if (settings.policy == protocol::Policy::kFifo ||
      settings.planted_bug == protocol::PlantedBug::kAdmitEverything)
    return std::make_unique<OpenAdmission>(settings, shape);
  return std::make_unique<PooledAdmission>(settings, map, shape);
}

}  // namespace ranpool::server
