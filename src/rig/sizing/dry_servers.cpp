#include <deque>

#include "cores/books.h"
#include "rig/sim/costs.h"
#include "rig/sizing/dry_run.h"
#include "server/admission/shard_cores.h"
#include "upper/submission_limit.h"

namespace ranpool::rig::sizing {
namespace {

using cores::real;

/// What admission does not book: the kernel's work for each packet of a downlink slot, or of an uplink
/// block's copy and its relay.
Nanos on_sending(const Scenario& scenario, Direction direction, const Pdu& pdu) {
  const sim::TransportCost& cost = scenario.transport == Transport::kDpdk ? sim::kDpdkCost : sim::kUdpCost;
  return cost.packet * (direction == Direction::kUplink ? 2 * pdu.payload_bytes : pdu.link_bytes) /
         scenario.settings.mtu;
}

Nanos on_receiving(int mtu, const Pdu& downlink) {
  return downlink.payload_bytes / mtu * server::receiving(mtu) +
         server::receiving(downlink.payload_bytes % mtu);
}

/// Core time that comes due in one tick.
struct Due {
  double on_shard = 0;
  double on_readers = 0;
  Nanos decoding = 0;  ///< these two are by the table
  Nanos encoding = 0;
};

struct Shard {
  explicit Shard(const server::AdmissionSetup& setup) : cores(setup), due(2 * setup.books.slots) {}

  server::ShardCores cores;
  SlotRing<Due> due;
  cores::Measurements measured;
  int sites = 0;
};

/// Its cores work as one, on packets first, then on the downlink, and then on the oldest uplink slot.
struct Server {
  explicit Server(const protocol::Settings& settings) : books(settings, 1) {}

  server::HostBooks books;
  std::map<int, Shard> shards;               ///< those that have sites
  std::deque<std::pair<Slot, Nanos>> queue;  ///< the decoding that is left, by the table
  double debt = 0;                           ///< of what comes before that
};

class Pool {
 public:
  Pool(const Scenario& scenario, std::span<const protocol::Pair> pairs, const Spending& spending,
       protocol::Stretch stretch)
      : scenario_(scenario),
        settings_(scenario.settings),
        pairs_(pairs),
        per_job_(spending.jobs * scenario.simulation.slowdown),
        per_packet_(spending.packets * scenario.simulation.slowdown),
        per_site_(spending.per_site * scenario.simulation.slowdown * kSlotTime),
        lag_(protocol::SampleWindows(settings_).delay(stretch)),
        uppers_(settings_.uppers, upper::SubmissionLimit(settings_)) {
    for (int index = 0; index < settings_.servers; ++index)
      servers_.emplace_back(settings_).books.stretch = stretch;
    const auto seat = [&](int site, NodeId id) {
      Server& host = servers_[id.index()];
      const int index = settings_.shard_of_site(site);
      Shard& shard =
          host.shards.try_emplace(index, server::AdmissionSetup{settings_, placement_, host.books, id, index})
              .first->second;
      ++shard.sites;
      return &shard;
    };
    for (int site = 0; site < settings_.sites; ++site)
      shards_.emplace_back(seat(site, pairs[site].owner), seat(site, pairs[site].standby));
  }

  Shortfall play(const Load& load) {
    for (now_ = load.first - timing_.open_slots; now_ < load.first + load.ticks; ++now_) {
      for (Server& host : servers_) work(host);
      const Slot planned = slot_at(slot_start(now_) - timing_.plan_sent);
      const Slot submitted = slot_at(slot_start(now_) - timing_.submitted);
      for (int site = 0; site < settings_.sites; ++site)
        uppers_[settings_.upper_of_site(site)].on_site(submitted, pairs_[site]);
      for (int site = 0; site < settings_.sites; ++site) {
        ask_uplink(site, planned, load.at(site, Direction::kUplink, planned));
        for (const Pdu& pdu : load.at(site, Direction::kDownlink, submitted)) {
          if (!grants_downlink(site, submitted, pdu)) shortfall_.add(site, Direction::kDownlink, pdu, "");
        }
      }
    }
    return shortfall_;
  }

 private:
  /// The tick that has just ended.
  void work(Server& host) const {
    if (host.shards.empty()) return;
    server::ShardCores& keeper = host.shards.begin()->second.cores;
    Nanos decoding = 0;
    for (auto& [index, shard] : host.shards) {
      Due due = std::exchange(shard.due[now_ - 1], {});
      due.on_shard += per_site_ / 2 * shard.sites;
      const double jobs = real(due.decoding + due.encoding);
      shard.measured.jobs = {per_job_ * jobs, jobs};
      shard.measured.overhead += static_cast<Nanos>(due.on_shard);
      shard.measured.readers += static_cast<Nanos>(due.on_readers);
      host.debt += due.on_shard + due.on_readers + per_job_ * real(due.encoding);
      decoding += due.decoding;
    }
    if (const Slot slot = now_ - 1 - arrives_after(); decoding > 0) {
      host.queue.emplace_back(slot, decoding);
      keeper.on_queued(0, slot, decoding);
    }
    host.debt -= real(settings_.cores_per_server * kSlotTime);
    for (auto left = static_cast<Nanos>(-host.debt / per_job_); left > 0 && !host.queue.empty();) {
      auto& [slot, undone] = host.queue.front();
      const Nanos done = std::min(left, undone);
      keeper.on_queued(0, slot, -done);
      left -= done;
      undone -= done;
      if (undone == 0) host.queue.pop_front();
    }
    host.debt = std::max(host.debt, 0.0);
    for (auto& [index, shard] : host.shards) shard.cores.tick(slot_start(now_), shard.measured, lag_);
  }

  /// Most of an uplink slot's samples come so many ticks after it.
  Slot arrives_after() const { return slot_at(timing_.samples_due - kSlotTime / 2); }

  static server::SiteSlot place(int site, Slot slot, NodeId partner) {
    return {.slot = slot, .site = static_cast<std::uint16_t>(site), .partner = partner};
  }
  static server::Request request(const server::SiteSlot& where, const Pdu& pdu) {
    return {.place = where, .work = pdu.work, .serial = pdu.serial, .bytes = pdu.link_bytes, .tokens = 1};
  }

  /// All at once, or else one by one, of the owner and then of the standby.
  void ask_uplink(int site, Slot slot, std::span<const Pdu> pdus) {
    if (pdus.empty()) return;
    Nanos largest = 0;
    for (const Pdu& pdu : pdus) largest = std::max(largest, pdu.work.all());
    shards_[site].first->cores.look_at(slot);
    if (pdus.size() > 1 && !refuses(site, slot, sum_of(pdus), true, largest)) return;
    for (const Pdu& pdu : pdus) {
      std::optional<server::Cause> cause = refuses(site, slot, pdu, true);
      if (cause && settings_.share_between_servers) {
        shards_[site].second->cores.look_at(slot);
        cause = refuses(site, slot, pdu, false);
      }
      if (cause)
        shortfall_.add(site, Direction::kUplink, pdu, cause == server::Cause::kPort ? "port" : "cores");
    }
  }

  std::optional<server::Cause> refuses(int site, Slot slot, const Pdu& pdu, bool at_owner,
                                       Nanos largest = 0) {
    auto [asked, other] = shards_[site];
    auto [self, partner] = pairs_[site];
    if (!at_owner) {
      if (const auto cause = asked->cores.refuses_packets(request(place(site, slot, partner), pdu)))
        return cause;
      std::swap(asked, other);
      std::swap(self, partner);
    }
    server::Request one = request(place(site, slot, partner), pdu);
    one.largest = largest;
    // A block that is too large for one attempt is decoded in parts. The rest is booked as it is worked off.
    if (largest == 0) {
      const Nanos part = asked->cores.lane(0).largest_block() - one.work.packets;
      one.work.jobs = std::min(one.work.jobs, std::max(part, one.serial));
    }
    if (const auto cause = asked->cores.try_uplink(one)) return cause;
    other->cores.expect(place(site, slot, self), one.work, {});

    const Slot arrives = slot + arrives_after();
    const Nanos reading = settings_.cores_per_server > 1 ? server::reading(settings_.mtu, pdu.work.bytes) : 0;
    for (Shard* shard : {asked, other}) {
      shard->due[arrives].on_shard += per_packet_ * real(pdu.work.packets - reading);
      shard->due[arrives].on_readers += per_packet_ * real(reading);
    }
    asked->due[arrives].decoding += pdu.work.jobs;
    asked->due[arrives + 1].on_shard += per_packet_ * real(on_sending(scenario_, Direction::kUplink, pdu));
    return std::nullopt;
  }

  bool grants_downlink(int site, Slot slot, const Pdu& pdu) {
    if (!uppers_[settings_.upper_of_site(site)].admits(pairs_[site], pdu.payload_bytes)) return false;
    Shard* const owner = shards_[site].first;
    for (int left = pdu.payload_bytes; left > 0; left -= settings_.mtu)
      owner->cores.on_handed_in(now_, std::min(left, settings_.mtu));
    owner->due[now_].on_shard += per_packet_ * real(on_receiving(settings_.mtu, pdu));
    if (owner->cores.try_downlink(request(place(site, slot, pairs_[site].standby), pdu))) return false;
    owner->due[now_].encoding += pdu.work.jobs;
    owner->due[now_ + 1].on_shard +=
        per_packet_ * real(pdu.work.packets + on_sending(scenario_, Direction::kDownlink, pdu));
    return true;
  }

  const Scenario& scenario_;
  const protocol::Settings& settings_;
  protocol::Timing timing_{settings_};
  protocol::Placement placement_{settings_};
  std::span<const protocol::Pair> pairs_;
  double per_job_;
  double per_packet_;
  double per_site_;  ///< in a tick
  Nanos lag_;
  std::vector<upper::SubmissionLimit> uppers_;
  std::deque<Server> servers_;
  std::vector<std::pair<Shard*, Shard*>> shards_;  ///< by site: at its owner, and at its standby
  Slot now_ = 0;
  Shortfall shortfall_;
};

}  // namespace

Nanos on_packets(const Scenario& scenario, Direction direction, const Pdu& pdu) {
  return on_sending(scenario, direction, pdu) + pdu.work.packets +
         (direction == Direction::kUplink ? pdu.work.packets : on_receiving(scenario.settings.mtu, pdu));
}

Shortfall try_servers(const Scenario& scenario, std::span<const protocol::Pair> pairs, const Load& load,
                      const Spending& spending, protocol::Stretch stretch) {
  return Pool(scenario, pairs, spending, stretch).play(load);
}

}  // namespace ranpool::rig::sizing
