#include "rig/traffic/arrivals.h"

#include <boost/random/exponential_distribution.hpp>
#include <cmath>
#include <set>

#include "rig/scenario/site_loads.h"

namespace ranpool::rig {
namespace {

constexpr std::uint64_t kArrivalsLabel = 0x61727276;
constexpr int kNarrowestBurst = 16;
constexpr int kWidestSmall = 4;
constexpr double kMeanSmall = (1 + kWidestSmall) / 2.0;

Slot first_slot_from(Nanos time) { return slot_at(time + kSlotTime - 1); }

double exponential(Random& random) { return boost::random::exponential_distribution<double>()(random); }

/// Of widths that are log-uniform over [narrowest, widest + 1), rounded down.
double mean_width(int narrowest, int widest) {
  double sum = 0;
  for (int width = narrowest; width <= widest; ++width) sum += width * std::log1p(1.0 / width);
  return sum / std::log((widest + 1.0) / narrowest);
}

}  // namespace

TrafficModel::TrafficModel(const Scenario& scenario, int site, Direction direction, double load, int index)
    : carrier_(scenario.settings.carrier(site, index)),
      direction_(direction),
      seed_(mix(mix(scenario.seed, kArrivalsLabel), static_cast<std::uint64_t>(direction))),
      narrowest_(std::clamp(carrier_.prbs, 1, kNarrowestBurst)),
      widest_(std::max(carrier_.prbs, 1)),
      log_width_range_(std::log((widest_ + 1.0) / narrowest_)),
      burst_slots_(scenario.traffic.burst_slots),
      log_burst_goes_on_(std::log1p(-1 / burst_slots_)),
      small_rate_(scenario.traffic.small_share * widest_ / kMeanSmall),
      burst_rate_((1 - scenario.traffic.small_share) * widest_ / mean_width(narrowest_, widest_) /
                  burst_slots_) {
  std::vector<float> weights(scenario.settings.users_per_carrier);
  for (std::size_t rank = 0; rank < weights.size(); ++rank) {
    weights[rank] = static_cast<float>(std::pow(static_cast<double>(rank + 1), -scenario.traffic.user_skew));
  }
  users_ = decltype(users_)(weights);

  const auto load_of = direction == Direction::kUplink ? &Event::uplink_load : &Event::downlink_load;
  std::vector<const Event*> surges;
  std::set<Slot> changes = {0};
  for (const Event& event : scenario.events) {
    if (!(event.*load_of) || !std::ranges::binary_search(event.sites, site)) continue;
    surges.push_back(&event);
    changes.insert({first_slot_from(event.start), first_slot_from(event.end)});
  }
  const Slot end = first_slot_from(scenario.duration);
  for (const Slot from : changes) {
    if (from >= end || carrier_.prbs == 0) break;
    steps_.push_back({from, load});
    for (const Event* surge : surges) {
      if (surge->active_at(slot_start(from))) steps_.back().load = *(surge->*load_of);
    }
  }
  steps_.push_back({steps_.empty() ? 0 : end, 0});
}

bool TrafficModel::silent() const {
  return std::ranges::all_of(steps_, [](const Step& step) { return step.load == 0; });
}

double TrafficModel::mean_load(Slot first, Slot end) const {
  double sum = 0;
  for (std::size_t index = 0; index + 1 < steps_.size(); ++index) {
    const Slot slots = std::min(end, steps_[index + 1].from) - std::max(first, steps_[index].from);
    sum += steps_[index].load * static_cast<double>(std::max<Slot>(slots, 0));
  }
  return sum / static_cast<double>(end - first);
}

int TrafficModel::draw_width(Random& random) const {
  return std::min(widest_, static_cast<int>(narrowest_ * std::exp(random.uniform() * log_width_range_)));
}

SiteTraffic::SiteTraffic(const Scenario& scenario, int site, Direction direction,
                         const std::vector<double>& loads) {
  const int carriers = scenario.settings.carriers_per_site;
  for (int index = 0; index < (scenario.inventory.sites.empty() ? 1 : carriers); ++index) {
    const double load = loads.empty() ? 0 : carrier_load(scenario, direction, loads, site * carriers + index);
    models_.emplace_back(scenario, site, direction, load, index);
  }
}

Arrivals::Arrivals(const TrafficModel& model, CarrierId carrier, Slot first)
    : model_(model), slot_(first), next_change_(first), random_(mix(mix(model.seed_, carrier), first)) {}

void Arrivals::skip_to(Slot slot) {
  slot_ = next_change_ = slot;
  load_ = 0;
  bursts_.clear();
}

// Bursts have no memory, so thinning or adding to the open ones gives the new load's steady state at once,
// and a surge is at full strength in its first slot.
void Arrivals::change_load() {
  const auto next = std::ranges::upper_bound(model_.steps_, slot_, {}, &TrafficModel::Step::from);
  next_change_ = next == model_.steps_.end() ? slot_at(kNever) : next->from;
  const double load = std::prev(next)->load;
  if (load < load_) {
    const auto ends = [&](const Burst&) { return random_.uniform() * load_ >= load; };
    bursts_.erase(std::remove_if(bursts_.begin(), bursts_.end(), ends), bursts_.end());
  } else {
    double carried_over = (load - load_) * model_.burst_rate_ * (model_.burst_slots_ - 1);
    while ((carried_over -= exponential(random_)) > 0) start_burst();
  }
  load_ = load;
  const auto since = static_cast<double>(slot_ + 1 - model_.carrier_.ticks_per_slot());
  next_small_ = since + gap(model_.small_rate_);
  next_burst_ = since + gap(model_.burst_rate_);
}

double Arrivals::gap(double rate) {
  if (rate * load_ <= 0) return std::numeric_limits<double>::infinity();
  return exponential(random_) / (rate * load_) * model_.carrier_.ticks_per_slot();
}

Arrivals::Arrival Arrivals::next_small() {
  next_small_ += gap(model_.small_rate_);
  const int user = model_.users_(random_);
  return {user, static_cast<std::uint16_t>(1 + random_() % kWidestSmall), true};
}

void Arrivals::next_burst() {
  next_burst_ += gap(model_.burst_rate_);
  start_burst();
}

void Arrivals::start_burst() {
  if (bursts_.size() == kMostBursts) return;
  bursts_.push_back({static_cast<std::uint16_t>(model_.users_(random_)),
                     static_cast<std::uint16_t>(model_.draw_width(random_)),
                     1 + static_cast<std::int32_t>(exponential(random_) / -model_.log_burst_goes_on_)});
}

}  // namespace ranpool::rig
