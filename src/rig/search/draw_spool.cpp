#include <algorithm>

#include "protocol/timing.h"
#include "rig/search/draw.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;

constexpr std::size_t kMegabyte = std::size_t{1} << 20;

Event kill(NodeId node, Nanos start, Nanos end) {
  return make_event(Action::kKill, node, start, end - start);
}

/// Servers die and return a little apart. Returns when the last is back.
Nanos cut_power(Scenario& scenario, Dice& dice, Nanos at) {
  const Nanos spread = dice.span(micros(1), millis(4));
  Nanos last = at;
  for (int index = 0; index < scenario.settings.servers; ++index) {
    const Nanos death = at + micros(dice.between(0, spread / 1000));
    const Nanos back = at + spread + dice.span(micros(100), millis(30));
    scenario.events.push_back(kill(NodeId::server(index), death, back));
    last = std::max(last, back);
  }
  return last;
}

}  // namespace

void draw_spool(Scenario& scenario, Dice& dice) {
  protocol::Settings::Spool& spool = scenario.settings.spool;
  spool.bytes = dice.chance(0.6) ? 0 : dice.pick({kMegabyte / 4, kMegabyte, spool.bytes});
  spool.after = millis(dice.pick({0, 5, 20}));
  scenario.disk = {millis(dice.pick({0, 0, 5, 100})), dice.pick({0.0, 0.0, 0.3})};
}

void draw_acks_after_disk(Scenario& scenario, Dice& dice) {
  protocol::Settings& settings = scenario.settings;
  settings.ack_after = protocol::AckAfter::kDisk;
  settings.spool.bytes =
      std::max(2 * settings.held_bytes, dice.pick({kMegabyte, 16 * kMegabyte})) / kMegabyte * kMegabyte +
      kMegabyte;
  const Nanos sync = protocol::Timing(settings).longest_sync / dice.pick({2, 4, 10});
  scenario.disk = {.sync = micros(std::max<Nanos>(sync / micros(1), 1)), .megabytes_per_s = 5000};
}

void draw_power_cut(Scenario& scenario, Dice& dice) {
  protocol::Settings& settings = scenario.settings;
  settings.spool.bytes = protocol::Settings::Spool{}.bytes;
  settings.spool.bound = settings.spool.after + millis(30);
  scenario.disk = {millis(dice.pick({0, 2, 6})), 0};

  // The bound is for servers that run, on a right clock.
  const Nanos calm = calm_from(scenario);
  const Nanos cut = calm + settings.spool.bound + kRepairTime + micros(dice.between(0, 20'000));
  const std::size_t earlier_events = scenario.events.size();
  Nanos back = cut_power(scenario, dice, cut);
  if (dice.chance(0.3)) back = cut_power(scenario, dice, back + dice.span(micros(100), millis(40)));
  const Nanos end = back + dice.span(micros(1), millis(20));

  for (Event& event : std::span(scenario.events).first(earlier_events)) {
    if (event.node.kind() == NodeKind::kUpper && event.end == scenario.duration && event.offset == 0)
      event.end = end;
  }
  for (int index = 0; index < settings.uppers; ++index) {
    scenario.events.push_back(kill(NodeId::upper(index), calm, end));
  }
  // With nothing acknowledged within the bound, nothing may be lost and the pool must drain.
  for (int site = 0, sites = dice.chance(0.6) ? settings.sites : 0; site < sites; ++site) {
    scenario.events.push_back(kill(NodeId::site(site), cut - settings.spool.bound, end));
  }
  scenario.duration = end;
  std::ranges::stable_sort(scenario.events, {}, &Event::start);
}

}  // namespace ranpool::rig::search
