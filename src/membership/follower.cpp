#include "membership/follower.h"

#include <fmt/core.h>

#include <set>

#include "live/system.h"

namespace ranpool::membership {
namespace {

constexpr int kNiceness = 10;
constexpr Millis kLeastGap{20};
constexpr Millis kWhileDraining{50};
// A login costs etcd tens of milliseconds, even one that it refuses.
constexpr Millis kFirstRetry{250};
constexpr Millis kLongestRetry{8000};
// Also how long an etcd member that has silently gone can hide a change.
constexpr Millis kLongestWatch{5000};

std::vector<NodeId> followed_by(const protocol::Settings& settings,
                                const std::vector<Follower::Hosted>& nodes) {
  std::set<NodeId> followed;
  for (const auto& [id, counters] : nodes) {
    if (id.kind() == NodeKind::kServer || id.kind() == NodeKind::kSite) followed.insert(id);
    if (id.kind() != NodeKind::kUpper) continue;
    for (int site = 0; site < settings.sites; ++site) {
      if (settings.upper_of_site(site) == id.index()) followed.insert(NodeId::site(site));
    }
  }
  return {followed.begin(), followed.end()};
}

}  // namespace

Follower::Follower(const protocol::Settings& settings, std::unique_ptr<MapStore> store, Process process)
    : settings_(&settings),
      store_(std::move(store)),
      process_(std::move(process)),
      followed_(followed_by(settings, process_.nodes)) {
  set_gauge(node::Counter::map_unreachable, 1);
  std::promise<void> looked;
  const std::future<void> first = looked.get_future();
  thread_ = std::jthread(
      [this, looked = std::move(looked)](const std::stop_token& stop) mutable { follow(looked, stop); });
  first.wait_for(process_.first_wait);
}

void Follower::follow(std::promise<void>& looked, const std::stop_token& stop) {
  std::optional<MapStore::Stored> known = look(stop);
  looked.set_value();
  live::yield_to_others(kNiceness);
  for (Millis retry = kFirstRetry;; known = look(stop)) {
    pause_for(known ? kLeastGap : retry, stop);
    retry = known ? kFirstRetry : std::min(2 * retry, kLongestRetry);
    if (known) store_->wait(*known, draining_ ? kWhileDraining : kLongestWatch, stop);
    if (stop.stop_requested()) return;
  }
}

std::optional<MapStore::Stored> Follower::look(const std::stop_token& stop) {
  try {
    MapStore::Stored stored = store_->read(stop);
    Roster roster = roster_of(*store_, stored, *settings_);
    roster.leave_out(process_.spares);
    obey(roster);
    report_drained(stored, roster, stop);
    if (std::exchange(troubled_, false)) process_.log(false, "the pool map is back: " + store_->name());
    set_gauge(node::Counter::map_unreachable, 0);
    return stored;
  } catch (const std::exception& error) {
    if (stop.stop_requested()) return std::nullopt;
    set_gauge(node::Counter::map_unreachable, 1);
    if (!std::exchange(troubled_, true)) {
      process_.log(true, fmt::format("carrying on with the last pool map: {}", error.what()));
    }
    return std::nullopt;
  }
}

void Follower::obey(const Roster& roster) {
  if (obeyed_ == roster) return;
  std::string news;
  int changes = 0;
  for (const NodeId node : followed_) {
    const State state = roster.state(node);
    const bool changed = state != (obeyed_ ? obeyed_->state(node) : State::kIn);
    // Other nodes are left alone, since a scenario's event may have ordered them out.
    if (changed || !obeyed_) process_.duty(node).set_leaving(state != State::kIn);
    process_.duty(node).set_removed(state == State::kOut);
    if (changed && changes++ == 0) news = fmt::format("{} is {}", node.name(), name_of(state));
  }
  // An upper node must know which servers it need not hear from.
  for (int index = 0; index < settings_->servers; ++index) {
    const NodeId server = NodeId::server(index);
    process_.duty(server).set_removed(roster.state(server) == State::kOut);
  }
  obeyed_ = roster;
  if (process_.on_roster) process_.on_roster(roster);
  set_gauge(node::Counter::map_version, roster.version());
  if (changes == 0) return;
  process_.log(false, fmt::format("pool map version {}: {}{}", roster.version(), news,
                                  changes > 1 ? fmt::format(", and {} more changed", changes - 1) : ""));
}

// Against the very version whose orders were obeyed, so that a drain that was called off is not reported.
void Follower::report_drained(const MapStore::Stored& stored, Roster roster, const std::stop_token& stop) {
  draining_ = false;
  for (const auto& [id, counters] : process_.nodes) {
    if (roster.state(id) != State::kDraining) continue;
    draining_ = true;
    node::Duty& duty = process_.duty(id);
    // The end of a scenario's event may have called it off.
    duty.set_leaving(true);
    if (duty.has_left()) roster.set(id, State::kDrained);
  }
  if (obeyed_ == roster) return;
  roster.next_version();
  store_->replace(stored, roster.json(), stop);
}

void Follower::set_gauge(node::Counter gauge, std::int64_t value) const {
  for (const auto& [id, counters] : process_.nodes) counters->set(gauge, value);
}

}  // namespace ranpool::membership
