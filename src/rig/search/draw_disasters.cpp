#include <algorithm>

#include "rig/search/draw.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;

class DisasterDraw {
 public:
  DisasterDraw(Scenario& scenario, Dice& dice)
      : scenario_(scenario), settings_(scenario.settings), events_(scenario.events), dice_(dice) {}

  void draw() {
    for (int left = dice_.pick({1, 1, 2, 2, 3, 5}); left > 0; --left) {
      at_ = draw_moment(scenario_, dice_);
      spread_ = dice_.chance(0.4) ? 0 : dice_.span(micros(1), millis(4));
      using Self = DisasterDraw;
      (this->*dice_.pick({&Self::reboot_one, &Self::reboot_one, &Self::reboot_several, &Self::crash_servers,
                          &Self::cut_power, &Self::cut_power, &Self::restart_again_and_again,
                          &Self::step_clock, &Self::split, &Self::split, &Self::restart_in_turn}))();
    }
    if (dice_.chance(0.3)) stop_upper_first();
    if (dice_.chance(0.25)) fill_disks();
    end_with_probe(scenario_);
    bring_back_the_dead();
    std::ranges::stable_sort(events_, {}, &Event::start);
  }

 private:
  NodeId server() { return NodeId::server(dice_.below(settings_.servers)); }
  NodeId site() { return NodeId::site(dice_.below(settings_.sites)); }
  NodeId upper() { return NodeId::upper(dice_.below(settings_.uppers)); }
  NodeId any_node() {
    const int kind = dice_.below(3);
    return kind == 0 ? server() : kind == 1 ? site() : upper();
  }
  Nanos downtime() { return dice_.span(dice_.chance(0.3) ? micros(10) : millis(1), millis(50)); }

  /// Returns when the node is back.
  Nanos strike(NodeId node, double reboot_chance, Nanos at) {
    Event blow = make_event(dice_.chance(reboot_chance) ? Action::kReboot : Action::kKill, node,
                            at + micros(dice_.between(0, spread_ / 1000)), spread_ + downtime());
    if (blow.action == Action::kReboot && dice_.chance(0.4)) {
      blow.state = Event::State::kOld;
      blow.age = dice_.span(micros(500), blow.start + millis(5));
    }
    events_.push_back(blow);
    return blow.end;
  }

  void reboot_one() { strike(any_node(), 1, at_); }
  void reboot_several() {
    for (int left = dice_.pick({2, 2, 3, 5}); left > 0; --left) strike(any_node(), 0.8, at_);
  }
  /// Neighbours, or a rack.
  void crash_servers() {
    const int stride = settings_.domains > 0 && dice_.chance(0.5) ? settings_.domains : 1;
    const int first = dice_.below(settings_.servers);
    for (int i = 0, count = static_cast<int>(dice_.between(2, settings_.servers)); i < count; ++i)
      strike(NodeId::server((first + i * stride) % settings_.servers), 0.3, at_);
  }
  /// Of the servers, often of the whole office, and sometimes of sites too.
  void cut_power() {
    for (int index = 0; index < settings_.servers; ++index) strike(NodeId::server(index), 0.8, at_);
    for (int index = 0, uppers = dice_.chance(0.6) ? settings_.uppers : 0; index < uppers; ++index)
      strike(NodeId::upper(index), 0.8, at_);
    const double share = dice_.pick({0.0, 0.0, 0.4, 1.0});
    for (int index = 0; index < settings_.sites; ++index) {
      if (dice_.chance(share)) strike(NodeId::site(index), 0.8, at_);
    }
  }
  /// So that a life's number has somewhere to go back from, and recovery is itself cut short.
  void restart_again_and_again() {
    const NodeId node = any_node();
    for (int left = dice_.pick({2, 3, 4}); left > 0; --left)
      at_ = strike(node, left == 1 ? 1 : 0.4, at_) + dice_.span(micros(10), millis(20));
  }
  /// Beyond what a node corrects. A step forward is shorter, since the clock then stands still for as long.
  void step_clock() {
    Event step = make_event(Action::kClock, any_node(), at_, downtime());
    step.offset =
        dice_.chance(0.5) ? dice_.span(millis(5), millis(150)) : -dice_.span(millis(5), millis(60'000));
    events_.push_back(step);
    if (dice_.chance(0.5)) strike(step.node, 0.6, at_ + micros(dice_.between(0, (step.end - at_) / 1000)));
  }

  /// The network falls into two sides that may each serve. Nodes change sides, often while they reboot.
  void split() {
    std::vector<std::pair<NodeId, bool>> sides;
    sides.reserve(settings_.servers + settings_.sites + settings_.uppers);
    const int first = dice_.below(settings_.servers);
    for (int i = 0; i < settings_.servers; ++i)
      sides.emplace_back(NodeId::server((first + i) % settings_.servers), dice_.chance(0.9) == (i % 4 < 2));
    for (int i = 0; i < settings_.sites; ++i) sides.emplace_back(NodeId::site(i), dice_.chance(0.3));
    for (int i = 0; i < settings_.uppers; ++i) sides.emplace_back(NodeId::upper(i), dice_.chance(0.8));
    for (int left = dice_.pick({1, 2, 2, 3}); left > 0; --left) {
      Event cut = make_event(Action::kPartition, {}, at_, dice_.span(millis(8), millis(70)));
      for (const auto& [node, side] : sides) (side ? cut.nodes : cut.from).push_back(node);
      cut.one_way = dice_.chance(0.1);
      if (!cut.nodes.empty() && !cut.from.empty()) events_.push_back(cut);
      at_ = cut.end;
      for (auto& [node, side] : sides) {
        if (!dice_.chance(node.kind() == NodeKind::kSite ? 0.6 : 0.15)) continue;
        side = !side;
        if (dice_.chance(0.7)) strike(node, 0.85, at_ - dice_.span(micros(1), millis(4)));
      }
    }
  }
  /// While a site is away, at intervals about as long as it takes to learn that one restart lost nothing.
  void restart_in_turn() {
    const Nanos start = at_;
    for (int left = dice_.pick({2, 2, 3}); left > 0; --left)
      at_ = strike(server(), 0.7, at_ + dice_.span(micros(500), millis(40)));
    if (dice_.chance(0.3)) strike(upper(), 0.5, micros(dice_.between(start / 1000, at_ / 1000)));
    events_.push_back(make_event(Action::kReboot, site(), start, at_ - start + downtime()));
  }

  /// Blocks are normally held for a millisecond. This leaves many held when the rest strikes.
  void stop_upper_first() {
    const Nanos start = micros(dice_.between(0, at_ / 1000));
    const Action action = dice_.pick({Action::kKill, Action::kPause, Action::kReboot});
    events_.push_back(make_event(action, upper(), start, at_ - start + downtime()));
  }

  /// Of one node, or of the whole office, through the last disaster and the restarts after it.
  void fill_disks() {
    const Nanos start = micros(dice_.between(0, at_ / 1000));
    const Nanos length = at_ - start + downtime() + downtime();
    const auto fill = [&](NodeId node) {
      events_.push_back(make_event(Action::kFullDisk, node, start, length));
    };
    if (dice_.chance(0.5)) return fill(dice_.chance(0.5) ? server() : upper());
    for (int index = 0; index < settings_.servers; ++index) fill(NodeId::server(index));
    if (dice_.chance(0.5)) fill(upper());
  }

  /// A site's lost users end only on proof that no server has more of their blocks, and the dead give none.
  /// They return only after the probe, since new users must not wait for them.
  void bring_back_the_dead() {
    const bool site_reboots = std::ranges::any_of(events_, is_site_reboot);
    const auto empties_a_server = [](const Event& event) {
      return is_server_crash(event) || event.action == Action::kDrain;
    };
    if (!site_reboots || std::ranges::count_if(events_, empties_a_server) < 2) return;
    for (Event& event : events_) {
      if (event.end == kNever) event.end = scenario_.duration + micros(1);
    }
  }

  Scenario& scenario_;
  const protocol::Settings& settings_;
  std::vector<Event>& events_;
  Dice& dice_;
  Nanos at_ = 0;
  Nanos spread_ = 0;  ///< over which the nodes of one disaster die
};

}  // namespace

void end_with_probe(Scenario& scenario) {
  // A place is empty for a while between two users, so a few that hardly stay may have nothing to send.
  if (Nanos& stay = scenario.traffic.user_stay; stay > 0 && scenario.settings.users_per_site() < 8)
    stay = std::max(stay, kProbe / 2);
  const Nanos probe = calm_from(scenario) + kRecovery;
  scenario.events.push_back(make_surge(scenario, 0.5, probe, kProbe));
  scenario.duration = probe + kProbe;
}

void draw_disasters(Scenario& scenario, Dice& dice) { DisasterDraw(scenario, dice).draw(); }

}  // namespace ranpool::rig::search
