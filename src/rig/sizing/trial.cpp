#include "rig/sizing/trial.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/error.h"
#include "base/random.h"
#include "phy/carrying_phy.h"
#include "protocol/placement.h"
#include "rig/report/figures.h"
#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::sizing {
namespace {

constexpr Nanos kCarrierTime = millis(30'000);
constexpr std::uint64_t kRunLabel = 0x73697A65;

/// By way of its text, so that it gets every check that a user's would.
Scenario checked(const Scenario& scenario) {
  Scenario read = parse_scenario(to_yaml(scenario));
  // No file has one site's part of a trace.
  if (!read.traffic.trace_rows) read.traffic.trace_rows = scenario.traffic.trace_rows;
  // Nor has one the weights of another hour. Without a sheet there are no hours, and the seed ranks the
  // sites.
  if (!scenario.inventory.sites.empty() && !scenario.settings.site_weights.empty())
    deal_sites(read, scenario.settings.site_weights);
  return read;
}

/// With its own rows of the trace.
Scenario only_site(const Scenario& scenario, int site) {
  Scenario part = only_sites(scenario, {site});
  if (const auto& trace = scenario.traffic.trace_rows)
    part.traffic.trace_rows = std::make_shared<Trace>(trace->of_site(site));
  return part;
}

Scenario for_run(Scenario scenario, int run) {
  scenario.seed = mix(mix(scenario.seed, kRunLabel), run) >> 32;
  if (scenario.simulation.phy == Simulation::PhyMode::kAuto && sim::why_not_modelled(scenario).empty())
    scenario.simulation.phy = Simulation::PhyMode::kModelled;
  return scenario;
}

void resize(Scenario& scenario, const Size& size) {
  protocol::Settings& settings = scenario.settings;
  settings.servers = size.servers;
  settings.cores_per_server = size.cores_per_server;
  settings.link_gbps = size.gbps;
  settings.site_gbps = size.site_gbps;
  settings.port_gbps = size.port_gbps;
  scenario.simulation.slowdown *= large_server_slowdown(size.cores_per_server);
  scenario.simulation.sized_for_cores = size.cores_per_server;
}

bool is_a_surge(const Event& event) { return event.action == Event::Action::kSurge; }
bool is_a_loss(const Event& event) { return event.end == kNever; }

/// At any moment of a slot, and early, so that every peak is played without what is lost.
Nanos moment_of_the_loss(const Scenario& scenario) {
  Nanos moment = scenario.duration / 10 + micros(scenario.seed % 500) % (scenario.duration / 2);
  for (const Event& event : scenario.events) moment = std::min(moment, event.start / 2);
  if (const auto& trace = scenario.traffic.trace_rows)
    moment = std::min(moment, slot_start(trace->first_slot()) / 2);
  return moment;
}

/// Drawn by their PRBs, so most likely in a peak.
Slot slot_of_a_row(const Trace& trace, int sites, Random& random) {
  Slot slot = trace.first_slot();
  std::uint64_t prbs = 0;
  for (int site = 0; site < sites; ++site) {
    for (TraceCursor rows = trace.rows(site); const TraceRow* row = rows.peek(); rows.pop()) {
      prbs += row->prbs;
      if (prbs > 0 && random() % prbs < row->prbs) slot = row->slot;
    }
  }
  return slot;
}

/// In the first half of a surge, or at a row of the trace. Taking over then needs more room than having been
/// without a server from the start.
Nanos moment_in_a_peak(const Scenario& scenario) {
  Random random(mix(scenario.seed, kRunLabel));
  std::vector<Event> surges;
  std::ranges::copy_if(scenario.events, std::back_inserter(surges), is_a_surge);
  const auto& trace = scenario.traffic.trace_rows;
  const std::size_t peak = random() % (surges.size() + (trace ? 1 : 0));
  const auto [start, end] = [&]() -> std::pair<Nanos, Nanos> {
    if (peak < surges.size())
      return {surges[peak].start, std::midpoint(surges[peak].start, surges[peak].end)};
    const Slot slot = slot_of_a_row(*trace, scenario.settings.sites, random);
    return {slot_start(slot), slot_end(slot)};
  }();
  const auto length = static_cast<double>(std::min(end, scenario.duration) - start);
  return start + micros(static_cast<Nanos>(random.uniform() * length) / micros(1));
}

std::vector<NodeId> victims(const protocol::Settings& settings, int run) {
  if (settings.domains == 0)
    return {run % 4 == 0 ? NodeId() : NodeId::server((run - run / 4) % settings.servers)};
  std::vector<NodeId> rack;
  const int first = run % std::min(settings.domains, settings.servers);
  for (int server = first; server < settings.servers; server += settings.domains)
    rack.push_back(NodeId::server(server));
  return rack;
}

/// Nothing if the changed scenario cannot be played, which says nothing of the first.
std::optional<double> strain_of(const Scenario& changed, const Size& size, int run, const Play& player) {
  try {
    return player(with_a_loss(changed, size, run)).strain();
  } catch (const InputError&) {
    return std::nullopt;
  }
}

int worst_site(const Report::Json& sites) {
  const auto trouble = [](const Report::Json& site) {
    const auto of = [&](const char* key) { return site.at(key).get<double>(); };
    return of("attempts") * (of("refused_prb_share") + 1 - of("on_time_share") + of("downlink_blank_share"));
  };
  const auto less = [&](const auto& one, const auto& other) { return trouble(one) < trouble(other); };
  return static_cast<int>(std::max_element(sites.begin(), sites.end(), less) - sites.begin());
}

void refuse_overfull_trace(const Scenario& scenario) {
  const auto& trace = scenario.traffic.trace_rows;
  for (int site = 0; trace && site < scenario.settings.sites; ++site) {
    if (trace->load(site) <= 1) continue;
    throw InputError(
        fmt::format("the trace asks site {} for {:.3g} times the PRBs that its carriers have, which no pool "
                    "can carry: count its slots from the start and not within the frame, or give the "
                    "scenario the carriers that it was taken on",
                    site, trace->load(site)));
  }
}

}  // namespace

std::string main_cause(std::map<std::string, std::int64_t> refused_for) {
  // A site's own limit only follows the servers' refusals.
  refused_for.erase("plan_limit");
  const auto most = std::ranges::max_element(refused_for, {}, [](const auto& cause) { return cause.second; });
  return most == refused_for.end() || most->second == 0 ? "" : most->first;
}

Nanos run_length(const Scenario& scenario, Nanos wanted) {
  if (const auto& trace = scenario.traffic.trace_rows;
      trace && slot_start(trace->last_slot()) >= scenario.duration) {
    throw InputError(
        fmt::format("the trace goes on after duration_s, and an answer must hold for all of it: give --set "
                    "duration_s={}, or "
                    "cut the trace to its peak",
                    static_cast<double>(slot_end(trace->last_slot())) / millis(1000)));
  }
  if (!scenario.events.empty() || !scenario.traffic.trace.empty()) {
    if (wanted > 0)
      throw InputError("events and traces are played whole, so set duration_s and not --seconds");
    return scenario.duration;
  }
  if (wanted > 0) return wanted;
  const Nanos enough = kCarrierTime / scenario.settings.real_carriers() / millis(100) * millis(100);
  return std::clamp(enough, millis(200), millis(2000));
}

// By `ranpool bench server`, a carrier-slot takes 1.20 times as long on 16 cores as on 4, and 1.37 on 24.
double large_server_slowdown(int cores) {
  constexpr int kSmall = 4;
  constexpr double kPerCore = 0.018;
  return 1 + kPerCore * std::max(cores - kSmall, 0);
}

Scenario to_be_sized(Scenario scenario, int fewest_servers, int most_cores) {
  refuse_overfull_trace(scenario);
  if (!phy::is_as_measured(scenario.settings.phy)) {
    throw InputError(
        fmt::format("the decoder's time is known only for a decoder.max_iterations of {}; to size for "
                    "another, set decoder.kind: tunable and its us_per_block",
                    phy::Config{}.max_iterations));
  }
  if (std::ranges::count_if(scenario.events, is_a_loss) > 1) {
    throw InputError(
        "size loses one server, or one rack with pool.domains, and this scenario leaves several dead: take "
        "those events out");
  }
  for (Event& event : scenario.events) {
    if (is_a_loss(event)) event.node = NodeId();
    for (const NodeId node : event.named_nodes()) {
      if (node.kind() != NodeKind::kServer || node.index() < fewest_servers) continue;
      throw InputError(
          fmt::format("the event at {:g} s names {}, and a pool of {} servers has none: name `busiest` or a "
                      "lower number, or give --keep-servers",
                      seconds(event.start), node.name(), fewest_servers));
    }
  }
  Simulation& simulation = scenario.simulation;
  simulation.bundles = false;
  const double charged = large_server_slowdown(std::exchange(simulation.sized_for_cores, 0));
  simulation.slowdown = std::max(simulation.slowdown / charged, Simulation::kLeastSlowdown);
  if (const double charge = large_server_slowdown(most_cores);
      simulation.slowdown * charge > Simulation::kMostSlowdown) {
    throw InputError(
        fmt::format("simulation.slowdown is at most {:.3g} here, since servers of {} cores are charged "
                    "{:.2f} times on top",
                    Simulation::kMostSlowdown / charge, most_cores, charge));
  }
  return scenario;
}

bool has_peaks(const Scenario& scenario) {
  return scenario.traffic.trace_rows || std::ranges::any_of(scenario.events, is_a_surge);
}

void deal_sites(Scenario& scenario, const std::vector<double>& weights) {
  protocol::Settings& settings = scenario.settings;
  if (settings.site_weights == weights) return;
  settings.site_weights = weights;
  settings.site_shards.clear();
  settings.site_shards = protocol::Placement(settings).shards();
}

Scenario at_size(const Scenario& scenario, const Size& size) {
  Scenario sized = scenario;
  resize(sized, size);
  return checked(sized);
}

Scenario with_a_loss(const Scenario& scenario, const Size& size, int run) {
  Scenario sized = for_run(scenario, run);
  resize(sized, size);
  Event crash;
  crash.action = Event::Action::kKill;
  crash.start = moment_of_the_loss(sized);
  crash.end = kNever;
  if (run % kRunsInTurn % 2 == 1 && has_peaks(sized)) crash.start = moment_in_a_peak(sized);
  const auto own = std::ranges::find_if(sized.events, is_a_loss);
  if (own != sized.events.end() && run % 8 == 4) crash.start = own->start;
  std::erase_if(sized.events, is_a_loss);
  for (const NodeId victim : victims(sized.settings, run)) {
    crash.node = victim;
    sized.events.push_back(crash);
  }
  sized = checked(sized);
  // It follows from a deployment's addresses, so no scenario has a key for it.
  sized.settings.uplink_copies = size.uplink_copies;
  return sized;
}

Scenario only_sites(const Scenario& scenario, const std::vector<int>& sites) {
  Scenario part = scenario;
  Traffic& traffic = part.traffic;
  const std::vector<double> uplink = site_loads(scenario, Direction::kUplink);
  const std::vector<double> downlink = site_loads(scenario, Direction::kDownlink);
  const auto count = static_cast<int>(sites.size());
  traffic.uplink_load = traffic.downlink_load = 0;
  part.inventory.sites.clear();
  for (const int site : sites) {
    traffic.uplink_load += (traffic.trace_rows ? traffic.trace_rows->load(site) : uplink[site]) / count;
    traffic.downlink_load += downlink[site] / count;
    if (!scenario.inventory.sites.empty()) part.inventory.sites.push_back(scenario.inventory.sites[site]);
  }
  traffic.trace = traffic.file = "";
  traffic.trace_rows = nullptr;
  traffic.file_user = 0;
  for (Event& event : part.events) {
    const std::vector<int> named = std::exchange(event.sites, {});
    for (int index = 0; index < count; ++index) {
      if (std::ranges::binary_search(named, sites[index])) event.sites.push_back(index);
    }
  }
  std::erase_if(part.events, [](const Event& event) { return event.sites.empty(); });
  part.settings.sites = count;
  part.settings.uppers = 1;
  part.settings.site_weights.clear();
  return part;
}

Scenario site_alone(const Scenario& scenario, int site, int cores, int run) {
  Scenario alone = for_run(only_site(scenario, site), run);
  alone.seed += site;
  // The protocol needs a second server for its copies. Its cores are not counted, and it takes no load.
  constexpr double kNoLink = 1000;
  protocol::Settings& settings = alone.settings;
  resize(alone, {2, cores, kNoLink, kNoLink, kNoLink});
  settings.domains = 0;
  settings.fibre_delay = 0;
  for (Inventory::Site& one : alone.inventory.sites) one.fibre_delay = 0;
  settings.policy = protocol::Policy::kPooled;
  settings.share_between_servers = false;
  return checked(alone);
}

Trial play(const Scenario& scenario) { return trial_of(scenario, sim::Simulator(scenario).check()); }

Trial trial_of(const Scenario& scenario, const Report& report) {
  auto reasons = report.json.at("not_held_because").get<std::vector<std::string>>();
  std::string at_any_size;
  std::erase_if(reasons, [&](const std::string& reason) {
    const auto says = [&](const char* words) { return reason.find(words) != std::string::npos; };
    if (!says("first tries") && !says("no uplink block")) return says("were refused") || says("were blank");
    // These are up to the channel and the traffic, so they must not steer the search.
    at_any_size = reason;
    return true;
  });
  if (!report.on_time) reasons.push_back(report.held_figures());
  const Report::Json& uplink = report.json.at("uplink");
  return {reasons.empty(),
          fmt::format("{}", fmt::join(reasons, "; ")),
          report.json.at("pool_busy_s").get<double>() / seconds(scenario.duration),
          report.json.at("fronthaul").at("uplink_gbps").get<double>(),
          uplink.at("refused_prb_share").get<double>(),
          report.json.at("downlink").at("blank_share").get<double>(),
          uplink.at("refused_for").get<std::map<std::string, std::int64_t>>(),
          worst_site(report.json.at("sites")),
          at_any_size};
}

std::vector<std::string> hidden_limits(const Scenario& scenario, const Size& size, int run,
                                       const Trial& failed, const Play& player) {
  constexpr int kJumboFrames = 9000;
  std::vector<std::string> limits;
  if (const int mtu = scenario.settings.mtu; mtu < kJumboFrames) {
    Scenario jumbo = scenario;
    jumbo.settings.mtu = kJumboFrames;
    if (const auto strain = strain_of(jumbo, size, run, player);
        strain && *strain < std::max(1.0, failed.strain() / 4)) {
      limits.push_back(fmt::format("The MTU{}with fronthaul.mtu at {} and not {}, the worst run {}.",
                                   kIsALimit, kJumboFrames, mtu,
                                   *strain <= 1 ? "holds" : "comes much nearer to holding"));
    }
  }
  const auto alone = strain_of(only_site(scenario, failed.worst_site), size, run, player);
  if (alone && *alone > 1 && (!failed.sound || *alone >= failed.strain() / 2)) {
    limits.push_back(fmt::format(
        "One site{}{} is not held even with {} servers of {} cores to itself, since it is served by two of "
        "them, and on each its packets all pass through one core. Give its carriers to several radio units.",
        kIsALimit, scenario.site_name(failed.worst_site), size.servers, size.cores_per_server));
  }
  return limits;
}

std::optional<std::string> deadline_limit(const Scenario& scenario, const Size& size, int run,
                                          const Play& player) {
  Scenario patient = scenario;
  patient.settings.deadline += millis(1);
  if (strain_of(patient, size, run, player).value_or(2) > 1) return std::nullopt;
  return fmt::format("The deadline{}with harq.deadline_us at {} and not {}, the worst run holds.", kIsALimit,
                     patient.settings.deadline / micros(1), scenario.settings.deadline / micros(1));
}

}  // namespace ranpool::rig::sizing
