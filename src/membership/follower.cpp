#include "membership/follower.h"

#include <fmt/core.h>

namespace ranpool::membership {
namespace {

std::vector<NodeId> followed_by(const protocol::Settings& settings,
                                const std::vector<Follower::Hosted>& nodes) {
  std::set<NodeId> followed;
  for (const auto& [id, counters, folder] : nodes) {
    if (id.kind() == NodeKind::kServer || id.kind() == NodeKind::kSite) followed.insert(id);
    if (id.kind() != NodeKind::kUpper) continue;
    if (settings.dus) {
      followed.insert(id);
      if (id.index() < settings.sites) followed.insert(NodeId::site(id.index()));
      continue;
    }
    for (int site = 0; site < settings.sites; ++site) followed.insert(NodeId::site(site));
    for (int upper = 0; upper < settings.uppers; ++upper) followed.insert(NodeId::upper(upper));
  }
  return {followed.begin(), followed.end()};
}

}  // namespace

bool Follower::Trouble::is_news(std::string cause) {
  constexpr std::size_t kMostCauses = 32;
  // Such as how long a request took.
  std::erase_if(cause, [](unsigned char c) { return std::isxdigit(c) != 0; });
  return causes_.size() < kMostCauses && causes_.insert(std::move(cause)).second;
}

Follower::Follower(const protocol::Settings& settings, Stores stores, Process process)
    : settings_(&settings),
      store_(stores.map),
      turn_store_(stores.turns),
      keeper_(settings, std::move(stores)),
      process_(std::move(process)),
      followed_(followed_by(settings, process_.nodes)) {
  set_gauge(node::Counter::map_unreachable, 1);
  if (has_server()) {
    process_.known_map->learn_warrants(std::nullopt);
    process_.known_map->date_warrants(kLongAgo);
    const Hosted& server = process_.nodes.front();
    process_.known_map->set_folder_entered(keeper_.has_entered(server.id, server.folder));
  }
  if (!process_.nodes.empty()) heard_ = process_.nodes.front().counters->get(node::Counter::fresh_datagrams);
}

std::optional<MapStore::Stored> Follower::look(const std::stop_token& stop) {
  // A peer may have told it, before a read that hangs or during one.
  stop_retired();
  take_petitions();
  std::optional<MapStore::Stored> stored = follow_map(stop);
  stop_retired();
  keep_turns(stored.has_value(), stop);
  if (!stop.stop_requested())
    set_gauge(node::Counter::map_unreachable, stored && !turn_trouble_.lasts() ? 0 : 1);
  return stored;
}

void Follower::log_trouble(const std::string& text) const {
  const bool is_new = !process_.known_map->is_folder_entered();
  process_.log(true, is_new
                         ? text + ". This folder is new, so it serves no site until the store has entered it"
                         : text);
}

void Follower::keep_turns(bool has_map, const std::stop_token& stop) {
  try {
    if (is_in_du()) {
      if (process_.before_turns) process_.before_turns(stop);
      const Petition of_turns = keeper_.petition_for(*process_.turns, has_map ? obeyed_ : std::nullopt, stop);
      petition_.from = of_turns.from;
      petition_.to = of_turns.to;
      process_.known_map->petitions().make(petition_.text(*settings_));
    } else if (process_.turns != nullptr) {
      keeper_.serve(*process_.turns, has_map ? obeyed_ : std::nullopt, stop);
    } else if (has_map) {
      read_warrants(stop);
      enter_server(stop);
    }
    grant_petitions(has_map, stop);
    if (turn_trouble_.end()) process_.log(false, "the store of turns is back");
  } catch (const std::exception& error) {
    if (stop.stop_requested() || !turn_trouble_.is_news(error.what())) return;
    log_trouble(fmt::format("{}: {}",
                            process_.turns != nullptr
                                ? "cannot take a turn, which an upper node needs to start"
                                : "cannot enter its folder's id or its start, so it "
                                  "retires no earlier one yet, and cannot serve by the store",
                            error.what()));
  }
}

// One that this look fails to grant is dropped, since its sender repeats it.
void Follower::take_petitions() {
  petitions_.clear();
  for (const auto& [upper, heard] : process_.known_map->petitions().take()) {
    petitioned_ = std::max(petitioned_, heard.steady);
    if (std::optional<Petition> petition = Petition::read(*settings_, upper, heard)) {
      petitions_[upper] = std::move(*petition);
    } else if (has_server()) {
      process_.nodes.front().counters->add_shared(node::Counter::bad_messages, 1);
    }
  }
}

void Follower::grant_petitions(bool has_map, const std::stop_token& stop) {
  if (petitions_.empty()) return;
  keeper_.grant(
      petitions_, [this](int site) { return rations_[site].take(*settings_, petitioned_); },
      has_map ? obeyed_ : std::nullopt, stop);
}

bool Follower::has_server() const {
  return !process_.nodes.empty() && process_.nodes.front().id.kind() == NodeKind::kServer;
}

// The upper nodes tell it of each change. This is for what it missed while it was down, out of service or cut
// off from them.
void Follower::read_warrants(const std::stop_token& stop) {
  if (!has_server()) return;
  node::KnownMap& known = *process_.known_map;
  const Nanos asked = known.warrants_asked();
  const std::set<int> expected = known.take_expected_turns();
  if (has_read_warrants_ && asked == known.warrants_date() && expected.empty() && known.is_folder_entered())
    return;
  const TurnBook book = turn_book_of(*turn_store_, turn_store_->read(stop), *settings_);
  node::KnownMap::Warrants warrants{{}, book.starts()};
  for (const auto& [site, turn] : book.turns) {
    if (turn.number != 0) warrants.by_site[site] = turn.warrant;
  }
  has_any_turn_ = !warrants.by_site.empty();
  const auto own = book.servers.find(process_.nodes.front().id.index());
  entered_ = own == book.servers.end() ? node::Start{} : own->second.start;
  known.learn_warrants(std::move(warrants));
  known.date_warrants(asked);
  has_read_warrants_ = true;
  check_turns(expected, book);
}

// An upper node takes its turn before it serves, and this read began after that.
void Follower::check_turns(const std::set<int>& sites, const TurnBook& book) {
  const auto lacking = std::ranges::find_if(sites, [&](int site) { return book.turn_of(site).number == 0; });
  if (lacking == sites.end() || std::exchange(has_warned_of_stores_, true)) return;
  process_.log(true,
               fmt::format("the upper node of site-{} uses another store: its turn is not in {}. Unless "
                           "that has just been emptied, {}. Let all hosts share one folder, or give "
                           "each the same etcd.yaml",
                           *lacking, turn_store_->name(),
                           process_.known_map->is_folder_entered()
                               ? "this server refuses the site whenever that node is away"
                               : "this server refuses to serve"));
}

// Only while it hears its peers: a start that does not have the address replaces nothing.
void Follower::enter_server(const std::stop_token& stop) {
  if (!has_server()) return;
  node::KnownMap& known = *process_.known_map;
  // A store with no turn may be this host's alone, and then no upper node would learn what it has entered.
  if (!known.is_folder_entered() && !has_any_turn_) return;
  const auto& [id, counters, folder] = process_.nodes.front();
  const std::int64_t heard = counters->get(node::Counter::fresh_datagrams);
  if (std::exchange(heard_, heard) == heard) return;
  if (folder != 0 && (!has_entered_folder_ || keeper_.has_forgotten(*obeyed_))) {
    has_entered_folder_ = keeper_.enter({{id, folder}}, *obeyed_, stop);
    if (has_entered_folder_) known.set_folder_entered(true);
  }
  const node::OwnStart own = known.own_start();
  const bool is_awaited = own.is_awaited || !known.is_folder_entered();
  if (own.start == offered_ && (own.start == entered_ || !is_awaited)) return;
  keeper_.enter_start(id, {own.start, is_awaited}, stop);
  offered_ = own.start;
  has_read_warrants_ = false;
  read_warrants(stop);
  // A folder that has no id is new at each start.
  if (folder == 0 && entered_ == own.start) known.set_folder_entered(true);
}

std::optional<MapStore::Stored> Follower::follow_map(const std::stop_token& stop) {
  const auto give_up = [this](const std::string& why) {
    if (map_trouble_.is_news(why)) log_trouble("carrying on with the last pool map: " + why);
    return std::nullopt;
  };
  try {
    MapStore::Stored stored = store_->read(stop);
    follow_configuration(stored, stop);
    PoolMap pool_map = pool_map_of(*store_, stored, *settings_);
    if (process_.keep_configuration)
      process_.keep_configuration(configuration_named(stored, settings_->epoch), stop);
    pool_map.leave_out(process_.spares);
    if (obeyed_ && pool_map.version() <= obeyed_->version() && pool_map.members() != obeyed_->members()) {
      return give_up(
          fmt::format("{0} has gone back from version {1} to {2}. Put the newer map back, or repeat "
                      "the commands that this one lacks and run `ranpool pool advance DIR {1}`",
                      store_->name(), obeyed_->version(), pool_map.version()));
    }
    const bool may_write = has_server() || (process_.turns != nullptr && !is_in_du());
    if (may_write && obeyed_ && pool_map.restore_drained(obeyed_->members())) {
      pool_map.next_version();
      store_->replace(stored, pool_map.json(), stop);
      return follow_map(stop);
    }
    // First, so that a node that is called back into service knows since when.
    process_.known_map->learn(pool_map.members());
    obey(pool_map);
    report_drained(stored, pool_map, stop);
    if (map_trouble_.end()) process_.log(false, "the pool map is back: " + store_->name());
    return stored;
  } catch (const std::exception& error) {
    return stop.stop_requested() ? std::nullopt : give_up(error.what());
  }
}

void Follower::follow_configuration(const MapStore::Stored& map, const std::stop_token& stop) {
  const protocol::Revision named = configuration_named(map, settings_->epoch);
  if (named <= settings_->revision() || !process_.take_configuration) return;
  const PoolMap before(*settings_);
  settings_ = &process_.take_configuration(named, stop);
  keeper_.set_settings(*settings_);
  followed_ = followed_by(*settings_, process_.nodes);
  for (const NodeKind kind : {NodeKind::kServer, NodeKind::kSite, NodeKind::kUpper}) {
    for (int index = before.count(kind); index < PoolMap(*settings_).count(kind); ++index)
      process_.spares.emplace_back(kind, index);
  }
  // The map's version need not have moved, and must not seem to have gone back.
  if (obeyed_) obeyed_->leave_out(process_.spares);
}

void Follower::stop_retired() {
  for (const auto& [id, counters, folder] : process_.nodes) {
    if (std::ranges::count(process_.known_map->retired_of(id), folder) == 0 || !retired_.insert(id).second)
      continue;
    process_.duty(id).set_leaving(true);
    counters->add_shared(node::Counter::replaced, 1);
    process_.log(true, id.name() + " has since run from another folder, so this one hands over and stops");
  }
}

void Follower::obey(const PoolMap& pool_map) {
  if (obeyed_ == pool_map) return;
  for (const auto& [node, folders] : pool_map.retired()) {
    for (const node::FolderId folder : folders) process_.known_map->retire(node, folder);
  }
  stop_retired();
  std::string news;
  int changes = 0;
  for (const NodeId node : followed_) {
    if (is_retired(node)) continue;
    const State state = pool_map.state(node);
    const bool changed = state != (obeyed_ ? obeyed_->state(node) : State::kIn);
    // A site's word to its upper node is for one version: one that was missed here may have called it back.
    if (state == State::kDraining && std::ranges::count(process_.nodes, node, &Hosted::id) == 0)
      process_.duty(node).renew();
    // Other nodes are left alone, since a scenario's event may have ordered them out.
    if (changed || !obeyed_ || node.index() >= obeyed_->count(node.kind()))
      process_.duty(node).set_leaving(state != State::kIn);
    if (changed && changes++ == 0) news = fmt::format("{} is {}", node.name(), name_of(state));
  }
  // No DU can write back what a restored store lacks, so each server learns of every replacement.
  if (settings_->dus && obeyed_ && obeyed_->retired() != pool_map.retired()) has_entered_folder_ = false;
  obeyed_ = pool_map;
  has_read_warrants_ = false;
  if (process_.on_pool_map) process_.on_pool_map(pool_map);
  set_gauge(node::Counter::map_version, pool_map.version());
  if (changes == 0) return;
  process_.log(false, fmt::format("pool map version {}: {}{}", pool_map.version(), news,
                                  changes > 1 ? fmt::format(", and {} more changed", changes - 1) : ""));
}

// Against the very version whose orders were obeyed, so that a drain that was called off is not reported.
void Follower::report_drained(const MapStore::Stored& stored, PoolMap pool_map, const std::stop_token& stop) {
  draining_ = false;
  petition_.drained.clear();
  petition_.drained_in = static_cast<node::MapVersion>(pool_map.version());
  for (const NodeId id : followed_) {
    if (pool_map.state(id) != State::kDraining || is_retired(id)) continue;
    draining_ = true;
    node::Duty& duty = process_.duty(id);
    // The end of a scenario's event may have called it off.
    duty.set_leaving(true);
    if (!duty.has_left()) continue;
    if (is_in_du()) {
      petition_.drained.insert(id);
      continue;
    }
    pool_map.set(id, State::kDrained);
    if (id.kind() == NodeKind::kServer) pool_map.note_drained(id, process_.known_map->drained());
  }
  for (const auto& [site, petition] : petitions_) {
    for (const NodeId id : petition.drained) {
      if (petition.drained_in == pool_map.version() && pool_map.state(id) == State::kDraining)
        pool_map.set(id, State::kDrained);
    }
  }
  if (obeyed_ == pool_map) return;
  pool_map.next_version();
  try {
    store_->replace(stored, pool_map.json(), stop);
  } catch (const std::runtime_error&) {
    // A site needs no right to write, since its upper node reports it too.
    if (process_.nodes.front().id.kind() != NodeKind::kSite) throw;
  }
}

void Follower::set_gauge(node::Counter gauge, std::int64_t value) const {
  for (const auto& [id, counters, folder] : process_.nodes) counters->set(gauge, value);
}

}  // namespace ranpool::membership
