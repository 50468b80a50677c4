#include <algorithm>

#include "rig/search/draw.h"
#include "rig/search/story_draw.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;
using Then = Event::Then;

constexpr std::uint64_t kMovesLabel = 0x6D6F7665;
constexpr std::uint64_t kOperatorLabel = 0x6F706572;
constexpr std::uint64_t kReturnsLabel = 0x72657475;

/// Tells stories, one after another or on top of each other, in which a node runs twice or goes back in time.
class LedgerDraw : StoryDraw {
 public:
  using StoryDraw::StoryDraw;

  void draw(bool has_operator) {
    at_ = between(millis(3), millis(25));
    if (has_operator) operate();
    for (int left = dice_.pick({1, 1, 2, 2, 3}); left > 0; --left) {
      const Nanos began = at_;
      site_ = NodeId::site(dice_.below(settings_.sites));
      if (settings_.uppers > 1) upper_ = NodeId::upper(dice_.below(settings_.uppers));
      using Self = LedgerDraw;
      if (dice_.chance(0.6)) build_a_backlog();
      (this->*dice_.pick({&Self::crash_in_a_chain, &Self::lose_the_site, &Self::restore_site,
                          &Self::restore_upper, &Self::restore_several, &Self::replace_site,
                          &Self::replace_site, &Self::replace_upper, &Self::replace_server,
                          &Self::replace_a_side, &Self::drain_site}))();
      if (dice_.chance(0.3)) disturb(began);
      at_ = dice_.chance(0.4) ? between(began, at_) : at_ + dice_.span(millis(1), millis(40));
    }
    lengthen();
  }

  /// In these no storage goes back, so no ledger may be said to have.
  void draw_returns() {
    at_ = between(millis(10), millis(25));
    site_ = NodeId::site(dice_.below(settings_.sites));
    upper_ = NodeId::upper(settings_.upper_of_site(site_.index()));
    if (settings_.uppers > 1) take_a_site_back();
    for (int left = settings_.uppers > 1 ? 1 : dice_.pick({2, 3, 4}); left > 0; --left) {
      const Nanos began = at_;
      return_to_idle_users();
      if (dice_.chance(0.2)) disturb(began);
    }
    strike(upper_, at_, downtime());
    lengthen();
  }

 private:
  void lengthen() {
    for (const Event& event : events_)
      scenario_.duration = std::max(scenario_.duration, event.start + millis(1));
  }
  /// Often longer than the upper node waits for a silent server.
  Nanos outage() { return dice_.chance(0.5) ? downtime() : between(millis(100), millis(160)); }
  std::vector<NodeId> some_servers(double share) {
    std::vector<NodeId> servers;
    for (int index = 0; index < settings_.servers; ++index) {
      if (dice_.chance(share)) servers.push_back(NodeId::server(index));
    }
    return servers;
  }

  Event& add(Action action, NodeId node, Nanos start, Nanos length) {
    return events_.emplace_back(make_event(action, node, std::max<Nanos>(start, 0), length));
  }
  void strike(NodeId node, Nanos start, Nanos length) {
    add(dice_.chance(0.5) ? Action::kKill : Action::kReboot, node, start, length);
  }
  Nanos age() { return dice_.span(micros(300), at_ + millis(10)); }
  void restore(NodeId node) { add(Action::kRestore, node, at_ + moment(), downtime()).age = age(); }
  void cut(std::vector<NodeId> nodes, std::vector<NodeId> from, Nanos start, Nanos length) {
    if (nodes.empty()) return;
    Event& partition = add(Action::kPartition, {}, start, length);
    partition.nodes = std::move(nodes);
    partition.from = std::move(from);
    partition.one_way = dice_.chance(0.2);
  }
  Event& change(Event::Change what, Nanos at, bool force = false) {
    Event& event = add(Action::kPool, {}, at, 0);
    event.change = what;
    event.nodes = {site_};
    event.force = force;
    return event;
  }
  /// `stale` go on reaching the old host.
  Event& replace(NodeId node, std::vector<NodeId> stale, Nanos length) {
    Event& event = add(Action::kReplace, node, at_ + moment(), length);
    std::erase(stale, node);
    event.nodes = std::move(stale);
    if (dice_.chance(0.5)) {
      event.state = Event::State::kOld;
      event.age = age();
    }
    event.shares = node == upper_ && (settings_.uppers > 1 || dice_.chance(0.5));
    event.reaches_map = dice_.chance(0.3);
    event.then = dice_.pick({Then::kStop, Then::kReturn, Then::kVisit, Then::kVisit});
    return event;
  }

  /// Blocks are normally held for a millisecond. This leaves many held, or acknowledged and not yet marked.
  void build_a_backlog() {
    const Nanos start = at_;
    at_ += dice_.span(millis(1), millis(20));
    const Nanos length = at_ - start + downtime();
    const int way = dice_.below(5);
    if (way == 0) strike(upper_, start, length);
    if (way == 1) add(Action::kFullDisk, upper_, start, length);
    if (way == 2) cut({site_}, {upper_}, start, length);
    if (way == 3) cut(some_servers(0.8), {upper_}, start, at_ - start + outage());
    if (way == 4) cut(some_servers(1), {site_}, at_ - millis(1), downtime());
  }
  void disturb(Nanos from) {
    const Nanos start = between(from, at_);
    const int way = dice_.below(6);
    if (way == 0) strike(dice_.pick({server(), site_, upper_}), start, downtime());
    if (way == 1) add(Action::kPause, dice_.pick({server(), site_, upper_}), start, outage());
    if (way == 2) cut({server()}, {}, start, outage());
    if (way == 3) add(Action::kCutMap, {}, start, outage()).nodes = {dice_.pick({server(), site_, upper_})};
    if (way == 4) add(Action::kReplay, {}, start, downtime()).age = dice_.span(millis(1), start + millis(1));
    if (way < 5) return;
    Event& impairment = add(Action::kImpair, {}, from, at_ - from + downtime());
    impairment.links = Event::Links::kAll;
    impairment.loss = dice_.pick({0.05, 0.3});
    impairment.jitter = dice_.span(micros(20), millis(3));
  }

  void crash_in_a_chain() {
    for (int left = dice_.pick({1, 2, 4}); left > 0; --left)
      at_ = add(Action::kKill, site_, at_ + dice_.span(micros(100), millis(10)), moment()).end;
  }
  /// Often with the servers that hold its blocks, whose spools may bring them back much later.
  void lose_the_site() {
    add(Action::kReboot, site_, at_, downtime());
    for (const NodeId node : some_servers(dice_.pick({0.0, 0.5, 1.0})))
      strike(node, at_ + moment(), outage());
    at_ += downtime();
  }
  void restore_site() {
    restore(site_);
    at_ += downtime();
  }
  void restore_upper() {
    restore(upper_);
    if (dice_.chance(0.3)) strike(site_, at_ + moment(), downtime());
    at_ += downtime();
  }
  /// As from one backup of many hosts.
  void restore_several() {
    for (const NodeId node : some_servers(dice_.pick({0.5, 1.0}))) restore(node);
    for (const NodeId node : {site_, upper_}) {
      if (dice_.chance(0.5)) restore(node);
    }
    at_ += downtime();
  }
  void replace_site() {
    std::vector<NodeId> stale = some_servers(dice_.pick({0.0, 0.5, 0.5}));
    if (dice_.chance(0.2)) stale.push_back(upper_);
    at_ = replace(site_, stale, outage()).end;
  }
  void replace_upper() {
    std::vector<NodeId> stale = some_servers(dice_.pick({0.0, 0.5, 1.0}));
    if (dice_.chance(0.5)) stale.push_back(site_);
    at_ = replace(upper_, stale, outage()).end;
  }
  void replace_server() {
    std::vector<NodeId> stale = some_servers(dice_.pick({0.0, 0.5}));
    if (dice_.chance(0.5)) stale.push_back(site_);
    const Nanos end = replace(server(), stale, outage()).end;
    if (dice_.chance(0.5)) strike(site_, between(at_, end), downtime());
    at_ = end;
  }
  /// A site and two servers are cut off together and replaced, and go on serving each other.
  void replace_a_side() {
    const int first = dice_.below(settings_.servers);
    std::vector<NodeId> side = {site_, NodeId::server(first),
                                NodeId::server((first + 1) % settings_.servers)};
    if (dice_.chance(0.3)) side.push_back(upper_);
    const Nanos length = outage();
    const Then then = dice_.pick({Then::kStop, Then::kReturn, Then::kVisit, Then::kVisit});
    for (const NodeId node : side) replace(node, side, length).then = then;
    at_ += length;
  }
  /// The other stories follow these, and meet whatever the operator's word has left behind.
  void operate() {
    site_ = NodeId::site(dice_.below(settings_.sites));
    if (settings_.uppers > 1) upper_ = NodeId::upper(settings_.upper_of_site(site_.index()));
    if (dice_.chance(0.6)) build_a_backlog();
    using Self = LedgerDraw;
    (this->*dice_.pick({&Self::accept_a_loss, &Self::adopt_for_nothing, &Self::remove_a_site_that_runs_on,
                        &Self::remove_a_server_that_runs_on, &Self::add_a_dead_site_again}))();
  }
  void accept_a_loss() {
    dice_.chance(0.7) ? lose_the_site() : restore_upper();
    // A doubt pages after a second.
    at_ += dice_.chance(0.6) ? between(millis(1000), millis(1200)) : outage();
    // No host has been replaced yet, so the operator can say that no old one runs.
    for (int left = dice_.pick({1, 2}); left > 0; --left, at_ += downtime())
      change(Event::Change::kAccept, at_, true);
  }
  void adopt_for_nothing() {
    for (int left = dice_.pick({1, 2}); left > 0; --left, at_ += downtime())
      change(Event::Change::kAdopt, at_);
  }
  /// With them, whatever they were told goes.
  void strike_the_office(Nanos start) {
    strike(upper_, start, outage());
    for (const NodeId node : some_servers(dice_.pick({0.0, 1.0}))) strike(node, start + moment(), downtime());
  }
  void remove_a_site_that_runs_on() {
    const Nanos length = between(millis(110), millis(250));
    add(Action::kCutMap, {}, at_, length + outage()).nodes = {site_};
    if (dice_.chance(0.5)) cut({site_}, {upper_}, at_, length + downtime());
    if (dice_.chance(0.3)) add(Action::kCutMap, {}, at_, length).nodes = {server(), server()};
    change(Event::Change::kRemove, at_ + moment(), true);
    if (dice_.chance(0.5)) strike_the_office(between(at_, at_ + length));
    at_ += length;
    change(Event::Change::kAdd, at_);
  }
  void remove_a_server_that_runs_on() {
    const NodeId node = server();
    const Nanos length = between(millis(20), millis(250));
    add(Action::kCutMap, {}, at_, length).nodes = {node};
    change(Event::Change::kRemove, at_ + moment(), true).nodes = {node};
    change(Event::Change::kAdd, at_ + length).nodes = {node};
    at_ += downtime();
  }
  void add_a_dead_site_again() {
    const Nanos length = between(millis(110), millis(200));
    add(Action::kKill, site_, at_, length + downtime());
    change(Event::Change::kRemove, at_ + moment(), true);
    at_ += length;
    change(Event::Change::kAdd, at_);
    if (dice_.chance(0.6)) strike_the_office(at_);
    at_ += downtime();
  }
  /// The site gets a new run, and its users' first blocks get no ACK. Few have sent any more by its next.
  void return_to_idle_users() {
    if (dice_.chance(0.7)) {
      at_ = add(Action::kKill, site_, at_, moment()).end;
    } else {
      change(Event::Change::kDrain, at_);
      change(Event::Change::kAdd, at_ += between(millis(15), millis(40)));
    }
    at_ += between(millis(2), millis(6));
    const Nanos length = between(millis(15), millis(40));
    cut(some_servers(1), {upper_}, at_, length);
    Event& lossy = add(Action::kImpair, {}, at_, length);
    lossy.links = Event::Links::kFronthaul;
    lossy.loss = dice_.pick({0.2, 0.35});
    at_ += length + between(millis(5), millis(20));
    strike(site_, at_, moment());
    at_ += between(millis(10), millis(40));
  }
  /// Another upper node dies just as it takes the site, and a server misses that the site has come back.
  void take_a_site_back() {
    const NodeId other = NodeId::upper((upper_.index() + 1) % settings_.uppers);
    // One that has just started takes no site over.
    const Nanos began = at_ += millis(510);
    change(Event::Change::kMove, at_).node = other;
    at_ += between(millis(3), millis(20));
    // It dies once the store names it, and before its signature is synced.
    add(Action::kFullDisk, other, began, at_ - began + millis(1));
    strike(other, at_, between(millis(60), millis(120)));
    cut({server()}, {}, began, between(millis(60), millis(160)));
    at_ += between(millis(150), millis(250));
  }
  void drain_site() {
    const Nanos start = at_;
    const bool force = dice_.chance(0.3);
    change(force ? Event::Change::kRemove : Event::Change::kDrain, start, force);
    at_ += outage();
    change(Event::Change::kAdd, at_);
    if (dice_.chance(0.4)) strike(site_, between(start, at_), downtime());
    if (dice_.chance(0.3)) restore(dice_.pick({site_, upper_}));
  }
};

/// Many then leave before they have had an ACK.
void leave_users_idle(Scenario& scenario, Dice& dice) {
  scenario.settings.prbs = 51;
  scenario.settings.users_per_carrier = 12;
  scenario.traffic.uplink_load = dice.pick({0.01, 0.02});
  scenario.traffic.user_stay = 0;
  scenario.harq_max_transmissions = 1;
}

}  // namespace

Scenario draw_ledger(std::uint64_t seed, Dice& dice) {
  Scenario scenario;
  scenario.seed = seed;
  scenario.duration = millis(10);
  scenario.simulation.ends = Simulation::Ends::kWitness;
  scenario.simulation.phy = Simulation::PhyMode::kModelled;
  protocol::Settings& s = scenario.settings;
  s.servers = dice.pick({2, 3, 3, 4, 4, 5});
  if (s.servers > 3 && dice.chance(0.2)) s.domains = dice.pick({2, 3});
  // A page is for all of an upper node's sites, so with two one may hide the other's silence.
  s.sites = dice.pick({1, 1, 1, 2});
  s.uppers = s.carriers_per_site = 1;
  s.users_per_carrier = dice.pick({1, 2, 4});
  s.prbs = 24;
  s.cores_per_server = 2;
  s.kept_bytes = std::size_t{1} << 20;
  s.spool.bytes = dice.chance(0.3) ? 0 : s.spool.bytes;
  s.spool.after = millis(dice.pick({0, 0, 5}));
  scenario.disk.delay = millis(dice.pick({0, 0, 3, 10}));
  scenario.harq_processes = dice.pick({4, 16});
  scenario.harq_max_transmissions = dice.pick({0, 0, 4});
  scenario.traffic.uplink_load = dice.pick({0.05, 0.2, 0.5});
  scenario.traffic.downlink_load = 0;
  scenario.traffic.target_bler = dice.pick({0.01, 0.1, 0.3});
  if (dice.chance(0.3)) scenario.traffic.user_stay = dice.span(millis(5), millis(100));
  // By the seed, so that the other schedules are drawn as they always were.
  if (mix(seed, kMovesLabel) % 3 == 0) s.sites = s.uppers = dice.pick({2, 2, 3});
  if (mix(seed, kReturnsLabel) % 8 == 0) {
    if (s.uppers == 1) leave_users_idle(scenario, dice);
    LedgerDraw(scenario, dice).draw_returns();
  } else {
    LedgerDraw(scenario, dice).draw(mix(seed, kOperatorLabel) % 4 == 0);
    if (s.uppers > 1) draw_moves(scenario, dice);
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::start);
  return scenario;
}

}  // namespace ranpool::rig::search
