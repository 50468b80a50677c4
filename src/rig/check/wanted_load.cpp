#include "rig/check/wanted_load.h"

#include <deque>
#include <optional>

#include "rig/scenario/carrier_mix.h"
#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"
#include "rig/traffic/arrivals.h"
#include "rig/traffic/demand.h"

namespace ranpool::rig {
namespace {

constexpr Slot kSlotsToBePlayedIn = 10;
/// The mean load serves for the rest, which may be years for nodes that were started by hand.
constexpr Slot kMostSlotsDrawn = slot_at(millis(1'000'000));
constexpr Nanos kLastSurgeDrawn = millis(86'400'000);
/// A surge asks for all that the air can carry, on purpose, and retransmissions come on top.
constexpr double kSurgeShareOfTheAir = 0.5;
/// A carrier that is asked for more than its air can carry in the mean is let off only this many slots of it.
constexpr double kMostSlotsLetOff = 25;

TrafficModel model_of(const Scenario& scenario, Direction direction, CarrierId carrier, double load) {
  const protocol::Settings& settings = scenario.settings;
  return {scenario, settings.site_of_carrier(carrier), direction, load,
          static_cast<int>(carrier) % settings.carriers_per_site};
}

/// One carrier's users before a pool that takes everything. It is kept apart from the devices' own queue, so
/// that it also shows what the rig holds back.
class IdealCarrier {
 public:
  using Retransmissions = std::span<const WantedLoad::Retransmission>;

  IdealCarrier(const Scenario& scenario, Direction direction, CarrierId carrier)
      : settings_(scenario.settings),
        carrier_(carrier),
        direction_(direction),
        width_(scenario.settings.prbs_of(carrier)),
        backlogs_(scenario.settings.users_per_carrier) {}

  void add(const Arrivals::Arrival& arrival) {
    if (waiting_ >= kMostSlotsWaiting * width_) return;
    if (backlogs_[arrival.user] == 0) queue_.push_back(arrival.user);
    backlogs_[arrival.user] += arrival.prbs;
    waiting_ += arrival.prbs;
  }

  /// Returns the new PRBs that the slot carries. A user sends one block, and `retransmissions` go first.
  int serve(Slot slot, Retransmissions retransmissions = {}) {
    if (!settings_.carries(carrier_, direction_, slot)) return 0;
    int room = width_;
    for (const auto& block : retransmissions) room -= block.prbs;
    int sent = 0;
    for (std::size_t users = queue_.size(); users > 0 && sent < room; --users) {
      const int user = queue_.front();
      queue_.pop_front();
      if (std::ranges::count(retransmissions, user, &WantedLoad::Retransmission::user) == 0) {
        const int prbs = std::min(backlogs_[user], room - sent);
        backlogs_[user] -= prbs;
        sent += prbs;
      }
      if (backlogs_[user] > 0) queue_.push_back(user);
    }
    waiting_ -= sent;
    return sent;
  }

 private:
  const protocol::Settings& settings_;
  CarrierId carrier_;
  Direction direction_;
  int width_;
  std::vector<int> backlogs_;
  std::deque<int> queue_;
  int waiting_ = 0;
};

}  // namespace

WantedLoad::WantedLoad(const Scenario& scenario, Direction direction)
    : scenario_(scenario),
      direction_(direction),
      site_loads_(site_loads(scenario, direction)),
      end_(slot_at(scenario.duration) - kSlotsToBePlayedIn -
           (scenario.settings.tdd_pattern.empty() ? 0 : period_in_ticks(scenario.settings))) {}

std::uint64_t WantedLoad::traced_prbs(CarrierId carrier, Slot from, Slot to) const {
  if (!is_traced()) return 0;
  const protocol::Settings& settings = scenario_.settings;
  TraceCursor rows = scenario_.traffic.trace_rows->rows(settings.site_of_carrier(carrier));
  std::uint64_t prbs = 0;
  for (const TraceRow* row = rows.peek(); row != nullptr && row->slot < to; rows.pop(), row = rows.peek()) {
    if (row->slot >= from && row->carrier == carrier % settings.carriers_per_site) prbs += row->prbs;
  }
  return prbs;
}

double WantedLoad::usual_load(CarrierId carrier) const {
  return is_traced() ? 0 : carrier_load(scenario_, direction_, site_loads_, carrier);
}

double WantedLoad::demand(Nanos from, Nanos to) const {
  const Slot first = slot_at(from);
  const Slot end = std::max(first + 1, slot_at(std::min(to, scenario_.duration)));
  double prbs = 0;
  for (CarrierId carrier = 0; carrier < static_cast<CarrierId>(scenario_.settings.carriers()); ++carrier) {
    const double load = model_of(scenario_, direction_, carrier, usual_load(carrier)).mean_load(first, end);
    prbs += load * scenario_.settings.carrier(carrier).prbs_per_tick() +
            static_cast<double>(traced_prbs(carrier, first, end)) / static_cast<double>(end - first);
  }
  return prbs;
}

double WantedLoad::usual_demand() const {
  const Slot end = std::max<Slot>(1, slot_at(scenario_.duration));
  double prbs = 0;
  for (CarrierId carrier = 0; carrier < static_cast<CarrierId>(scenario_.settings.carriers()); ++carrier) {
    prbs += usual_load(carrier) * scenario_.settings.carrier(carrier).prbs_per_tick() +
            static_cast<double>(traced_prbs(carrier, 0, end)) / static_cast<double>(end);
  }
  return prbs;
}

WantedLoad::OfCarrier WantedLoad::of(CarrierId carrier, std::span<const Retransmission> retransmissions,
                                     const std::set<Slot>& new_draws) const {
  OfCarrier wanted{.prbs = traced_prbs(carrier, 0, end_)};
  const double load = usual_load(carrier);
  const TrafficModel model = model_of(scenario_, direction_, carrier, load);
  if (model.silent()) return wanted;

  std::vector<const Event*> surges;
  Slot drawn = kMostSlotsDrawn;
  for (const Event& event : scenario_.events) {
    const auto& surged = direction_ == Direction::kUplink ? event.uplink_load : event.downlink_load;
    if (!surged || !std::ranges::binary_search(event.sites, scenario_.settings.site_of_carrier(carrier)))
      continue;
    surges.push_back(&event);
    drawn = std::max(drawn, slot_at(std::min(event.end, kLastSurgeDrawn)));
  }
  const Slot last = std::min(drawn, slot_at(scenario_.duration));
  drawn = std::min(drawn, end_);

  IdealCarrier ideal(scenario_, direction_, carrier);
  std::optional<Arrivals> arrivals(std::in_place, model, carrier, 0);
  double usual_prbs = 0;
  double surge_prbs = 0;
  double surge_slots = 0;
  double sent = 0;
  double sent_again = 0;
  auto next = std::ranges::lower_bound(retransmissions, 0, {}, &Retransmission::slot);
  for (Slot slot = 0; slot < last; ++slot) {
    if (new_draws.contains(slot)) {
      // As Cell and DownlinkSource begin.
      arrivals.emplace(model, carrier, direction_ == Direction::kUplink ? slot : 0).skip_to(slot);
    }
    if (slot < drawn) {
      const bool in_a_surge =
          std::ranges::any_of(surges, [&](const Event* surge) { return surge->active_at(slot_start(slot)); });
      surge_slots += in_a_surge ? 1 : 0;
      arrivals->step([&](const Arrivals::Arrival& one) {
        (in_a_surge ? surge_prbs : usual_prbs) += one.prbs;
        ideal.add(one);
      });
    }
    const auto first = next;
    for (; next != retransmissions.end() && next->slot == slot; ++next) sent_again += next->prbs;
    sent += ideal.serve(slot, {first, next});
  }

  const protocol::Carrier its = scenario_.settings.carrier(carrier);
  const double width = its.prbs_per_tick();
  const double air = width * scenario_.settings.slot_share(its, direction_);
  const double asked = usual_prbs + std::min(surge_prbs, kSurgeShareOfTheAir * air * surge_slots);
  const bool overloads_the_air = sent_again >= (air - load * width) * static_cast<double>(last);
  const double offered = overloads_the_air ? std::max(sent, asked - kMostSlotsLetOff * air) : sent;
  wanted.prbs +=
      static_cast<std::uint64_t>(std::min(asked, offered) + static_cast<double>(end_ - drawn) * load * width);
  wanted.surged = surge_slots > 0;
  return wanted;
}

void WantedLoad::for_each_slot_with_data(CarrierId carrier, Slot from, Slot to,
                                         const std::function<void(Slot)>& take) const {
  const TrafficModel model = model_of(scenario_, direction_, carrier, usual_load(carrier));
  if (model.silent()) return;
  IdealCarrier ideal(scenario_, direction_, carrier);
  // Another draw of the same load serves for a range that is too far on to be reached from slot 0.
  Arrivals arrivals(model, carrier, from < kMostSlotsDrawn ? 0 : from);
  to = std::min(to, from + slot_at(kLastSurgeDrawn));
  for (Slot slot = arrivals.slot(); slot < to; ++slot) {
    arrivals.step([&](const Arrivals::Arrival& one) { ideal.add(one); });
    if (ideal.serve(slot) > 0 && slot >= from) take(slot);
  }
}

}  // namespace ranpool::rig
