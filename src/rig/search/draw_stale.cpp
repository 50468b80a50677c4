#include <algorithm>
#include <map>

#include "protocol/placement.h"
#include "rig/search/draw.h"
#include "rig/search/story_draw.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;
using Change = Event::Change;

constexpr std::uint64_t kGrowthLabel = 0x67726F77;

/// Tells stories, one after another or on top of each other, in which a node acts on what was once true.
/// Any step of one may be left out or hit another node.
class StaleDraw : StoryDraw {
 public:
  using StoryDraw::StoryDraw;

  void draw(bool grows) {
    at_ = dice_.chance(0.15) ? between(0, millis(10)) : between(millis(10), millis(40));
    if (grows) pool_grows();
    const int told = std::ranges::any_of(events_, &Event::is_an_apply) ? 1 : 0;
    for (int left = dice_.pick({1, 1, 1, 2, 2, 3}) - told; left > 0; --left) {
      const Nanos began = at_;
      choose_a_site();
      using Self = StaleDraw;
      (this->*dice_.pick({&Self::servers_return, &Self::servers_return, &Self::servers_stay_out,
                          &Self::site_returns, &Self::site_returns, &Self::change_at_random,
                          &Self::replay_to_upper, &Self::replay_to_upper, &Self::replay_to_site,
                          &Self::replay_to_anyone}))();
      at_ = dice_.chance(0.3) ? between(began, at_) : at_ + dice_.span(millis(1), millis(60));
    }
    for (const Event& event : events_)
      scenario_.duration = std::max(scenario_.duration, event.start + millis(5));
  }

 private:
  void choose_a_site() {
    site_ = NodeId::site(dice_.below(settings_.sites));
    upper_ = NodeId::upper(settings_.upper_of_site(site_.index()));
  }
  NodeId any_node() { return dice_.pick({server(), site_, upper_}); }
  std::vector<NodeId> all_servers() const {
    std::vector<NodeId> servers(settings_.servers);
    for (int index = 0; index < settings_.servers; ++index) servers[index] = NodeId::server(index);
    return servers;
  }
  /// In a random order.
  std::vector<NodeId> some_servers(int count) {
    std::vector<NodeId> servers = all_servers();
    for (int i = 1; i < settings_.servers; ++i) std::swap(servers[i], servers[dice_.below(i + 1)]);
    servers.resize(std::min(count, settings_.servers));
    return servers;
  }

  Event& add(Action action, NodeId node, Nanos start, Nanos end) {
    start = std::max<Nanos>(start, 0);
    return events_.emplace_back(make_event(action, node, start, std::max(end - start, micros(1))));
  }
  void change(Change what, std::vector<NodeId> nodes, Nanos at, bool force = false) {
    Event& event = events_.emplace_back(make_event(Action::kPool, {}, at, 0));
    event.change = what;
    event.nodes = std::move(nodes);
    event.force = force;
  }
  void restart(NodeId node, double reboot_chance, Nanos start, Nanos end) {
    Event& blow = add(dice_.chance(reboot_chance) ? Action::kReboot : Action::kKill, node, start, end);
    if (blow.action != Action::kReboot || dice_.chance(0.75)) return;
    blow.state = Event::State::kOld;
    blow.age = dice_.span(micros(500), blow.start + millis(5));
  }
  void cut(std::vector<NodeId> nodes, std::vector<NodeId> from, Nanos start, Nanos end) {
    Event& partition = add(Action::kPartition, {}, start, end);
    partition.nodes = std::move(nodes);
    partition.from = std::move(from);
  }
  void replay(Nanos age, Nanos start, Nanos end) {
    add(Action::kReplay, {}, start, end).age = std::max(age, micros(1));
  }
  void step_clock(NodeId node, Nanos offset, Nanos start, Nanos end) {
    add(Action::kClock, node, start, end).offset = offset;
  }

  /// Keeps the news of the map from the upper node, most of the time, and from some others.
  void blind(Nanos start, Nanos end) {
    std::vector<NodeId> nodes;
    if (dice_.chance(0.85)) nodes.push_back(upper_);
    const double share = dice_.pick({0.0, 0.0, 0.3, 1.0});
    for (const NodeId node : all_servers()) {
      if (dice_.chance(share)) nodes.push_back(node);
    }
    if (dice_.chance(share)) nodes.push_back(site_);
    if (nodes.empty()) return;
    Event& fault = add(dice_.chance(0.5) ? Action::kCutMap : Action::kLagMap, {}, start, end);
    fault.nodes = std::move(nodes);
    if (fault.action == Action::kLagMap && dice_.chance(0.4)) fault.age = dice_.span(millis(5), millis(400));
  }

  /// As spares, after a drain, or by force once they are dead. Moves on to when that is known.
  void take_out(const std::vector<NodeId>& nodes) {
    const bool is_first = std::ranges::count(events_, Action::kPool, &Event::action) == 0;
    const bool leaves_a_pair =
        !is_server(nodes.front()) || failure_domains(settings_) - std::ssize(nodes) >= 2;
    const int way = dice_.below(is_first && leaves_a_pair ? 3 : 2);
    if (way == 2) return change(Change::kSpare, nodes, 0);
    if (way == 1) {
      const Nanos removal = at_ + millis(4) + downtime();
      for (const NodeId node : nodes) restart(node, 0.7, at_ + moment(), removal + micros(1));
      change(Change::kRemove, nodes, at_ = removal, true);
    } else {
      change(Change::kDrain, nodes, at_);
      change(Change::kRemove, nodes, at_ + micros(1));
      at_ += between(millis(5), millis(40));
      // Switched off, which is a crash if the drain has not finished.
      for (const NodeId node : nodes) {
        if (dice_.chance(0.6)) restart(node, 0.7, at_, at_ + downtime());
      }
    }
    at_ += dice_.chance(0.3) ? moment() : between(millis(10), millis(60));
  }
  std::vector<NodeId> leavers() {
    return some_servers(
        std::clamp(dice_.pick({1, 1, 2, 2, 3}), 1, std::max(1, failure_domains(settings_) - 2)));
  }

  /// The nodes that each of up to three changes brings, in the order of the changes.
  std::vector<std::vector<NodeId>> steps_of_growth() {
    std::vector<std::vector<NodeId>> steps(dice_.pick({1, 1, 2, 3}));
    std::map<NodeKind, int> counts = {{NodeKind::kServer, settings_.servers},
                                      {NodeKind::kSite, settings_.sites},
                                      {NodeKind::kUpper, settings_.uppers}};
    for (std::vector<NodeId>& step : steps) {
      const auto bring = [&](NodeKind kind, int least) {
        while (counts[kind] > least && dice_.chance(0.7)) step.emplace_back(kind, --counts[kind]);
      };
      bring(NodeKind::kServer, std::max(2, settings_.domains));
      bring(NodeKind::kSite, 1);
      bring(NodeKind::kUpper, counts[NodeKind::kSite]);
    }
    std::erase(steps, std::vector<NodeId>{});
    std::ranges::reverse(steps);
    return steps;
  }

  /// Some nodes read of it late, or restart in the middle, perhaps with a folder from before.
  void pool_grows() {
    for (const std::vector<NodeId>& nodes : steps_of_growth()) {
      choose_a_site();
      const Nanos applied = at_;
      change(Change::kApply, nodes, applied);
      std::vector<NodeId> servers;
      std::vector<NodeId> others;
      const bool splits = dice_.chance(0.4);
      for (const NodeId node : nodes) (splits && is_server(node) ? servers : others).push_back(node);
      at_ += dice_.chance(0.5) ? moment() : downtime();
      if (!others.empty()) change(Change::kAdd, others, at_);
      for (int left = dice_.pick({0, 1, 1, 2}); left > 0; --left) {
        const Nanos start = between(applied, at_ + millis(20));
        const NodeId victim = any_node();
        restart(victim, 0.5, start, start + downtime());
      }
      at_ += millis(10) + downtime();
      if (dice_.chance(0.6)) blind(applied, at_ + downtime());
      if (!servers.empty()) add_beyond_a_split(servers, applied);
    }
  }

  void servers_return() {
    const std::vector<NodeId> back = leavers();
    const Nanos left = at_;
    take_out(back);
    add_beyond_a_split(back, left);
  }

  /// They come on the far side of a split, serve the site there, and then the site forgets.
  void add_beyond_a_split(const std::vector<NodeId>& back, Nanos left) {
    const Nanos split = at_;
    const Nanos added = dice_.chance(0.8) ? split + moment() : between(split - millis(10), split);
    const Nanos forgets = split + between(millis(15), millis(60));
    const Nanos healed = forgets + between(millis(10), millis(70));
    change(Change::kAdd, back, std::max<Nanos>(added, 0));
    blind(dice_.chance(0.8) ? std::min(split, added) : left,
          between(healed - millis(20), healed + millis(20)));

    std::vector<NodeId> far = back;
    std::vector<NodeId> near = {upper_};
    for (const NodeId node : some_servers(settings_.servers)) {
      if (std::ranges::count(far, node) == 0) (far.size() < 2 ? far : near).push_back(node);
    }
    if (dice_.chance(0.85)) {
      cut(near, far, split, healed);
      cut(near, {site_}, split, forgets + moment());
    }
    if (dice_.chance(0.9)) restart(site_, 0.95, forgets, forgets + dice_.span(millis(1), millis(15)));
    if (dice_.chance(0.3)) restart(upper_, 0.7, forgets - moment(), forgets + downtime());
    if (dice_.chance(0.3))
      restart(dice_.chance(0.7) ? far.back() : server(), 0.7, forgets - moment(), forgets + downtime());
    at_ = healed;
  }

  /// Their absence must not be taken for harm, nor hide any.
  void servers_stay_out() {
    const std::vector<NodeId> gone = leavers();
    take_out(gone);
    at_ += between(0, millis(40));
    const Nanos start = at_;
    if (dice_.chance(0.3)) restart(upper_, 0.7, start - downtime(), start + downtime());
    restart(site_, 1, start, start + downtime());
    if (dice_.chance(0.7)) restart(upper_, 0.8, start + moment(), start + downtime());
    for (const NodeId node : some_servers(dice_.pick({0, 0, 1, 2})))
      restart(node, 0.7, start + moment(), start + downtime());
    at_ += millis(40);
    if (dice_.chance(0.4)) blind(start - downtime(), at_ + downtime());
    if (dice_.chance(0.3)) change(Change::kAdd, gone, between(start, at_));
  }

  /// It comes back unknown to its upper node, and is then silent for about as long as a dead one would be.
  void site_returns() {
    const Nanos left = at_;
    take_out({site_});
    if (dice_.chance(0.3)) at_ += between(0, millis(130));
    if (dice_.chance(0.1)) return;
    const Nanos added = at_;
    change(Change::kAdd, {site_}, added);
    const Nanos silent = added + between(millis(5), millis(50));
    const Nanos heard = silent + (dice_.chance(0.7) ? between(millis(100), millis(130)) : downtime());
    const int way = dice_.below(4);
    if (way == 0) add(Action::kPause, site_, silent, heard);
    if (way == 1) cut({site_}, {upper_}, silent, heard);
    if (way == 2) cut({site_}, {}, silent, heard);
    if (way == 3) restart(site_, 0.5, silent, heard);
    at_ = heard + between(millis(5), millis(40));
    blind(dice_.chance(0.8) ? added - moment() : left, at_);
    if (dice_.chance(0.3)) {
      const Nanos start = between(left, at_);
      restart(upper_, 0.7, start, start + downtime());
    }
    if (dice_.chance(0.2)) replay(between(added - left, at_ - left), added, at_);
  }

  /// Orders that cross, repeat, are called off or are refused. All are back at the end.
  void change_at_random() {
    const Nanos start = at_;
    std::vector<NodeId> nodes = some_servers(dice_.pick({1, 2, 3}));
    if (dice_.chance(0.5)) nodes.push_back(site_);
    for (int left = dice_.pick({3, 5, 8, 12}); left > 0; --left) {
      const NodeId node = nodes[dice_.below(static_cast<int>(nodes.size()))];
      const Change what =
          dice_.pick({Change::kAdd, Change::kAdd, Change::kDrain, Change::kRemove, Change::kRemove});
      const bool force = what == Change::kRemove && dice_.chance(0.5);
      if (what == Change::kRemove && !force) change(Change::kDrain, {node}, at_);
      change(what, {node}, at_ += micros(1), force);
      if (dice_.chance(0.3)) restart(any_node(), 0.7, at_ + moment(), at_ + downtime());
      at_ += dice_.span(micros(100), millis(30));
    }
    change(Change::kAdd, nodes, at_);
    for (int left = dice_.pick({0, 1, 2}); left > 0; --left) {
      const Nanos from = between(start, at_);
      blind(from, between(from, at_ + millis(20)));
    }
  }

  /// A new upper node with a wrong clock hears what the site said to the last, while the holders of the
  /// blocks that were acknowledged in between are harmed or cut off.
  void replay_to_upper() {
    const Nanos down = at_ += millis(20);
    const Nanos blow = down + between(millis(5), millis(25));
    const Nanos up = blow + between(millis(5), millis(25));
    const Nanos replayed = up + between(millis(10), millis(40));
    const Nanos site_up = between(replayed - millis(5), replayed + millis(25));
    at_ = site_up + between(millis(20), millis(80));
    restart(upper_, 0.8, down, up);
    if (dice_.chance(0.85)) {
      const Nanos offset =
          dice_.chance(0.8) ? -dice_.span(millis(10), millis(2000)) : dice_.span(millis(5), millis(100));
      step_clock(upper_, offset, between(down, up), between(replayed, at_));
    }
    replay(between(up - down + millis(5), replayed - down + millis(15)), up - moment(), replayed);
    restart(site_, 0.95, blow, site_up);
    const protocol::Pair pair = protocol::Placement(settings_).pair(site_.index());
    const bool owner_first = dice_.chance(0.5);
    for (const NodeId holder : {pair.owner, pair.standby}) {
      if ((holder == pair.owner) == owner_first ? dice_.chance(0.85) : dice_.chance(0.1)) {
        cut({holder}, {}, blow, at_);
      } else if (dice_.chance(0.9)) {
        restart(holder, 0.8, blow, blow + dice_.span(millis(1), millis(15)));
      }
    }
  }

  /// A new site whose clock is behind gets what was sent when that was the time.
  void replay_to_site() {
    const Nanos down = at_ += millis(10);
    const Nanos up = down + dice_.span(micros(100), millis(20));
    const Nanos behind = between(up - down + millis(2), up);
    at_ = up + between(millis(10), millis(50));
    restart(site_, 0.8, down, up);
    step_clock(site_, -behind, between(down, up), at_);
    replay(behind + (dice_.chance(0.7) ? 0 : between(0, millis(2)) - millis(1)), between(down, up),
           at_ - moment());
    if (dice_.chance(0.3)) restart(any_node(), 0.8, down, between(down, at_));
  }

  /// Some nodes, or all, start again in the past or the future, and hear the past.
  void replay_to_anyone() {
    const Nanos down = at_;
    const Nanos age = between(millis(2), down + millis(20));
    at_ += between(millis(20), millis(70));
    std::vector<NodeId> nodes = some_servers(dice_.pick({0, 1, 2, settings_.servers}));
    if (dice_.chance(0.6)) nodes.push_back(site_);
    if (dice_.chance(0.6)) nodes.push_back(upper_);
    for (const NodeId node : nodes) {
      if (dice_.chance(0.8)) restart(node, 0.7, down + moment(), down + downtime());
      const Nanos offset = dice_.pick(
          {-age, -age, -dice_.span(millis(5), millis(60'000)), dice_.span(millis(5), millis(100))});
      if (dice_.chance(0.7)) step_clock(node, offset, down + moment(), at_);
    }
    for (int left = dice_.pick({1, 1, 2}); left > 0; --left)
      replay(dice_.chance(0.7) ? age : dice_.span(millis(1), at_), down + moment(), at_ + moment());
  }
};

/// These schedules are long, and what they look for needs servers to spare but little traffic.
void fit_network(Scenario& scenario, Dice& dice) {
  protocol::Settings& s = scenario.settings;
  s.servers = std::min(s.servers, 7);
  if (s.servers < 4 && dice.chance(0.85)) s.servers = dice.pick({4, 4, 5});
  s.sites = std::min(s.sites, 3);
  s.uppers = std::min(s.uppers, s.sites);
  s.carriers_per_site = std::min(s.carriers_per_site, 2);
  s.prbs = std::min(s.prbs, 51);
  s.cores_per_server = std::min(s.cores_per_server, 4);
  scenario.simulation.phy = Simulation::PhyMode::kModelled;
  scenario.duration = std::min(scenario.duration, millis(80));
}

}  // namespace

Scenario draw_stale(std::uint64_t seed, Dice& dice) {
  Scenario scenario = draw_small_network(seed, dice);
  fit_network(scenario, dice);
  draw_spool(scenario, dice);
  StaleDraw(scenario, dice).draw(Dice(mix(seed, kGrowthLabel)).chance(0.3));
  if (dice.chance(0.2)) draw_noise(scenario, dice);
  dice.chance(0.2) ? draw_disasters(scenario, dice) : end_with_probe(scenario);
  std::ranges::stable_sort(scenario.events, {}, &Event::start);
  return scenario;
}

}  // namespace ranpool::rig::search
