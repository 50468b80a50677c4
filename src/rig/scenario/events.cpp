#include "rig/scenario/events.h"

#include "rig/scenario/forms.h"

namespace ranpool::rig {
namespace {

using Action = Event::Action;

form::Choice actions() {
  return {"surge", "fade",   "kill",      "pause", "partition", "impair",  "replay",  "clock",
          "drain", "reboot", "full_disk", "pool",  "cut_map",   "lag_map", "restore", "replace"};
}

/// The table of one event's keys, as scenario_keys is of the rest. `length` is `for_s`; negative leaves it
/// out.
template <typename Key>
void event_keys(Event& e, Nanos& length, const protocol::Settings& settings, const Key& key) {
  using namespace form;
  const Nodes nodes{settings};
  key("at_s", e.start, Number{0, kLongestSeconds, kSeconds});
  key("do", e.action, actions());
  switch (e.action) {
    case Action::kSurge:
      key("sites", e.sites, Sites{settings});
      key("uplink_load", e.uplink_load, kShare);
      key("downlink_load", e.downlink_load, kShare);
      break;
    case Action::kFade:
      key("sites", e.sites, Sites{settings});
      key("db", e.db, Number{-100, 100});
      break;
    case Action::kClock:
      key("offset_us", e.offset, Number{-86400e6, 86400e6, kMicros});
      [[fallthrough]];
    case Action::kKill:
    case Action::kPause:
    case Action::kDrain:
      key("node", e.node, Or<Nodes>{"busiest", nodes});
      break;
    case Action::kFullDisk:
      key("node", e.node, nodes);
      break;
    case Action::kRestore:
      key("node", e.node, nodes);
      key("age_s", e.age, Number{1e-6, kLongestSeconds, kSeconds});
      break;
    case Action::kReplace:
      key("nodes", e.nodes, nodes);
      key("then", e.then, Choice{"stop", "return", "visit"});
      key("shares", e.shares, Flag{});
      key("reaches_map", e.reaches_map, Flag{});
      [[fallthrough]];
    case Action::kReboot:
      key("node", e.node, Or<Nodes>{"busiest", nodes});
      key("state", e.state, Choice{"empty", "old"});
      if (e.state == Event::State::kOld) key("age_s", e.age, Number{1e-6, kLongestSeconds, kSeconds});
      break;
    case Action::kPartition:
      key("nodes", e.nodes, nodes);
      key("from", e.from, nodes);
      key("one_way", e.one_way, Flag{});
      break;
    case Action::kImpair:
      key("nodes", e.nodes, nodes);
      key("links", e.links, Choice{"fronthaul", "pool", "all"});
      key("loss", e.loss, kShare);
      key("duplicate", e.duplicate, kShare);
      key("corrupt", e.corrupt, kShare);
      key("misroute", e.misroute, kShare);
      key("jitter_us", e.jitter, Number{0, 1e6, kMicros});
      key("gbps", e.gbps, kGbps);
      break;
    case Action::kReplay:
      key("age_s", e.age, Number{1e-6, 60, kSeconds});
      break;
    case Action::kPool:
      key("change", e.change, Choice{"add", "drain", "remove", "spare", "move", "apply", "accept", "adopt"});
      key("nodes", e.nodes, nodes);
      if (e.change == Event::Change::kMove) key("to", e.node, nodes);
      key("force", e.force, Flag{});
      return;
    case Action::kCutMap:
      key("nodes", e.nodes, nodes);
      break;
    case Action::kLagMap:
      key("nodes", e.nodes, nodes);
      key("age_s", e.age, Number{0, kLongestSeconds, kSeconds});
      break;
  }
  if (length >= 0) key("for_s", length, Number{1e-9, kLongestSeconds, kSeconds});
}

/// The event needs at least one of these keys.
std::vector<std::string_view> needed_keys(Action action) {
  switch (action) {
    case Action::kSurge:
      return {"uplink_load", "downlink_load"};
    case Action::kFade:
      return {"db"};
    case Action::kPartition:
    case Action::kPool:
    case Action::kCutMap:
    case Action::kLagMap:
      return {"nodes"};
    case Action::kImpair:
      return {"loss", "duplicate", "corrupt", "misroute", "jitter_us", "gbps"};
    case Action::kReplay:
      return {"age_s"};
    default:
      return {"node"};
  }
}

void need_any(const EventValues& written, const std::vector<std::string_view>& keys) {
  if (std::ranges::any_of(keys, [&](std::string_view key) { return written.values.contains(key); })) return;
  written.entry.fail(fmt::format("this event needs {}", fmt::join(keys, " or ")));
}

void check_keys(const EventValues& written, Event event, const protocol::Settings& settings) {
  std::vector<std::string> names;
  Nanos length = 0;
  event.state = Event::State::kOld;  // which has the most keys
  event.change = Event::Change::kMove;
  event_keys(event, length, settings, form::lister(names));
  for (const auto& [name, value] : written.values) {
    if (std::ranges::find(names, name) != names.end()) continue;
    value.fail(
        fmt::format("unknown key for {}; {}", actions().write(event.action), text::suggestion(name, names)));
  }
  need_any(written, {"at_s"});
  need_any(written, needed_keys(event.action));
  if (event.action == Action::kClock) need_any(written, {"offset_us"});
  if (event.action == Action::kPool) need_any(written, {"change"});
}

bool on_a_server(const Event& event) { return !event.node || event.node.kind() == NodeKind::kServer; }

void check_map_event(const Event& event, const Values& values) {
  for (const NodeId node : event.nodes) {
    if (node.kind() == NodeKind::kSwitch)
      values.at("nodes").fail("the switch has nothing to do with the pool map");
    if (node.kind() == NodeKind::kUpper && event.change == Event::Change::kSpare)
      values.at("nodes").fail("only servers and sites can be spares");
    if (node.kind() != NodeKind::kSite && event.change == Event::Change::kMove)
      values.at("nodes").fail("only sites can be moved");
    if (node.kind() != NodeKind::kSite && event.is_of_the_turns())
      values.at("nodes").fail("name the sites whose pages are accepted, or whose ledgers are adopted");
    if (event.is_an_apply() && node.index() < (node.kind() == NodeKind::kServer ? 2 : 1))
      values.at("nodes").fail("a pool begins with at least two servers, a site and an upper node");
  }
  if (event.change == Event::Change::kMove && (!event.node || event.node.kind() != NodeKind::kUpper))
    values.at("change").fail("a move needs `to`, an upper node");
  if (event.change != Event::Change::kMove && values.contains("to"))
    values.at("to").fail("only `change: move` has this");
  if (event.force && event.change != Event::Change::kRemove && event.change != Event::Change::kAccept)
    values.at("force").fail("only `change: remove` and `accept` can be forced");
  if (event.change == Event::Change::kSpare && event.start != 0)
    values.at("at_s").fail("a spare is out from the start, so this must be 0");
}

Nanos end_without_length(const Event& event, const Scenario& scenario) {
  if (event.action == Action::kPool) return event.start;
  return ends_a_life(event.action) && on_a_server(event) ? kNever : std::max(event.start, scenario.duration);
}

}  // namespace

Event read_event(const EventValues& written, const Scenario& scenario) {
  const Values& values = written.values;
  Event event;
  need_any(written, {"do"});
  actions().read(values.at("do"), event.action);
  check_keys(written, event, scenario.settings);

  if (event.action == Action::kSurge || event.action == Action::kFade) {
    for (int site = 0; site < scenario.settings.sites; ++site) event.sites.push_back(site);
  }
  if (event.action == Action::kImpair && values.contains("nodes")) event.links = Event::Links::kAll;
  Nanos length = 0;
  event_keys(event, length, scenario.settings, form::reader(values));
  event.end = length > 0 ? event.start + length : end_without_length(event, scenario);

  if (event.action == Action::kRestore || event.state == Event::State::kOld) need_any(written, {"age_s"});
  if ((forks(event.action) || event.is_of_the_turns()) &&
      scenario.simulation.ends != Simulation::Ends::kWitness)
    values.at("do").fail("this event can only be simulated, with `simulation.ends: witness`");
  if (event.is_an_apply() && scenario.simulation.ends == Simulation::Ends::kWitness)
    values.at("change").fail("a pool does not grow with `simulation.ends: witness`");
  if ((event.action == Action::kReboot || event.action == Action::kReplace) &&
      event.state == Event::State::kEmpty && values.contains("age_s")) {
    values.at("age_s").fail("only `state: old` has an age");
  }
  if (event.action == Action::kFullDisk && !on_a_server(event) && event.node.kind() != NodeKind::kUpper) {
    values.at("node").fail("only servers and upper nodes keep data on a disk");
  }
  if (event.action == Action::kDrain && !on_a_server(event)) {
    values.at("node").fail("only a server can be drained");
  }
  if (event.action == Action::kImpair && std::ranges::count(event.nodes, NodeId::the_switch()) > 0)
    values.at("nodes").fail("every packet crosses the switch, so leave `nodes` out to impair them all");
  if (is_of_the_map(event.action)) check_map_event(event, values);
  for (const NodeId node : event.from) {
    if (std::ranges::find(event.nodes, node) == event.nodes.end()) continue;
    values.at("from").fail(fmt::format("{} is on both sides of the partition", node.name()));
  }
  return event;
}

std::vector<NodeId> Event::named_nodes() const {
  std::vector<NodeId> named = nodes;
  named.insert(named.end(), from.begin(), from.end());
  if (node) named.push_back(node);
  return named;
}

bool DiskFaults::is_full(Nanos time) const {
  return std::ranges::any_of(full,
                             [&](const auto& span) { return span.first <= time && time < span.second; });
}

DiskFaults disk_faults(const Scenario& scenario, NodeId node) {
  DiskFaults faults = scenario.disk;
  for (const Event& event : scenario.events) {
    if (event.action == Action::kFullDisk && event.node == node)
      faults.full.emplace_back(event.start, event.end);
  }
  return faults;
}

std::string write_event(const Event& event, const Scenario& scenario) {
  Event copy = event;
  Nanos length = event.end == end_without_length(event, scenario) || event.end == kNever
                     ? -1
                     : std::max<Nanos>(1, event.end - event.start);
  std::vector<std::pair<std::string, std::string>> entries;
  event_keys(copy, length, scenario.settings, form::writer(entries));
  std::string line;
  for (const auto& [name, yaml] : entries)
    line += fmt::format("{}{}: {}", line.empty() ? "{" : ", ", name, yaml);
  return line + "}";
}

}  // namespace ranpool::rig
