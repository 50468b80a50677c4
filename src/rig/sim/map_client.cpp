#include "rig/sim/map_client.h"

#include <algorithm>

namespace ranpool::rig::sim {
namespace {

std::vector<const Event*> map_faults(const Scenario& scenario, NodeId id) {
  std::vector<const Event*> faults;
  for (const Event& event : scenario.events) {
    const bool is_fault = event.action == Event::Action::kCutMap || event.action == Event::Action::kLagMap;
    if (is_fault && std::ranges::count(event.nodes, id) > 0) faults.push_back(&event);
  }
  return faults;
}

/// Whether an upper node's lagging copy shows, at some time from `now` on, the map of between those times.
bool may_show(const Event& lag, Nanos now, Nanos from, Nanos to) {
  if (lag.action != Event::Action::kLagMap || lag.end <= now ||
      std::ranges::count(lag.nodes, NodeKind::kUpper, &NodeId::kind) == 0)
    return false;
  if (lag.age == 0) return from < lag.start && lag.start <= to;
  return from < lag.end - lag.age && std::max(now, lag.start) - lag.age <= to;
}

}  // namespace

membership::MapStore::Stored ModelledStore::read(const std::stop_token& /*stop*/) {
  if (const std::int64_t handed = std::exchange(handed_, 0); handed > 0)
    return {log_.entries[handed - 1].text, handed};
  const Nanos now = now_();
  Nanos as_of = kNever;
  for (const Event* fault : faults_) {
    if (!fault->active_at(now)) continue;
    if (fault->action == Event::Action::kCutMap) throw std::runtime_error("cut off from " + name());
    as_of = std::min(as_of, fault->age > 0 ? now - fault->age : fault->start);
  }
  const auto later = std::ranges::lower_bound(log_.entries, as_of, {}, &MapLog::Entry::written);
  if (later == log_.entries.begin()) return {};
  return {std::prev(later)->text, later - log_.entries.begin()};
}

bool ModelledStore::replace(const Stored& expected, const std::string& text,
                            const std::stop_token& /*stop*/) {
  if (expected.written != std::ssize(log_.entries)) return false;
  log_.entries.push_back({now_(), text});
  return true;
}

MapClient::MapClient(const Scenario& scenario, NodeId id, MapLog& log, const Lane& lane)
    : scenario_(scenario),
      lane_(lane),
      settings_(scenario.settings),
      id_(id),
      log_(log),
      store_(
          log, [&lane] { return lane.now(); }, map_faults(scenario, id)) {}

// The operator's part: while an upper node's copy has a server removed, that server starts with a map that
// has it added again. In every other case it gets only what it can read.
std::int64_t MapClient::map_to_start_with() const {
  std::int64_t needed = 0;
  Nanos removed = kNever;
  for (std::int64_t index = 0; id_.kind() == NodeKind::kServer && index < std::ssize(log_.entries); ++index) {
    const MapLog::Entry& entry = log_.entries[index];
    const node::Members::Term term = membership::Roster(settings_, entry.text).members().of(id_);
    if (term.is_out && term.since > 0) removed = std::min(removed, entry.written);
    if (term.is_out || removed == kNever) continue;
    const auto shows_it = [&](const Event& lag) {
      return may_show(lag, lane_.now(), removed, entry.written);
    };
    if (std::ranges::any_of(scenario_.events, shows_it)) needed = index + 1;
    removed = kNever;
  }
  return needed;
}

void MapClient::start(node::Counters& counters) {
  known_map_.emplace(log_.spares);
  membership::Follower::Process process{
      {{id_, &counters}}, &*known_map_, [this](NodeId node) -> node::Duty& { return duty(node); }};
  process.spares = log_.spares;
  follower_.emplace(settings_, store_, std::move(process));
  if (const std::int64_t entries = map_to_start_with(); entries > 0) {
    store_.hand_over(entries);
    look();
  }
  look();
}

}  // namespace ranpool::rig::sim
