#include "daemon/attendant.h"

#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "base/error.h"
#include "daemon/folder.h"
#include "daemon/joined.h"
#include "daemon/lingering.h"
#include "daemon/preflight.h"
#include "daemon/spool_folder.h"
#include "protocol/fingerprint.h"

namespace ranpool::daemon {

namespace {

// For the log, the pool map and the facts, and for what all of a host's nodes write between two looks.
constexpr std::uint64_t kDiskMargin = std::uint64_t{16} << 20;
// By default, so that the disk of a quiet node stops filling as soon as a busy one's.
constexpr std::chrono::minutes kHistoryInService(5);

std::vector<ops::WatchedCarrier> carriers_of(const config::Deployment& deployment, const NodeMemory& memory,
                                             NodeId node) {
  const protocol::Settings& settings = deployment.settings;
  const double ticks_a_second = static_cast<double>(slot_at(millis(1000))) / settings.time_scale;
  std::vector<ops::WatchedCarrier> carriers;
  const bool is_site = node.kind() == NodeKind::kSite;
  if (!is_site && node.kind() != NodeKind::kUpper) return carriers;
  const auto counters = memory.carrier_counters(node);
  const CarrierId end = (is_site ? node.index() + 1 : settings.sites) * settings.carriers_per_site;
  for (CarrierId id = is_site ? end - settings.carriers_per_site : 0; id < end; ++id) {
    const protocol::Carrier its = settings.carrier(id);
    if (its.prbs == 0) continue;
    const auto prbs = [&](Direction way) {
      return ticks_a_second * its.prbs_per_tick() * settings.slot_share(its, way);
    };
    carriers.push_back({&counters(id),
                        deployment.site_name(settings.site_of_carrier(id)),
                        deployment.cell_name(id),
                        {prbs(Direction::kUplink), prbs(Direction::kDownlink)}});
  }
  return carriers;
}

}  // namespace

std::vector<ops::Watched> watch(const config::Deployment& deployment, const NodeMemory& memory,
                                const std::vector<NodeId>& nodes) {
  std::vector<ops::Watched> watched;
  watched.reserve(nodes.size());
  for (const NodeId node : nodes) {
    const bool named = node.kind() == NodeKind::kSite && !deployment.inventory.sites.empty();
    watched.push_back({node, &memory.counters(node), named ? deployment.site_name(node.index()) : ""});
    watched.back().carriers = carriers_of(deployment, memory, node);
  }
  return watched;
}

Life next_life_by_hand(const NodeMemory& memory, const std::filesystem::path& folder,
                       const live::AddressBook& book, NodeId node) {
  const history::Archive archive(folder, node, {});
  const Life recorded =
      std::max(memory.ring(node).life(), archive.found() ? archive.found()->header().life : 0);
  // The records may be gone, or old. Few nodes restart more than once a second.
  const auto seconds = std::max<live::WallNanos>(live::wall_now() - book.epoch, 0) / live::kWallSecond;
  return std::max(recorded, static_cast<Life>(seconds)) + 1;
}

Attendant::Attendant(const Process& process)
    : process_(process),
      timebase_(process.book.epoch, process.book.time_scale),
      started_(timebase_.now()),
      counters_at_start_(counters()),
      health_(watch(process.deployment, process.memory, process.nodes), process.book.time_scale),
      monitor_(
          process.deployment.settings, watch(process.deployment, process.memory, process.nodes),
          {{},
           process.options.metrics ? std::optional(process.sockets.front().address().port) : std::nullopt,
           process.sockets.front().address().host,
           true,
           &process.news,
           &health_}),
      archivist_(process.memory, process.nodes, process.options.folder, history_limits()) {
  tell_of_start();
  remember(process.deployment.settings.server_hosts);
  forget_old_facts(process.options.folder, process.nodes.front());
  process_.network.counters = &process.memory.counters(process.nodes.front());
  for (const NodeId node : process.nodes)
    process_.network.all_counters.push_back(&process.memory.counters(node));
  process_.network.senders = &process.senders;
  network_.emplace(process_.network);
  watching_.emplace([this](bool /*last*/) { keep_watch(); });
  saving_.emplace([this](bool last) { look_after(last); });
  publish_keys();
  if (process.nodes.front().kind() != NodeKind::kSwitch)
    withdrawals_.emplace(process.options.folder, process.keys, process.news,
                         [this] { key_log_.note(process_.keys.reports(), timebase_.now()); });
  reading_keys_.emplace([this](bool last) {
    if (last) return;
    for (const NodeId node : process_.nodes)
      process_.keys.note_heard(node, process_.memory.counters(node).get(node::Counter::fresh_datagrams));
    history::Syncer syncer(patience_);
    const history::Syncer::Use use(syncer);
    process_.keys.look(process_.news);
    publish_keys();
  });
}

void Attendant::publish_keys() {
  key_log_.note(process_.keys.reports(), timebase_.now());
  if (monitor_.metrics() != nullptr) monitor_.metrics()->set_keys(process_.keys.reports());
}

Archivist::Limits Attendant::history_limits() const {
  const config::Deployment& deployment = process_.deployment;
  const bool in_service = deployment.history_bytes < 0 && deployment.duration == kNever;
  return {deployment.history_limit(), in_service ? kHistoryInService : std::chrono::seconds(0),
          [spools = SpoolRoom(process_.options, process_.deployment, process_.book)]() mutable {
            return kDiskMargin + spools.unused();
          },
          [this](const std::string& trouble) { monitor_.log(spdlog::level::err, trouble); }};
}

void Attendant::publish_configuration() const {
  if (monitor_.metrics() == nullptr) return;
  const config::Deployment& newest = process_.editions.newest();
  monitor_.metrics()->set_configuration(newest.settings.version,
                                        watch(newest, process_.memory, process_.nodes));
}

membership::FollowerThread Attendant::follow_map() {
  publish_configuration();
  membership::Follower::Process process =
      following(process_.memory, process_.nodes, process_.known_map, monitor_);
  process.on_pool_map = [this](const membership::PoolMap& pool_map) {
    welcome(pool_map);
    publish_spares(pool_map);
  };
  process.take_configuration = std::bind_front(&Attendant::take_configuration, this);
  process.keep_configuration = [this](protocol::Revision named, const std::stop_token& stop) {
    const bool has_turn =
        process_.memory.counters(process_.nodes.front()).get(node::Counter::sites_held) > 0 ||
        process_.known_map.petitions().has_heard_any();
    keeper_.look(process_.editions.newest(), named, has_turn, stop);
  };
  process.before_turns = process_.options.before_turns;
  process.spares = never_joined(process_.book);
  if (process_.nodes.front().kind() == NodeKind::kUpper) process.turns = &process_.turns;
  for (auto& [id, counters, folder] : process.nodes) folder = process_.folder_ids.at(id);
  const protocol::Settings& settings = process_.deployment.settings;
  return {settings, membership::open_stores(process_.options.folder, settings, process_.nodes.front()),
          std::move(process)};
}

const protocol::Settings& Attendant::take_configuration(protocol::Revision least,
                                                        const std::stop_token& stop) {
  const protocol::Settings& settings = process_.editions.take(least, stop);
  publish_configuration();
  try {
    int shard = 0;
    for (live::Socket& socket : process_.network.group_sockets)
      socket.add_groups(process_.routes.groups_with(process_.nodes.front(), shard++, settings.servers));
  } catch (const std::system_error& error) {
    monitor_.log(spdlog::level::err, fmt::format("{}. Mend that, and restart it", error.what()));
  }
  return settings;
}

void Attendant::welcome(const membership::PoolMap& pool_map) {
  if (pool_map.addresses().size() < joined_.size() || pool_map.addresses() == joined_) return;
  joined_ = pool_map.addresses();
  for (const auto& [spare, address] : pool_map.addresses()) process_.routes.join(spare, address);
  try {
    save_joined(process_.options.folder, process_.nodes.front(), pool_map);
    for (const NodeId node : process_.nodes) {
      if (joined_.contains(node) && joined_.at(node) != process_.book.nodes.at(node)) has_moved_ = true;
    }
  } catch (const std::system_error& error) {
    monitor_.log(spdlog::level::err, error.what());
  }
}

void Attendant::publish_spares(const membership::PoolMap& pool_map) const {
  if (monitor_.metrics() == nullptr) return;
  // By address: the process's first node, or nobody once one of its nodes is expected to run.
  std::map<std::string, NodeId> processes;
  std::map<NodeId, live::Address> nodes = process_.book.nodes;
  nodes.insert(pool_map.addresses().begin(), pool_map.addresses().end());
  for (const auto& [node, address] : nodes) {
    NodeId& first = processes.try_emplace(address.text(), node).first->second;
    if (pool_map.state(node) < membership::State::kDrained) first = {};
  }
  std::erase_if(processes, [](const auto& entry) { return !entry.second; });
  monitor_.metrics()->set_spares(std::move(processes));
}

void Attendant::tell_of_start() {
  const Process& process = process_;
  const std::size_t others = process.nodes.size() - 1;
  monitor_.log(
      spdlog::level::info,
      fmt::format("{}{} is up in life {} on {}, at air time {:.3f} s, with version {} and fingerprint {:08x}",
                  process.nodes.front().name(), others == 0 ? "" : fmt::format(" with {} more", others),
                  process.memory.ring(process.nodes.front()).life(), process.sockets.front().address().text(),
                  static_cast<double>(process.memory.air_time(process.nodes.front(), timebase_)) / 1e9,
                  ops::version(), protocol::fingerprint_of(process.deployment.settings)));
  if (!process.state.note.empty())
    monitor_.log(process.state.saved ? spdlog::level::warn : spdlog::level::err, process.state.note);
  for (const auto& [node, name] : process.book.unresolved) {
    monitor_.log(spdlog::level::err,
                 fmt::format("cannot resolve '{}', and sends {} nothing until it can", name, node.name()));
  }
  // A crash can come between a loss and its line.
  const node::Counters& earlier = process.memory.counters(process.nodes.front());
  if (const std::int64_t blocks = earlier.get(node::Counter::lost_blocks); blocks > 0) {
    monitor_.log(
        spdlog::level::critical,
        fmt::format("its earlier lives on this node-state named {} acknowledged blocks as LOST", blocks));
  }
  if (!process.spool_note.empty()) monitor_.log(spdlog::level::err, process.spool_note);
  for (const NodeId node : process.nodes)
    process.memory.counters(node).set(node::Counter::state_unsaved, process.state.saved ? 0 : 1);
}

void Attendant::look_for_names() {
  if (!names_.has_names()) return;
  const std::size_t unresolved = resolved_.unresolved.size();
  for (const auto& [node, address] : names_.look(process_.senders.heard())) {
    process_.routes.join(node, address);
    resolved_.unresolved.erase(node);
    resolved_.nodes[node] = address;
    monitor_.log(spdlog::level::info, fmt::format("has found {} at {}", node.name(), address.text()));
  }
  // A move stops nobody else. A server that has moved to another's host has another fingerprint, and is
  // ignored.
  if (resolved_.unresolved.size() == unresolved) return;
  protocol::Settings placed = process_.deployment.settings;
  try {
    place_on_hosts(placed, resolved_, process_.deployment.settings.server_hosts);
    if (placed.server_hosts != process_.deployment.settings.server_hosts) has_misplaced_servers_ = true;
  } catch (const InputError&) {
    // The next start says what is wrong.
    has_misplaced_servers_ = true;
  }
}

bool Attendant::remember(const Dealing& dealing) {
  try {
    save_dealing(process_.options.folder, process_.book.epoch, process_.nodes.front(), dealing);
    return true;
  } catch (const std::system_error& error) {
    monitor_.log(spdlog::level::err, error.what());
    return false;
  }
}

void Attendant::learn_dealing() {
  if (resolved_.unresolved.empty()) return;
  // No site's key may stop another node. It can speak to its own site in a server's name, so a process of
  // several sites needs the word of two.
  std::map<std::uint32_t, std::size_t> hearers;
  for (const NodeId node : process_.nodes) {
    const node::Counters& counters = process_.memory.counters(node);
    const node::Mismatch last = counters.last_mismatch();
    if (counters.get(node::Counter::mismatched_datagrams) != 0 && last.sender.kind() != NodeKind::kSite)
      ++hearers[last.fingerprint];
  }
  const auto most = std::ranges::max_element(hearers, {}, [](const auto& entry) { return entry.second; });
  if (most == hearers.end() || most->second < std::min<std::size_t>(process_.nodes.size(), 2) ||
      std::exchange(fingerprint_tried_, most->first) == most->first)
    return;
  const auto dealing = dealing_behind(most->first, process_.deployment.settings, resolved_);
  if (dealing && remember(*dealing)) has_misplaced_servers_ = true;
}

void Attendant::keep_watch() {
  const Nanos now = process_.memory.air_time(process_.nodes.front(), timebase_);
  // The peers of a node that is stopping may have stopped first.
  for (const ops::Notice& notice : network_->look(now >= 0 && stop_asked_ == kNever))
    monitor_.log(notice.level, notice.text);
  if (process_.network.card != nullptr && process_.network.card->is_lost()) has_lost_card_ = true;
  Nanos last_act = kNever;
  for (const NodeId node : process_.nodes)
    last_act = std::min(last_act, process_.memory.ring(node).last_act());
  health_.look(last_act);
  health_.listen(process_.senders.heard());
  follower_.watch();
  if (process_.memory.counters(process_.nodes.front()).get(node::Counter::spool_unread) != 0 &&
      !std::exchange(told_of_spool_, true)) {
    monitor_.log(
        spdlog::level::err,
        fmt::format("could not read all of the spool, so no block is called lost on this server's word. Mend "
                    "the disk or the settings, or delete what is lost for good from {}, and restart it",
                    spool_folder(process_.options).string()));
  }
  if (now >= process_.deployment.duration && !std::exchange(told_of_end_, true)) {
    monitor_.log(spdlog::level::warn,
                 "new traffic has ended: it was to last " + describe_duration(process_.deployment));
  }
}

void Attendant::look_for_later_start() {
  const NodeId first = process_.nodes.front();
  if (process_.folder_ids.at(first) == 0 || process_.book.has_lost_name ||
      !later_start_.look(process_.memory.counters(first).get(node::Counter::fresh_datagrams) >
                         heard_at_start_))
    return;
  for (const auto& [node, id] : process_.folder_ids) process_.known_map.retire(node, id);
}

// The spool is written only while the application is away, which is too late to learn of a bad disk.
void Attendant::try_spool() {
  if (!has_spool(process_.options, process_.deployment)) return;
  try {
    const std::filesystem::path folder = require_writable_spool(process_.options);
    if (space(folder).available == 0) throw InputError("the spool has no room in " + folder.string());
    told_of_unwritable_spool_ = false;
  } catch (const std::runtime_error& error) {
    process_.memory.counters(process_.nodes.front()).add_shared(node::Counter::spool_errors, 1);
    if (!std::exchange(told_of_unwritable_spool_, true)) monitor_.log(spdlog::level::err, error.what());
  }
}

void Attendant::save_lead() {
  const NodeId first = process_.nodes.front();
  try {
    LeadKeeper(process_.options.folder, first, process_.book.epoch)
        .save(process_.memory.control(first).clock, timebase_);
    told_of_lead_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(told_of_lead_, true)) monitor_.log(spdlog::level::err, error.what());
  }
}

void Attendant::look_after(bool stopped) {
  const history::Syncer::Use use(syncer_);
  save_lead();
  if (!stopped) {
    look_for_later_start();
    try_spool();
  }
  look_for_names();
  learn_dealing();
  if (process_.deployment.history_limit() == 0) return;
  // The facts are for checking the run, and the node carries on without them.
  try {
    save_facts(stopped);
    told_of_disk_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(told_of_disk_, true)) monitor_.log(spdlog::level::err, error.what());
  }
}

void Attendant::finish() {
  patience_.note_stop();
  watching_.reset();
  saving_.reset();
  archivist_.finish();
  for (const NodeId node : process_.nodes) {
    const node::Counters& counters = process_.memory.counters(node);
    if (node.kind() == NodeKind::kUpper && leaves_blocks_unsynced(counters)) {
      monitor_.log(spdlog::level::err,
                   fmt::format("{} stops with acknowledged blocks that its application has not synced, or "
                               "cannot rule that out. Keep "
                               "the sites' hosts on, and the spools, until it has run again",
                               node.name()));
    }
    if (node.kind() != NodeKind::kSite || !has_unsynced_blocks(counters)) continue;
    monitor_.log(
        spdlog::level::warn,
        fmt::format("{} stops with blocks that the application may not have synced. They wait until it "
                    "runs again with its node-state, or is removed",
                    node.name()));
  }
  monitor_.log(
      spdlog::level::info,
      fmt::format("{} has stopped, at air time {:.3f} s", process_.nodes.front().name(),
                  static_cast<double>(process_.memory.air_time(process_.nodes.front(), timebase_)) / 1e9));
}

std::map<std::string, std::int64_t> Attendant::counters() const {
  std::map<std::string, std::int64_t> sums;
  for (std::size_t index = 0; index < node::kCounterInfo.size(); ++index) {
    const node::CounterInfo& info = node::kCounterInfo[index];
    if (info.is_gauge()) continue;
    for (const NodeId node : process_.nodes)
      sums[std::string(info.name)] += process_.memory.counters(node).get(static_cast<node::Counter>(index));
  }
  for (const live::Socket& socket : process_.sockets)
    sums["socket_overflows"] += static_cast<std::int64_t>(socket.overflows());
  return sums;
}

void Attendant::save_facts(bool stopped) {
  const NodeMemory& memory = process_.memory;
  ProcessFacts facts;
  facts.epoch = process_.book.epoch;
  facts.time_scale = process_.book.time_scale;
  facts.nodes = process_.nodes;
  facts.life = memory.ring(facts.nodes.front()).life();
  facts.without_state = process_.state.lost;
  facts.started = started_;
  facts.stop_asked = stop_asked_;
  facts.written = timebase_.now();
  facts.running = !stopped;
  for (const NodeId node : facts.nodes) facts.last_acts.push_back(memory.ring(node).last_act());
  facts.cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  facts.keys = key_log_.all();
  facts.heard = process_.senders.heard();
  facts.correction = process_.senders.correction();
  facts.counters = counters();
  for (auto& [name, count] : facts.counters) count -= counters_at_start_.at(name);
  process_.role.add_facts(memory, stopped, facts);
  write_process_facts(process_.options.folder, facts);
}

}  // namespace ranpool::daemon
