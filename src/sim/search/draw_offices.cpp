#include <algorithm>

#include "protocol/spread.h"
#include "sim/search/draw.h"

namespace ranpool::rig::search {

using Action = Event::Action;

void draw_offices(Scenario& scenario, Dice& dice) {
  protocol::Settings& s = scenario.settings;
  const int offices = std::min(s.servers, dice.pick({2, 2, 3}));
  if (dice.chance(0.4)) {
    s.offices = offices;
    return;
  }
  // In blocks, or else anyhow, and so unequal.
  const bool is_in_blocks = dice.chance(0.6);
  for (int index = 0; index < s.servers; ++index) {
    const int office = is_in_blocks      ? index * offices / s.servers
                       : index < offices ? index
                                         : dice.below(offices);
    s.each_server.push_back({.office = std::to_string(office), .office_number = office});
  }
}

void draw_loss_of_an_office(Scenario& scenario, Dice& dice) {
  draw_offices(scenario, dice);
  const protocol::Settings& s = scenario.settings;
  scenario.office_delay = micros(dice.pick({0, 0, 25, 100}));
  // A pair may well share an office after other faults.
  scenario.settings.planted_bug = protocol::PlantedBug::kNone;
  const int offices = s.count_offices();
  const int lost = dice.below(offices);
  const Nanos at = dice.chance(0.5) ? draw_moment(scenario, dice) : calm_from(scenario) + kRepairTime;
  Event blow = make_event(dice.pick({Action::kKill, Action::kReboot, Action::kPartition}), {}, at,
                          dice.span(millis(2), millis(200)));
  protocol::Spread survivors(s);
  for (const auto& [kind, count] : {std::pair{NodeKind::kServer, s.servers}, {NodeKind::kUpper, s.uppers}}) {
    for (int index = 0; index < count; ++index) {
      const bool is_lost = office_of(s, {kind, index}, offices) == lost;
      (is_lost ? blow.nodes : blow.from).emplace_back(kind, index);
      if (!is_lost && kind == NodeKind::kServer) survivors.add({kind, index});
    }
  }
  // The others must serve the probe by themselves, if they can and need no word of the lost.
  const bool stays_away =
      survivors.has_two_domains() && std::ranges::none_of(scenario.events, [](const Event& event) {
        return event.end == kNever || event.action == Action::kDrain || is_of_the_map(event.action) ||
               is_site_reboot(event);
      });
  if (blow.action == Action::kPartition) {
    scenario.events.push_back(blow);
  } else {
    const Nanos spread = dice.pick({0, 0, 300, 3000});
    for (const NodeId node : blow.nodes) {
      scenario.events.push_back(
          make_event(blow.action, node, at + micros(dice.between(0, spread)), blow.end - at));
      if (stays_away && is_server(node)) scenario.events.back().end = kNever;
    }
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::start);
  scenario.duration = std::max(scenario.duration, blow.end + millis(3));
  end_with_probe(scenario);
}

}  // namespace ranpool::rig::search
