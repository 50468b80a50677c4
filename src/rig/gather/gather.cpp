#include "rig/gather/gather.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/error.h"
#include "daemon/applied.h"
#include "rig/gather/clock_offsets.h"
#include "rig/gather/history_pieces.h"
#include "rig/gather/revocations.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using OneLife = std::pair<NodeId, Life>;

// Twice the interval at which a server syncs its history.
constexpr double kMostUnsyncedWallTime = millis(40);

// Nodes that work together hear each other many times within this.
constexpr Nanos kSilence = millis(20);

constexpr double kStoppingWallTime = millis(1000);

// The newest copy for each life of each process, in the order of nodes and then lives.
std::vector<ProcessFacts> newest_facts(std::span<const fs::path> folders) {
  std::map<OneLife, ProcessFacts> newest;
  for (const fs::path& folder : folders) {
    if (!fs::is_directory(folder)) throw InputError(folder.string() + ": no such folder");
    for (const ProcessFacts& facts : read_process_facts(folder)) {
      if (!newest.empty() && newest.begin()->second.epoch != facts.epoch) {
        throw InputError(fmt::format("{}: {} ran with another epoch_ns than {}, so these are different runs",
                                     folder.string(), facts.nodes.front().name(),
                                     newest.begin()->first.first.name()));
      }
      ProcessFacts& kept = newest.try_emplace({facts.nodes.front(), facts.life}, facts).first->second;
      if (facts.written > kept.written) kept = facts;
    }
  }
  if (newest.empty()) throw InputError("no node that was started by hand has run in these folders");
  std::vector<ProcessFacts> all;
  all.reserve(newest.size());
  for (auto& entry : newest) all.push_back(std::move(entry.second));
  return all;
}

// The scenario's lines that all machines must share: each may have its own cores, memory and disk.
std::vector<std::string> shared_lines(Scenario scenario) {
  const Scenario defaults;
  scenario.settings.cores_per_server = defaults.settings.cores_per_server;
  scenario.settings.held_bytes = defaults.settings.held_bytes;
  scenario.settings.spool = defaults.settings.spool;
  scenario.history_bytes = defaults.history_bytes;
  scenario.disk = defaults.disk;
  scenario.traffic.trace = scenario.traffic.trace.filename();
  scenario.traffic.file = scenario.traffic.file.filename();
  std::vector<std::string> lines;
  std::istringstream yaml(to_yaml(scenario));
  for (std::string line; std::getline(yaml >> std::ws, line);) lines.push_back(line);
  lines.emplace_back();
  return lines;
}

Scenario common_scenario(std::span<const fs::path> folders) {
  Scenario first = read_scenario(folders.front());
  const std::vector<std::string> ours = shared_lines(first);
  for (const fs::path& folder : folders.subspan(1)) {
    if (!fs::exists(folder / "scenario.yaml")) continue;
    const std::vector<std::string> theirs = shared_lines(read_scenario(folder));
    if (const auto [our, their] = std::ranges::mismatch(ours, theirs); our != ours.end()) {
      throw InputError(fmt::format("{} has '{}' where {} has '{}', so their nodes were not one pool",
                                   folder.string(), *their, folders.front().string(), *our));
    }
  }
  return first;
}

RunFacts sum_up(const Scenario& scenario, std::span<const ProcessFacts> processes) {
  RunFacts run;
  run.live = true;
  run.time_scale = processes.front().time_scale;
  run.server_busy_s.resize(scenario.settings.servers);
  std::map<NodeId, const ProcessFacts*> last_lives;
  for (const ProcessFacts& process : processes) {
    const NodeId node = process.nodes.front();
    last_lives[node] = &process;
    (node.kind() == NodeKind::kServer ? run.pool_cpu_s : run.rig_cpu_s) += process.cpu_s;
    if (node.kind() == NodeKind::kSwitch) {
      run.fronthaul = process.fronthaul;
      continue;
    }
    for (const auto& [name, count] : process.counters) {
      run.counters[name] += count;
      if (name == "busy_ns" && node.kind() == NodeKind::kServer && node.index() < scenario.settings.servers) {
        run.server_busy_s[node.index()] += static_cast<double>(count) / 1e9;
      }
    }
  }
  std::array<std::uint64_t, 2> blocks{};
  for (const auto& [node, process] : last_lives) {
    blocks[0] += process->blocks_created;
    blocks[1] += process->blocks_acked;
  }
  run.drained = blocks[0] == blocks[1];
  return run;
}

class Gathering {
 public:
  Gathering(const Scenario& scenario, std::vector<ProcessFacts> processes)
      : duration_(scenario.duration),
        clocks_(processes, std::ranges::min(scenario.settings.site_fibre.empty()
                                                ? std::vector{scenario.settings.fibre_delay}
                                                : scenario.settings.site_fibre)),
        order_(scenario.settings),
        facts_(sum_up(scenario, processes)) {
    facts_.clocks = clocks_.all();
    for (const ProcessFacts& process : processes) {
      for (std::size_t index = 0; index < process.nodes.size(); ++index) {
        const NodeId node = process.nodes[index];
        started_[{node, process.life}] = process.started - offset_of(node, process.life);
        if (!process.running) with_final_facts_.insert({node, process.life});
        if (process.stop_asked != kNever && !process.running) {
          const Nanos last_act = index < process.last_acts.size() ? process.last_acts[index] : kLongAgo;
          stopped_[{node, process.life}] =
              last_act == kLongAgo ? kLongAgo : last_act - offset_of(node, process.life);
        }
        if (const auto raised = process.counters.find("lives_raised");
            raised != process.counters.end() && raised->second > 0)
          raised_.insert({node, process.life});
        if (process.without_state) rebooted_.insert({node, process.life});
      }
      for (const live::Senders::Heard& heard : process.heard) {
        Nanos& last = last_heard_.try_emplace({heard.sender, heard.life}, kLongAgo).first->second;
        const Nanos sent = heard.last_sent - offset_of(heard.sender, heard.life);
        last = std::max(last, sent);
        if (process.written - (heard.last_sent + heard.least_delay) < kSilence) continue;
        Nanos& silent = fell_silent_.try_emplace({heard.sender, heard.life}, sent).first->second;
        silent = std::max(silent, sent);
      }
    }
    for (const ProcessFacts& process : processes) {
      const auto heard = last_heard_.find({process.nodes.front(), process.life});
      if (heard == last_heard_.end()) continue;
      heard->second -= process.correction.last;
      if (fell_silent_.contains(heard->first)) fell_silent_.at(heard->first) -= process.correction.last;
    }
  }

  void add(const history::Stream& stream, const fs::path& run_dir) {
    const NodeId node = stream.node();
    const std::vector<RecordedLife> lives = join_pieces(
        stream, [&](Life life) { return offset_of(node, life); }, run_dir, &order_);
    // A history that tells of its own loss gets no verdict from `check`.
    if (stream.header().lost == 0) require_stops(node, lives);
    if (node.kind() == NodeKind::kSwitch) return;
    require_heard_lives(node, lives);
    // A site that died left facts that are up to a second old, or none, and attempts that it never recorded.
    if (node.kind() == NodeKind::kSite && !lives.empty() &&
        !with_final_facts_.contains({node, lives.back().life}))
      facts_.drained = false;
    for (std::size_t i = 0; i < lives.size(); ++i) {
      const Life life = lives[i].life;
      const Nanos last_act = lives[i].last_act;
      const auto heard = last_heard_.find({node, life});
      const Nanos death = heard == last_heard_.end() ? last_act : std::max(last_act, heard->second);
      if (i + 1 == lives.size()) require_end(node, lives[i], death);
      Nanos restart = kNever;
      if (i + 1 < lives.size()) {
        const auto next = started_.find({node, lives[i + 1].life});
        // A life that was too short to leave its facts had begun by its first record.
        const Nanos first = std::min(lives[i + 1].first_act, lives[i + 1].last_act);
        restart = std::max(death + 1, next == started_.end() ? first : next->second);
      }
      const bool lost_state =
          restart != kNever && (lives[i + 1].without_state || rebooted_.contains({node, lives[i + 1].life}));
      // Those that heard it last may have forgotten that: they lost power too, or saw two more of its lives.
      Nanos latest = lost_state ? std::clamp(last_act + unsynced(), death, restart) : death;
      // A slow disk can lag by any time, so only a node that went on listening can say when such a life
      // ended.
      if ((lost_state || restart == kNever) && !was_missed({node, life}, death)) latest = restart;
      end_of_run_ = std::max(end_of_run_, death);
      if (lost_state || !stopped_.contains({node, life})) ends_.push_back({node, life, last_act, latest});
      const bool reboot = lost_state && node.kind() != NodeKind::kServer;
      if (death != kLongAgo && (restart != kNever || death < duration_)) {
        facts_.faults.push_back(
            {reboot ? Event::Action::kReboot : Event::Action::kKill, node, life, death, restart});
      }
    }
  }

  /// Histories show no pause, and nothing of the switch's lives.
  void tell(const Event& event) {
    if (event.node && (event.action == Event::Action::kPause ||
                       (ends_a_life(event.action) && event.node == NodeId::the_switch())))
      facts_.faults.push_back({event.action, event.node, 1, event.start, event.end});
  }

  RunFacts finish() {
    for (HistoryGap gap : ends_) {
      gap.to = gap.to == kNever ? end_of_run_ : last_of_those_lost_with(gap);
      if (gap.to > gap.from) facts_.history_gaps.push_back(gap);
    }
    std::ranges::sort(facts_.faults, {}, &Fault::start);
    return facts_;
  }

 private:
  Nanos offset_of(NodeId node, Life life) const {
    return clocks_.of(node, life).value_or(ClockOffset{}).offset;
  }

  // A node that moved begins a history on its new host, which shows no hole where the old host's belongs.
  void require_heard_lives(NodeId node, std::span<const RecordedLife> lives) const {
    for (auto heard = last_heard_.lower_bound({node, 0});
         heard != last_heard_.end() && heard->first.first == node; ++heard) {
      const Life life = heard->first.second;
      const Nanos sent = heard->second + offset_of(node, life);
      // A process that finds its number used takes a higher one, which its history does not tell.
      const auto can_be_it = [&](const RecordedLife& known) {
        const Nanos end = known.last_act + offset_of(node, known.life) + unsynced() + kSilence;
        return known.life == life ||
               (known.life < life && (raised_.contains({node, known.life}) || sent <= end));
      };
      if (std::ranges::any_of(lives, can_be_it)) continue;
      throw InputError(fmt::format(
          "{} was heard until {:.3f} s in life {}, of which these folders have no history, so the run cannot "
          "be checked. Give the folder of every host that it has run on",
          node.name(), static_cast<double>(heard->second) / 1e9, life));
    }
  }

  // A disk that takes no write cannot be told that records are missing.
  void require_stops(NodeId node, std::span<const RecordedLife> lives) const {
    for (const RecordedLife& recorded : lives) {
      const auto stop = stopped_.find({node, recorded.life});
      if (stop == stopped_.end() || recorded.last_act >= stop->second) continue;
      throw InputError(fmt::format(
          "{} ran until its stop at {:.3f} s, but its history in these folders ends at {:.3f} s, so the run "
          "cannot be checked. Its disk failed, as its log would say, or the copy was made too early",
          node.name(), static_cast<double>(stop->second) / 1e9,
          static_cast<double>(std::max(recorded.last_act, Nanos{0})) / 1e9));
    }
  }

  // Only a site knows what was acknowledged, and only an upper node what was delivered. With no later life to
  // say where it had got to, what an older copy lacks would read as a breach, or hide one.
  void require_end(NodeId node, const RecordedLife& last, Nanos heard) const {
    if (node.kind() == NodeKind::kServer || stopped_.contains({node, last.life})) return;
    const Nanos recorded = std::max(last.last_act, Nanos{0});
    if (heard <= recorded + unsynced() + kSilence) return;
    throw InputError(
        fmt::format("{} was heard until {:.3f} s, but its history in these folders ends at {:.3f} s, so the "
                    "run cannot be "
                    "checked. Give a later copy of its folder",
                    node.name(), static_cast<double>(heard) / 1e9, static_cast<double>(recorded) / 1e9));
  }

  bool was_missed(const OneLife& life, Nanos death) const {
    const auto silent = fell_silent_.find(life);
    return silent != fell_silent_.end() && silent->second + kSilence >= death;
  }

  Nanos unsynced() const { return static_cast<Nanos>(kMostUnsyncedWallTime / facts_.time_scale); }

  // When servers lose power together, the only ones that heard a life's last words may be among them.
  Nanos last_of_those_lost_with(const HistoryGap& end) const {
    const auto is_this = [&](const Fault& death) { return death.node == end.node && death.life == end.life; };
    Nanos last = end.to;
    if (end.node.kind() != NodeKind::kServer || std::ranges::none_of(facts_.faults, is_this)) return last;
    for (const Fault& death : facts_.faults) {
      if (death.node.kind() == NodeKind::kServer && death.start <= end.from + unsynced())
        last = std::max(last, death.start);
    }
    return last;
  }

  Nanos duration_;
  std::vector<HistoryGap> ends_;  ///< of every life, most of them empty
  ClockOffsets clocks_;
  ReportOrder order_;
  RunFacts facts_;
  std::map<OneLife, Nanos> started_;
  std::set<OneLife> rebooted_;  ///< lives that began without state
  std::set<OneLife> raised_;
  std::set<OneLife> with_final_facts_;
  /// Lives that stopped when asked to, with their last acts. Facts up to 0.5.0 have none.
  std::map<OneLife, Nanos> stopped_;
  std::map<OneLife, Nanos> last_heard_;
  std::map<OneLife, Nanos> fell_silent_;  ///< the same, by those that then heard nothing for a while
  Nanos end_of_run_ = kLongAgo;
};

// Such as a spare. One that any node has heard must have its history.
std::set<NodeId> never_started(const protocol::Settings& settings, std::span<const ProcessFacts> processes,
                               std::span<const history::Stream> streams) {
  std::set<NodeId> nodes;
  for (int index = 0; index < settings.servers; ++index) nodes.insert(NodeId::server(index));
  for (int index = 0; index < settings.sites; ++index) nodes.insert(NodeId::site(index));
  for (int index = 0; index < settings.uppers; ++index) nodes.insert(NodeId::upper(index));
  for (const history::Stream& stream : streams) nodes.erase(stream.node());
  for (const ProcessFacts& process : processes) {
    for (const NodeId node : process.nodes) nodes.erase(node);
    for (const live::Senders::Heard& heard : process.heard) nodes.erase(heard.sender);
  }
  return nodes;
}

}  // namespace

RunFacts gather(std::span<const fs::path> folders, const std::vector<std::string>& events,
                const fs::path& run_dir) {
  std::vector<ProcessFacts> processes = newest_facts(folders);
  Scenario scenario = common_scenario(folders);
  for (const fs::path& folder : folders) {
    const std::optional<membership::Configuration> applied = daemon::read_applied(folder);
    if (!applied) continue;
    scenario.shards = scenario.settings.shards;
    scenario.settings.servers = std::max(scenario.settings.servers, applied->shape.servers);
  }
  if (scenario.duration == kNever) {
    // Service ended when its sites were stopped, which takes a moment. That and later stops are no faults.
    const ProcessFacts& last = *std::ranges::max_element(processes, {}, [](const ProcessFacts& process) {
      return std::pair(process.nodes.front().kind() == NodeKind::kSite, process.written);
    });
    const Nanos about = last.written - static_cast<Nanos>(kStoppingWallTime / last.time_scale);
    scenario.duration = std::max(kSlotTime, last.stop_asked == kNever ? about : last.stop_asked);
  }
  const std::vector<history::Stream> streams = history::find_streams(folders);
  const bool has_switch = std::ranges::any_of(
      processes, [](const ProcessFacts& process) { return process.nodes.front() == NodeId::the_switch(); });
  if (has_switch && std::ranges::count(streams, NodeId::the_switch(), &history::Stream::node) == 0)
    throw InputError("the switch has run, but these folders lack its history, so the run cannot be checked");
  std::erase_if(scenario.events, [&](const Event& event) {
    return event.start > scenario.duration || (is_of_the_network(event.action) && !has_switch);
  });
  std::vector<Event> told;
  if (!events.empty()) {
    const Scenario with_told =
        parse_scenario(to_yaml(scenario), {fmt::format("events=[{}]", fmt::join(events, ", "))});
    refuse_idle_events(with_told);
    told = with_told.events;
    scenario.events.insert(scenario.events.end(), told.begin(), told.end());
  }
  std::ranges::copy(cuts_by_revocation(scenario, processes), std::back_inserter(scenario.events));
  for (const history::Stream& stream : streams) stream.require_whole();
  for (const NodeId node : never_started(scenario.settings, processes, streams))
    history::PieceWriter(run_dir, node).append({});
  Gathering gathering(scenario, std::move(processes));
  for (const history::Stream& stream : streams) gathering.add(stream, run_dir);
  for (const Event& event : told) gathering.tell(event);
  RunFacts facts = gathering.finish();
  write_scenario(run_dir, scenario);
  write_run_facts(run_dir, facts);
  return facts;
}

}  // namespace ranpool::rig
