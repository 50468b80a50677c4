#include "membership/follower.h"

#include <fmt/core.h>

#include <set>

namespace ranpool::membership {
namespace {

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

Follower::Follower(const protocol::Settings& settings, MapStore& store, Process process)
    : settings_(&settings),
      store_(&store),
      process_(std::move(process)),
      followed_(followed_by(settings, process_.nodes)) {
  set_gauge(node::Counter::map_unreachable, 1);
}

std::optional<MapStore::Stored> Follower::look(const std::stop_token& stop) {
  const auto give_up = [this](Trouble trouble, const std::string& why) {
    set_gauge(node::Counter::map_unreachable, 1);
    if (std::exchange(trouble_, trouble) != trouble)
      process_.log(true, "carrying on with the last pool map: " + why);
    return std::nullopt;
  };
  try {
    const std::uint64_t read = process_.known_map->begin_read();
    MapStore::Stored stored = store_->read(stop);
    Roster roster = roster_of(*store_, stored, *settings_);
    roster.leave_out(process_.spares);
    const std::int64_t known =
        std::max<std::int64_t>(process_.known_map->required(), obeyed_ ? obeyed_->version() : 0);
    if (roster.version() < process_.known_map->required() ||
        (obeyed_ && roster.version() <= obeyed_->version() && roster.members() != obeyed_->members())) {
      return give_up(
          Trouble::kGoneBack,
          fmt::format("{0} has gone back from version {1} to {2}. Put the newer map back, or repeat "
                      "the commands that this one lacks and run `ranpool pool advance DIR {1}`",
                      store_->name(), known, roster.version()));
    }
    // First, so that a node that is called back into service knows since when.
    process_.known_map->finish_read(read, roster.members(), stored.is_copy);
    if (!std::exchange(reads_a_copy_, stored.is_copy) && stored.is_copy) {
      process_.log(true, store_->name() +
                             " is a copy, and may lag, so no server counts as dead on its word. If it is "
                             "the pool's only map, repeat your last `ranpool pool` command on it");
    }
    obey(roster);
    report_drained(stored, roster, stop);
    if (std::exchange(trouble_, Trouble::kNone) != Trouble::kNone)
      process_.log(false, "the pool map is back: " + store_->name());
    set_gauge(node::Counter::map_unreachable, 0);
    return stored;
  } catch (const std::exception& error) {
    return stop.stop_requested() ? std::nullopt : give_up(Trouble::kUnreadable, error.what());
  }
}

void Follower::obey(const Roster& roster) {
  if (obeyed_ == roster) return;
  std::string news;
  int changes = 0;
  for (const NodeId node : followed_) {
    const State state = roster.state(node);
    const bool changed = state != (obeyed_ ? obeyed_->state(node) : State::kIn);
    // A site's word to its upper node is for one version: one that was missed here may have called it back.
    if (state == State::kDraining && std::ranges::count(process_.nodes, node, &Hosted::id) == 0)
      process_.duty(node).renew();
    // Other nodes are left alone, since a scenario's event may have ordered them out.
    if (changed || !obeyed_) process_.duty(node).set_leaving(state != State::kIn);
    if (changed && changes++ == 0) news = fmt::format("{} is {}", node.name(), name_of(state));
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
  for (const NodeId id : followed_) {
    if (roster.state(id) != State::kDraining) continue;
    draining_ = true;
    node::Duty& duty = process_.duty(id);
    // The end of a scenario's event may have called it off.
    duty.set_leaving(true);
    if (duty.has_left()) roster.set(id, State::kDrained);
  }
  if (obeyed_ == roster) return;
  roster.next_version();
  try {
    store_->replace(stored, roster.json(), stop);
  } catch (const std::runtime_error&) {
    // A site needs no right to write, since its upper node reports it too.
    if (process_.nodes.front().id.kind() != NodeKind::kSite) throw;
  }
}

void Follower::set_gauge(node::Counter gauge, std::int64_t value) const {
  for (const auto& [id, counters] : process_.nodes) counters->set(gauge, value);
}

}  // namespace ranpool::membership
