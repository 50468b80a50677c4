#include <algorithm>

#include "rig/search/draw.h"

namespace ranpool::rig::search {
namespace {

using Action = Event::Action;

/// After this long, O-RAN's frame number repeats.
constexpr Nanos kFrameNumberPeriod = 256 * kSlotsPerFrame * kSlotTime;

/// What an undisturbed drain takes, and a little more.
constexpr Nanos kDrainTime = millis(20);

class FaultDraw {
 public:
  FaultDraw(Scenario& scenario, Dice& dice)
      : scenario_(scenario), settings_(scenario.settings), events_(scenario.events), dice_(dice) {}

  void draw() {
    if (dice_.chance(0.005)) return draw_frame_number_replay();
    if (dice_.chance(0.06)) return draw_overload();
    exposed_ = dice_.chance(0.15);
    // Each schedule uses only some kinds of fault, since one kind can hide what another would show.
    std::vector<Action> kinds;
    for (const Action action : {Action::kSurge, Action::kFade, Action::kKill, Action::kPause,
                                Action::kPartition, Action::kImpair, Action::kReplay, Action::kClock})
      if (dice_.chance(exposed_ ? 0.1 : 0.45)) kinds.push_back(action);
    const bool flurry = dice_.chance(0.25);
    longest_ = flurry ? millis(2) : scenario_.duration / 2;
    const int count =
        kinds.empty() ? 0 : static_cast<int>(flurry ? dice_.between(10, 40) : dice_.between(1, 8));
    for (int i = 0; i < count; ++i)
      events_.push_back(draw_fault(kinds[dice_.below(static_cast<int>(kinds.size()))]));

    if (dice_.chance(0.3)) draw_drains();
    if (exposed_ || kinds.empty() || dice_.chance(0.6)) draw_crashes();
    if (exposed_ || dice_.chance(0.15)) draw_long_absence();
    if (settings_.uppers > 1 && !exposed_ && dice_.chance(0.7)) draw_moves(scenario_, dice_);
    // Another node would take the blocks that are to be left exposed.
    scenario_.simulation.shared_storage = !exposed_;
    std::ranges::stable_sort(events_, {}, &Event::start);
  }

  void draw_noise() {
    longest_ = scenario_.duration / 2;
    for (int left = dice_.pick({1, 2, 4, 8}); left > 0; --left) {
      events_.push_back(draw_fault(
          dice_.pick({Action::kSurge, Action::kFade, Action::kKill, Action::kPause, Action::kPartition,
                      Action::kImpair, Action::kImpair, Action::kReplay, Action::kClock})));
    }
  }

 private:
  NodeId server() { return NodeId::server(dice_.below(settings_.servers)); }
  NodeId server_or_busiest() { return dice_.chance(0.4) ? NodeId{} : server(); }
  NodeId site_or_upper() {
    return dice_.chance(0.6) ? NodeId::site(dice_.below(settings_.sites))
                             : NodeId::upper(dice_.below(settings_.uppers));
  }
  NodeId any_node() { return dice_.chance(0.6) ? server() : site_or_upper(); }
  NodeId rig_node() { return dice_.chance(0.15) ? NodeId::the_switch() : site_or_upper(); }
  double rate(double highest) {
    return dice_.chance(0.5) ? 0 : std::round(dice_.scaled(0.003, highest) * 1e3) / 1e3;
  }

  Nanos moment() { return draw_moment(scenario_, dice_); }
  static Event event(Action action, Nanos start, Nanos length) {
    return make_event(action, {}, start, length);
  }

  Event draw_fault(Action action) {
    const Nanos start = moment();
    Event fault = event(action, start, dice_.span(dice_.chance(0.5) ? micros(10) : millis(1), longest_));
    switch (action) {
      case Action::kSurge:
        fault.sites = some_sites();
        fault.uplink_load = dice_.pick({0.5, 1.0});
        if (dice_.chance(0.3)) fault.downlink_load = dice_.pick({0.5, 1.0});
        break;
      case Action::kFade:
        fault.sites = some_sites();
        fault.db = dice_.pick({2, 3, 6, 30});
        break;
      case Action::kKill:
      case Action::kReboot:
        fault.node = rig_node();
        break;
      case Action::kPause:
        fault.node = dice_.chance(0.65) ? server_or_busiest() : rig_node();
        break;
      case Action::kPartition:
        draw_sides(fault);
        break;
      case Action::kImpair:
        draw_impairment(fault);
        break;
      case Action::kReplay:
        fault.age = std::min(dice_.span(micros(50), millis(40)), fault.end);
        break;
      default:
        fault.node = any_node();
        fault.offset = dice_.span(micros(10), std::max(millis(10), scenario_.duration / 8));
        if (dice_.chance(0.5)) fault.offset = -fault.offset;
        break;
    }
    return fault;
  }

  std::vector<int> some_sites() {
    const int first = dice_.below(settings_.sites);
    std::vector<int> sites;
    for (int site = 0; site < settings_.sites; ++site)
      if (site == first || dice_.chance(0.5)) sites.push_back(site);
    return sites;
  }

  void draw_sides(Event& fault) {
    const auto add = [&](std::vector<NodeId>& side) {
      const NodeId node = any_node();
      if (std::ranges::count(fault.nodes, node) + std::ranges::count(fault.from, node) == 0)
        side.push_back(node);
    };
    for (int i = dice_.pick({1, 1, 1, 2, 3}); i > 0; --i) add(fault.nodes);
    for (int i = dice_.pick({0, 1, 2, 3}); i > 0; --i) add(fault.from);
    fault.one_way = dice_.chance(0.4);
  }

  void draw_impairment(Event& fault) {
    fault.links = dice_.pick({Event::Links::kFronthaul, Event::Links::kPool, Event::Links::kAll});
    fault.loss = rate(0.7);
    fault.duplicate = rate(0.7);
    fault.corrupt = rate(0.3);
    fault.misroute = rate(0.3);
    if (dice_.chance(0.6)) fault.jitter = dice_.span(micros(20), millis(5));
    if (dice_.chance(0.2)) fault.gbps = dice_.pick({0.1, 0.5, 2.0});
    // With dice of its own, so that the rest of the schedule does not depend on it.
    if (Dice dice(mix(scenario_.seed, fault.end)); dice.chance(0.5))
      fault.nodes = {FaultDraw(scenario_, dice).any_node()};
  }

  /// Some overlap, some are called off half way, and some ask for more than the pool can spare.
  void draw_drains() {
    drains_ = dice_.pick({1, 1, 2, 3});
    for (int i = 0; i < drains_; ++i) {
      const Nanos start =
          i > 0 && dice_.chance(0.5) ? events_.back().start + dice_.span(1, millis(2)) : moment();
      Event drain = event(Action::kDrain, start, micros(dice_.between(2000, 3 * kDrainTime / 1000)));
      drain.node = server_or_busiest();
      scenario_.duration = std::max(scenario_.duration, start + kDrainTime);
      events_.push_back(drain);
    }
  }

  /// A restart takes less than kRepairTime, so only servers that stay dead are ever down together.
  void draw_crashes() {
    int alive = std::max(2, failure_domains(settings_) - drains_);
    const bool mid_drain = drains_ > 0 && dice_.chance(0.6);
    Nanos at = mid_drain ? events_.back().start + micros(dice_.between(0, kDrainTime / 1000)) : moment();
    for (int left = dice_.pick({1, 1, 2, 2, 3}) + (exposed_ ? 2 : 0); left > 0; --left) {
      Event crash = event(Action::kKill, at, dice_.span(micros(10), millis(exposed_ ? 1 : 20)));
      crash.node = server_or_busiest();
      if (alive > 2 && dice_.chance(0.25)) {
        crash.end = kNever;
        --alive;
      }
      scenario_.duration = std::max(scenario_.duration, at + millis(5));
      events_.push_back(crash);
      if (exposed_ || dice_.chance(0.3)) disturb(crash);
      const bool needs_the_victim = alive == 2 && crash.end != kNever;
      at = repaired_after(events_, needs_the_victim ? crash.end : at) + dice_.span(micros(1), millis(5));
    }
  }

  /// Delays the victim's last words, so that they may arrive after its next life's first.
  void disturb(const Event& crash) {
    const Nanos lead = std::min(dice_.span(micros(50), millis(1)), crash.start);
    Event delay = event(Action::kImpair, crash.start - lead, lead + micros(1));
    delay.links = dice_.pick({Event::Links::kPool, Event::Links::kAll});
    delay.jitter = dice_.span(micros(200), millis(3));
    delay.loss = dice_.pick({0.0, 0.2});
    events_.push_back(delay);
    if (!exposed_ || dice_.chance(0.3)) return;
    // A server that misses samples has only the victim's word for those blocks.
    const Nanos before = std::min(millis(1), crash.start);
    Event deaf = event(Action::kPartition, crash.start - before, before + micros(1));
    for (int site = 0; site < settings_.sites; ++site) deaf.nodes.push_back(NodeId::site(site));
    deaf.from = {server()};
    events_.push_back(deaf);
  }

  /// Blocks are normally held for a millisecond. This leaves them held through the other faults.
  void draw_long_absence() {
    const Nanos start = exposed_ ? 0 : micros(dice_.between(1000, 15'000));
    Event absence = event(exposed_ ? Action::kKill : dice_.pick({Action::kKill, Action::kPause}), start,
                          scenario_.duration - start);
    absence.node = NodeId::upper(dice_.below(settings_.uppers));
    events_.push_back(absence);
  }

  /// More work than the cores can do, and nothing else, so that promise 5 is judged.
  void draw_overload() {
    protocol::Settings& s = scenario_.settings;
    s.sites = std::max(s.sites, s.servers);
    s.carriers_per_site = 4;
    s.cores_per_server = std::min(s.cores_per_server, 8);
    s.phy.kind = phy::Config::Kind::kTunable;
    const int largest = phy::make_pusch({}, 0, 0, {0, s.prbs, phy::kMaxMcs}).code_blocks();
    s.phy.us_per_block = std::min(150, 400 * std::max(1, s.cores_per_server - 1) / largest);
    scenario_.simulation = {.phy = Simulation::PhyMode::kModelled, .bundles = false};
    longest_ = scenario_.duration;
    for (int i = dice_.pick({1, 2, 4}); i > 0; --i) events_.push_back(draw_fault(Action::kSurge));
  }

  /// Old downlink slots with the right frame number, which takes a long run and so a tiny network.
  void draw_frame_number_replay() {
    Scenario& s = scenario_;
    s.settings.sites = s.settings.uppers = s.settings.carriers_per_site = 1;
    s.settings.servers = 2;
    s.simulation.phy = Simulation::PhyMode::kModelled;
    s.settings.tdd_pattern.clear();
    s.traffic.uplink_load = 0.01;
    s.traffic.downlink_load = 0.06;
    s.duration = kFrameNumberPeriod + millis(50);
    events_.push_back(event(Action::kReplay, kFrameNumberPeriod, millis(50)));
    events_.back().age = kFrameNumberPeriod;
  }

  Scenario& scenario_;
  const protocol::Settings& settings_;
  std::vector<Event>& events_;
  Dice& dice_;
  Nanos longest_ = 0;
  int drains_ = 0;
  /// Nothing is delivered until the end, so a block that any of several quick crashes left with one holder is
  /// there for the next to lose.
  bool exposed_ = false;
};

}  // namespace

void draw_faults(Scenario& scenario, Dice& dice) { FaultDraw(scenario, dice).draw(); }
void draw_noise(Scenario& scenario, Dice& dice) { FaultDraw(scenario, dice).draw_noise(); }

}  // namespace ranpool::rig::search
