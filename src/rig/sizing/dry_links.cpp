#include <deque>

#include "protocol/block_limit.h"
#include "protocol/placement.h"
#include "rig/scenario/carrier_mix.h"
#include "rig/sizing/dry_run.h"
#include "server/admission/admission_policy.h"
#include "server/admission/dealer.h"

namespace ranpool::rig::sizing {
namespace {

/// Each server's admission as one shard, which is asked for bytes and no work. A refused uplink block comes
/// again, so a burst leaves a queue behind it.
class Links {
 public:
  Links(protocol::Settings settings, std::span<const protocol::Pair> pairs)
      : settings_(with_one_shard(std::move(settings))),
        pairs_(pairs),
        plans_(2 * pairs.size()),
        refused_(pairs.size()) {
    for (const auto& [owner, standby] : pairs) {
      for (const NodeId id : {owner, standby}) {
        if (hosts_.contains(id)) continue;
        hosts_[id] =
            server::make_admission_policy({settings_, placement_, books_.emplace_back(settings_, 1), id});
      }
    }
  }

  OnLinks play(const Load& load) {
    std::int64_t stretches = 0;
    for (Slot now = load.first - timing_.open_slots; now < load.first + load.ticks; ++now) {
      for (auto& [id, host] : hosts_) host->tick(slot_start(now), {});
      Nanos dealt = kLongAgo;
      for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
        const protocol::Timing::Round& round =
            direction == Direction::kUplink ? timing_.uplink : timing_.downlink;
        const Slot slot = slot_at(slot_end(now) - 1 - round.opens);
        for (int site = 0; site < settings_.sites; ++site)
          post(site, direction, slot, load.at(site, direction, slot));
        decide(direction, slot_start(slot) + round.opens);
        dealt = std::max(dealt, slot_start(slot) + round.dealt);
      }
      deal(slot_end(now) - 1);
      for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) decide(direction, dealt);
      if (now >= load.first) stretches += books_.front().stretch;
    }
    return {shortfall_, static_cast<protocol::Stretch>(stretches / load.ticks)};
  }

 private:
  struct Entry {
    const Pdu* pdu;
    std::uint8_t waited = 0;
    Slot due = 0;
  };
  /// A site hears a refusal, and plans the block again, this much later.
  static constexpr Slot kTicksToComeAgain = 2;

  std::vector<Entry>& plan_of(int site, Direction direction) {
    return plans_[2 * site + static_cast<int>(direction)];
  }

  static protocol::Settings with_one_shard(protocol::Settings settings) {
    settings.shards = 1;
    settings.site_shards.clear();
    settings.policy = protocol::Policy::kPooled;
    return settings;
  }

  void post(int site, Direction direction, Slot slot, std::span<const Pdu> pdus) {
    const auto [owner, standby] = pairs_[site];
    const server::SiteSlot place{.slot = slot, .site = static_cast<std::uint16_t>(site), .partner = standby};
    const int copies = direction == Direction::kUplink ? settings_.uplink_copies : 1;
    std::vector<Entry>& plan = plan_of(site, direction);
    plan.clear();
    for (auto& again = refused_[site];
         direction == Direction::kUplink && !again.empty() && again.front().due <= slot; again.pop_front())
      plan.push_back(again.front());
    for (const Pdu& pdu : pdus) plan.push_back({&pdu});
    requests_.clear();
    Pdu sum;
    for (const Entry& entry : plan) {
      const Pdu& pdu = *entry.pdu;
      sum += pdu;
      requests_.push_back({.place = place,
                           .work = {.bytes = pdu.work.bytes},
                           .bytes = copies * pdu.link_bytes,
                           .index = static_cast<std::uint16_t>(requests_.size()),
                           .waited = entry.waited});
    }
    server::Posting posting{
        .direction = direction, .place = place, .message_bytes = server::kDownlinkBytesPerSite};
    if (direction == Direction::kUplink) {
      posting.message_bytes =
          copies * (protocol::kUplinkBytesPerSite + protocol::kMessageBytesPerBlock * sum.blocks);
      hosts_[standby]->expect({.slot = slot, .site = place.site, .partner = owner}, {.bytes = sum.work.bytes},
                              {});
    }
    hosts_[owner]->post(posting, requests_);
  }

  // What the ports refuse is counted with the servers.
  void decide(Direction direction, Nanos now) {
    requests_.clear();
    for (auto& [id, host] : hosts_) host->decide(direction, now, requests_);
    for (const server::Request& one : requests_) {
      const bool is_shared = one.cause == server::Cause::kLink;
      if (one.answer != server::Request::Answer::kRefused ||
          (!is_shared && one.cause != server::Cause::kSiteLink))
        continue;
      const Entry& entry = plan_of(one.place.site, direction).at(one.index);
      shortfall_.add(one.place.site, direction, *entry.pdu, is_shared ? "link" : "site_link");
      // No carrier's width bounds these plans, so an overdue block is dropped.
      if (direction == Direction::kUplink && entry.waited + 1 < server::kOverdue)
        refused_[one.place.site].push_back(
            {entry.pdu, static_cast<std::uint8_t>(entry.waited + 1), one.place.slot + again_after_});
    }
  }

  /// One dealer for all, with no delay. Those that are short get parts by what they want.
  void deal(Nanos now) {
    std::map<std::pair<Slot, bool>, std::map<NodeId, protocol::LinkReport>> tables;
    Nanos wake = kNever;
    for (auto& [id, host] : hosts_) {
      while (const auto report = host->take_report(now, wake))
        tables[{report->slot, report->downlink}][id] = *report;
    }
    const auto wants = [](const protocol::LinkReport& of) {
      return std::int64_t{of.overdue} + of.conforming + of.excess;
    };
    for (const auto& [which, reports] : tables) {
      protocol::LinkReport sum;
      for (const auto& [id, report] : reports) server::add_report(sum, report);
      const std::int64_t given = std::min<std::int64_t>(sum.spare, wants(sum));
      for (const auto& [id, report] : reports) {
        const std::int64_t bytes = given * wants(report) / std::max<std::int64_t>(wants(sum), 1) +
                                   (sum.spare - given) / std::ssize(reports);
        hosts_[id]->on_deal(now, {report.slot, report.downlink, 0, server::on_wire(bytes), sum.news});
      }
    }
  }

  protocol::Settings settings_;
  protocol::Timing timing_{settings_};
  protocol::Placement placement_{settings_};
  std::span<const protocol::Pair> pairs_;
  std::deque<server::HostBooks> books_;
  std::map<NodeId, std::unique_ptr<server::AdmissionPolicy>> hosts_;  ///< those that are left
  Slot again_after_ = std::max(period_in_ticks(settings_), kTicksToComeAgain);
  std::vector<std::vector<Entry>> plans_;   ///< the latest of each site and direction
  std::vector<std::deque<Entry>> refused_;  ///< by site
  std::vector<server::Request> requests_;
  Shortfall shortfall_;
};

}  // namespace

void Shortfall::add(int site, Direction direction, const Pdu& pdu, const char* cause) {
  if (direction == Direction::kUplink) {
    prbs_for[cause] += pdu.prbs;
  } else {
    ++blank;
  }
  prbs_of_site[site] += pdu.prbs;
}

Shortfall& Shortfall::operator+=(const Shortfall& other) {
  for (const auto& [cause, prbs] : other.prbs_for) prbs_for[cause] += prbs;
  for (const auto& [site, prbs] : other.prbs_of_site) prbs_of_site[site] += prbs;
  blank += other.blank;
  return *this;
}

std::vector<protocol::Pair> pairs_after_the_loss(const Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  const protocol::Placement placement(settings);
  std::vector<double> weights(settings.servers);
  for (int site = 0; site < settings.sites; ++site)
    weights[placement.pair(site).owner.index()] += placement.weight(site);
  std::vector<bool> is_lost(settings.servers);
  for (const Event& event : scenario.events) {
    if (event.end == kNever)
      is_lost.at(event.node ? event.node.index() : std::ranges::max_element(weights) - weights.begin()) =
          true;
  }
  std::vector<protocol::Pair> pairs;
  for (int site = 0; site < settings.sites; ++site) {
    std::vector<NodeId> left = placement.ranking(site);
    std::erase_if(left, [&](NodeId server) -> bool { return is_lost[server.index()]; });
    const auto standby = std::ranges::find_if(left, [&](NodeId one) { return settings.apart(left[0], one); });
    pairs.push_back({left.at(0), standby == left.end() ? left.back() : *standby});
  }
  return pairs;
}

OnLinks try_links(const protocol::Settings& settings, std::span<const protocol::Pair> pairs,
                  const Load& load) {
  return Links(settings, pairs).play(load);
}

}  // namespace ranpool::rig::sizing
