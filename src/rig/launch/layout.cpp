#include "rig/launch/layout.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "rig/launch/run_memory.h"

namespace ranpool::rig {
namespace {

// In time stretched this far, a wake-up is quick enough and polling would only waste the machine.
constexpr double kSleepsFromScale = 8;
// A busy machine keeps a runnable thread waiting for milliseconds, and a verdict has about one to spare.
constexpr double kLeastAutoScale = 20;
// The share of the cores that stretched time is chosen to use: the rest is for bursts and other programs.
constexpr double kAutoCoreUse = 0.2;
// A site process is kept this busy if cores allow, since its load comes in bursts.
constexpr double kSiteCoreUse = 0.3;
constexpr int kSitesPerSwitchPort = 20;
constexpr double kFullUplinksPerSwitchPort = 4;

// Rough core time for one slot, in microseconds, from runs on the test machine.
constexpr double kPerCarrier = 4;
constexpr double kPerFullUplink = 150;
constexpr double kPerFullDownlink = 60;
constexpr double kPerWaveform = 700;
constexpr double kPoolPerFullUplink = 700;
constexpr double kPerWakeUp = 8;

struct Loads {
  double uplink = 0;
  double downlink = 0;
};

// The mean share of PRBs in use during the heaviest surge.
Loads peak_loads(const Scenario& scenario) {
  const Traffic& traffic = scenario.traffic;
  Loads peak{traffic.uplink_load, traffic.downlink_load};
  for (const Event& event : scenario.events) {
    if (event.action != Event::Action::kSurge) continue;
    const double share = static_cast<double>(event.sites.size()) / scenario.settings.sites;
    peak.uplink = std::max(peak.uplink, traffic.uplink_load + share * event.uplink_load.value_or(0));
    peak.downlink = std::max(peak.downlink, traffic.downlink_load + share * event.downlink_load.value_or(0));
  }
  const double width = scenario.settings.prbs / static_cast<double>(phy::kMaxPrbs);
  return {peak.uplink * width, peak.downlink * width};
}

double in_cores(double micros_per_slot) { return micros_per_slot * micros(1) / kSlotTime; }

// The cores that all sites keep busy at true time.
double site_cores(const Scenario& scenario) {
  const Loads loads = peak_loads(scenario);
  return in_cores(scenario.settings.carriers() *
                  (kPerCarrier + loads.uplink * kPerFullUplink + loads.downlink * kPerFullDownlink +
                   (scenario.time_samples ? kPerWaveform : 0)));
}

double stretched_scale(const Scenario& scenario, int cores) {
  const protocol::Settings& settings = scenario.settings;
  const Loads loads = peak_loads(scenario);
  double per_full_uplink = kPoolPerFullUplink;
  if (settings.phy.kind == phy::Config::Kind::kTunable) {
    per_full_uplink = phy::shape(phy::kMaxPrbs, phy::kMaxMcs).code_blocks * settings.phy.us_per_block;
  }
  const double pool =
      settings.carriers() * (loads.uplink * per_full_uplink + loads.downlink * kPerFullDownlink);
  const double wake_ups = kPerWakeUp * (20 * settings.servers + 10 * settings.sites + 100);
  const double needed = site_cores(scenario) + in_cores(pool + wake_ups);
  return std::ceil(std::max(kLeastAutoScale, needed / (cores * kAutoCoreUse)));
}

int switch_ports_wanted(const Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  const double full_uplinks =
      settings.carriers() * scenario.traffic.uplink_load * settings.prbs / phy::kMaxPrbs;
  return std::max((settings.sites - 1) / kSitesPerSwitchPort + 1,
                  static_cast<int>(std::ceil(full_uplinks / kFullUplinksPerSwitchPort)));
}

// A signal hits a whole process, so these cannot share one.
std::set<int> sites_alone(const Scenario& scenario) {
  std::set<int> sites;
  for (const Event& event : scenario.events) {
    const bool signalled = ends_a_life(event.action) || event.action == Event::Action::kPause;
    if (signalled && event.node.kind() == NodeKind::kSite) sites.insert(event.node.index());
  }
  return sites;
}

// Heaviest first, each to the lightest process so far.
std::vector<Layout::Process> group_sites(const Scenario& scenario, int shared_processes) {
  const protocol::Settings& settings = scenario.settings;
  const std::set<int> alone = sites_alone(scenario);
  std::vector<double> cost = settings.site_weights;
  cost.resize(settings.sites, 1);
  // An idle site costs about half as much as a mean one.
  const double mean = std::reduce(cost.begin(), cost.end()) / settings.sites;
  for (double& one : cost) one += mean > 0 ? mean : 1;

  std::vector<int> sites;
  for (int site = 0; site < settings.sites; ++site) {
    if (!alone.contains(site)) sites.push_back(site);
  }
  std::ranges::stable_sort(sites, std::greater{}, [&](int site) { return cost[site]; });
  std::vector<Layout::Process> processes(std::min<std::size_t>(sites.size(), shared_processes));
  std::vector<double> totals(processes.size());
  for (const int site : sites) {
    const auto lightest = std::ranges::min_element(totals);
    *lightest += cost[site];
    processes[lightest - totals.begin()].nodes.push_back(NodeId::site(site));
  }
  for (Layout::Process& process : processes) std::ranges::sort(process.nodes);
  for (const int site : alone) processes.push_back({{NodeId::site(site)}});
  return processes;
}

}  // namespace

int Layout::threads() const {
  return std::accumulate(processes.begin(), processes.end(), 1,
                         [](int sum, const Process& process) { return sum + process.threads; });
}

int cores_to_poll(const Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  const int alone = static_cast<int>(sites_alone(scenario).size());
  constexpr int kSwitchAndLauncher = 3;
  return settings.servers * settings.cores_per_server + settings.uppers + alone +
         (alone < settings.sites ? 1 : 0) + kSwitchAndLauncher;
}

Layout lay_out(const Scenario& scenario, int cores, int free_cores) {
  const protocol::Settings& settings = scenario.settings;
  int spare = free_cores - cores_to_poll(scenario);

  Layout layout;
  layout.polls = spare >= 0 && (scenario.time_scale ? *scenario.time_scale < kSleepsFromScale
                                                    : spare + 1 >= 1.5 * site_cores(scenario));
  layout.time_scale = scenario.time_scale.value_or(layout.polls ? 1 : stretched_scale(scenario, cores));
  if (!layout.polls) spare = cores - 1;
  const int site_processes_wanted =
      static_cast<int>(std::ceil(site_cores(scenario) / layout.time_scale / kSiteCoreUse));

  // The switch gets a third of the spare cores at most.
  const int ports_each_way = std::clamp(std::min(switch_ports_wanted(scenario), 1 + spare / 6), 1,
                                        static_cast<int>(kMaxSwitchPorts / 2));
  layout.switch_uplink_ports = ports_each_way;
  layout.switch_downlink_ports = std::min(ports_each_way, settings.servers);
  const int switch_threads = layout.switch_uplink_ports + layout.switch_downlink_ports;
  spare -= switch_threads - 2;

  for (int index = 0; index < settings.servers; ++index) {
    layout.processes.push_back({{NodeId::server(index)}, settings.cores_per_server});
  }
  std::ranges::move(group_sites(scenario, std::clamp(site_processes_wanted, 1, spare + 1)),
                    std::back_inserter(layout.processes));
  for (int index = 0; index < settings.uppers; ++index) layout.processes.push_back({{NodeId::upper(index)}});
  layout.processes.push_back({{NodeId::the_switch()}, switch_threads});
  return layout;
}

}  // namespace ranpool::rig
