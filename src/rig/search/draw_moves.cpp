#include <algorithm>

#include "rig/search/draw.h"

namespace ranpool::rig::search {

void draw_moves(Scenario& scenario, Dice& dice) {
  using Action = Event::Action;
  const protocol::Settings& settings = scenario.settings;
  std::vector<Event>& events = scenario.events;
  const auto upper = [&] { return NodeId::upper(dice.below(settings.uppers)); };
  const auto add = [&](Action action, NodeId node, Nanos start, Nanos length) -> Event& {
    return events.emplace_back(make_event(action, node, start, length));
  };
  const auto change = [&](Event::Change what, NodeId node, Nanos at, NodeId to = {}) {
    Event& event = add(Action::kPool, to, at, 0);
    event.change = what;
    event.nodes = {node};
  };
  // Either side of the silence after which a node's sites are taken.
  const auto absence = [&] { return micros(dice.between(15'000, dice.chance(0.5) ? 35'000 : 90'000)); };
  const Nanos latest = scenario.duration;
  for (int left = dice.pick({1, 1, 2, 4}); left > 0; --left) {
    const Nanos at = micros(dice.between(0, latest / 1000));
    const NodeId node = upper();
    const int way = dice.below(6);
    if (way < 2) change(Event::Change::kMove, NodeId::site(dice.below(settings.sites)), at, node);
    if (way == 2) {
      change(Event::Change::kDrain, node, at);
      change(Event::Change::kAdd, node, at + absence());
    }
    if (way == 3) add(dice.pick({Action::kKill, Action::kReboot}), node, at, absence());
    if (way == 4) add(Action::kPause, node, at, absence());
    if (way == 5) {
      Event& partition = add(Action::kPartition, {}, at, absence());
      partition.nodes = {node};
      partition.one_way = dice.chance(0.3);
    }
    // In the middle of the step.
    const Nanos then = at + micros(dice.between(0, 12'000)) + (way > 2 ? millis(20) : 0);
    const int blow = dice.below(5);
    if (blow == 0) add(dice.pick({Action::kKill, Action::kPause}), upper(), then, absence());
    if (blow == 1) add(Action::kCutMap, {}, then, absence()).nodes = {upper()};
    scenario.duration = std::max(scenario.duration, then + millis(20));
  }
  for (const Event& event : events) scenario.duration = std::max(scenario.duration, event.start + millis(1));
  std::ranges::stable_sort(events, {}, &Event::start);
}

}  // namespace ranpool::rig::search
