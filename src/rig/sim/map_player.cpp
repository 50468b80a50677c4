#include "rig/sim/map_player.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"

namespace ranpool::rig::sim {
namespace {

using membership::PoolMap;
using membership::State;
using Change = Event::Change;

constexpr std::uint64_t kMapSeed = 0x6D6170;
constexpr Nanos kWhileDraining = millis(1);

}  // namespace

MapPlayer::MapPlayer(const Scenario& scenario, Hosts hosts)
    : scenario_(scenario),
      hosts_(std::move(hosts)),
      log_(scenario),
      store_(log_.entries, hosts_.now),
      random_(mix(scenario.seed, kMapSeed)) {
  for (const Event& event : scenario.events) {
    if (event.action == Event::Action::kPool && event.change == Change::kSpare)
      out_.insert(event.nodes.begin(), event.nodes.end());
  }
  for (const NodeId node : log_.growth.new_nodes()) out_.insert(node);
  log_.spares.assign(out_.begin(), out_.end());
  log_.turns.push_back(
      {kLongAgo, membership::TurnBook::of_a_trial(scenario.settings.sites).json(scenario.settings)});
}

MapClient& MapPlayer::add_client(NodeId id, Lane& lane) {
  return clients_.try_emplace(id, scenario_, id, log_, lane, [this, id] { look(id); }).first->second;
}

void MapPlayer::start() {
  hosts_.at(hosts_.now() + kPeriod, [this] { look_around(); });
}

void MapPlayer::change(PoolMap& pool_map, const Event& event) const {
  if (event.is_an_apply()) return pool_map.name_configuration();
  // As the command does, it refuses a node that has not been applied yet.
  for (const NodeId node : event.named_nodes()) pool_map.node_named(node.name());
  pool_map.leave_out(log_.growth.known_in(applied_, log_.spares));
  for (const NodeId node : event.nodes) {
    const auto spare = std::ranges::find(log_.spares, node);
    if (event.change != Change::kAdd || spare == log_.spares.end()) continue;
    // Nothing is sent there, but having an address is what makes it a spare no more.
    pool_map.join(node, *live::Address::parse(fmt::format("127.0.0.1:{}", 1 + (spare - log_.spares.begin()))),
                  {});
  }
  if (event.change == Change::kMove) {
    for (const NodeId site : event.nodes) pool_map.move(site, event.node);
    return;
  }
  using enum membership::Change;
  apply(pool_map,
        event.change == Change::kAdd     ? kAdd
        : event.change == Change::kDrain ? kDrain
        : event.force                    ? kRemoveUndrained
                                         : kRemove,
        event.nodes);
}

void MapPlayer::play(const Event& event) {
  if (event.change == Change::kSpare) return;
  if (event.is_an_apply()) ++applied_;
  const PoolMap before = pool_map_of(store_, store_.read({}), settings());
  const auto is_draining = [&](NodeId node) { return before.state(node) == State::kDraining; };
  // As after `drain --wait`.
  if (event.change == Change::kRemove && !event.force && std::ranges::any_of(event.nodes, is_draining))
    return hosts_.at(hosts_.now() + kWhileDraining, [this, &event] { play(event); });
  try {
    update(store_, settings(), [&](PoolMap& pool_map) { change(pool_map, event); });
  } catch (const InputError&) {
    ++refused_;
    return;
  }
  for (const NodeId node : event.nodes) {
    if (event.change == Change::kAdd) out_.erase(node);
    if (event.change == Change::kRemove) out_.insert(node);
    hosts_.on_change(node, event.change, event.force && before.state(node) < State::kDrained);
  }
  spread_news();
}

void MapPlayer::edit(const std::function<void(PoolMap&)>& change) {
  update(store_, settings(), change);
  for (const auto& [id, client] : clients_) look(id);
}

void MapPlayer::edit_turns(const std::function<void(membership::TurnBook&)>& change) {
  ModelledStore store(log_.turns, hosts_.now);
  update_turns(store, settings(), change);
}

MapHistory MapPlayer::history() const {
  MapHistory history = {{kLongAgo, PoolMap(scenario_.settings)}};
  for (const auto& [written, text] : log_.entries)
    history.emplace_back(written, PoolMap(scenario_.settings, text));
  for (auto& [written, pool_map] : history) pool_map.leave_out(log_.spares);
  return history;
}

void MapPlayer::look(NodeId id) {
  if (!hosts_.is_running(id) || !client(id).has_started()) return;
  client(id).look();
  spread_news();
  if (!client(id).is_to_look_soon() || !due_to_report_.insert(id).second) return;
  hosts_.at(hosts_.now() + kWhileDraining, [this, id] {
    due_to_report_.erase(id);
    look(id);
  });
}

void MapPlayer::look_around() {
  for (const auto& [id, client] : clients_) look(id);
  hosts_.at(hosts_.now() + kPeriod, [this] { look_around(); });
}

void MapPlayer::spread_news() {
  if (std::exchange(spread_, changes()) == changes()) return;
  for (const auto& entry : clients_)
    hosts_.at(hosts_.now() + static_cast<Nanos>(random_() % (kPeriod / 2)),
              [this, id = entry.first] { look(id); });
}

}  // namespace ranpool::rig::sim
