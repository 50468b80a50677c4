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

}  // namespace

membership::MapStore::Stored ModelledStore::read(const std::stop_token& /*stop*/) {
  const Nanos now = now_();
  Nanos as_of = kNever;
  for (const Event* fault : faults_) {
    if (!fault->active_at(now)) continue;
    if (fault->action == Event::Action::kCutMap) throw std::runtime_error("cut off from " + name());
    as_of = std::min(as_of, fault->age > 0 ? now - fault->age : fault->start);
  }
  const auto later = std::ranges::lower_bound(log_.entries, as_of, {}, &MapLog::Entry::written);
  if (later == log_.entries.begin()) return {.text = {}, .is_copy = as_of != kNever};
  return {
      .text = std::prev(later)->text, .written = later - log_.entries.begin(), .is_copy = as_of != kNever};
}

bool ModelledStore::replace(const Stored& expected, const std::string& text,
                            const std::stop_token& /*stop*/) {
  if (expected.written != std::ssize(log_.entries)) return false;
  log_.entries.push_back({now_(), text});
  return true;
}

MapClient::MapClient(const Scenario& scenario, NodeId id, MapLog& log, const Lane& lane)
    : settings_(scenario.settings),
      id_(id),
      log_(log),
      store_(
          log, [&lane] { return lane.now(); }, map_faults(scenario, id)) {}

void MapClient::start(node::Counters& counters) {
  known_map_.emplace(log_.spares);
  membership::Follower::Process process{
      {{id_, &counters}}, &*known_map_, [this](NodeId node) -> node::Duty& { return duty(node); }};
  process.spares = log_.spares;
  follower_.emplace(settings_, store_, std::move(process));
  look();
}

}  // namespace ranpool::rig::sim
