#include "rig/sim/map_client.h"

#include <algorithm>

namespace ranpool::rig::sim {
namespace {

std::vector<const Event*> map_faults(const Scenario& scenario, NodeId id, bool may_lag) {
  std::vector<const Event*> faults;
  for (const Event& event : scenario.events) {
    const bool is_fault =
        event.action == Event::Action::kCutMap || (may_lag && event.action == Event::Action::kLagMap);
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
  const auto later = std::ranges::lower_bound(log_, as_of, {}, &MapLog::Entry::written);
  if (later == log_.begin()) return {};
  return {.text = std::prev(later)->text, .written = later - log_.begin()};
}

bool ModelledStore::replace(const Stored& expected, const std::string& text,
                            const std::stop_token& /*stop*/) {
  if (expected.written != std::ssize(log_)) return false;
  log_.push_back({now_(), text});
  return true;
}

MapClient::MapClient(const Scenario& scenario, NodeId id, MapLog& log, Lane& lane,
                     std::function<void()> on_wish)
    : saved_(log.growth.first_with(id)), id_(id), log_(log), lane_(lane), on_wish_(std::move(on_wish)) {
  const auto now = [&lane] { return lane.now(); };
  stores_ = {std::make_shared<ModelledStore>(log.entries, now, map_faults(scenario, id, true)),
             std::make_shared<ModelledStore>(log.turns, now, map_faults(scenario, id, false))};
  if (id.kind() == NodeKind::kServer) stores_.folders = std::make_shared<ModelledStore>(known_folders_, now);
}

void MapClient::start(node::Counters& counters, node::FolderId folder) {
  settings_ = &log_.growth.settings(saved_);
  const std::vector<NodeId> spares = log_.growth.known_in(saved_, log_.spares);
  known_map_.emplace(spares);
  const auto wake = [this] {
    if (!std::exchange(has_wish_, true)) lane_.add(lane_.now() + kWishDelay, this, 0);
  };
  turns_.emplace().on_wish(wake);
  known_map_->petitions().on_heard(wake);
  known_map_->on_question(wake);
  membership::Follower::Process process{
      {{id_, &counters, folder}}, &*known_map_, [this](NodeId node) -> node::Duty& { return duty(node); }};
  process.spares = spares;
  process.take_configuration = [this](protocol::Revision least,
                                      const std::stop_token&) -> const protocol::Settings& {
    known_map_->publish(log_.growth.edition(saved_ = least.version));
    return log_.growth.settings(least.version);
  };
  if (id_.kind() == NodeKind::kUpper) process.turns = &*turns_;
  follower_.emplace(*settings_, stores_, std::move(process));
  look();
}

void MapClient::happen(Happening& /*happening*/) {
  has_wish_ = false;
  on_wish_();
}

}  // namespace ranpool::rig::sim
