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
// A thread of the rig is kept this busy if cores allow, since its load comes in bursts.
constexpr double kRigCoreUse = 0.25;

// Rough core time for one slot, in microseconds, from runs on the test machine.
constexpr double kPerCarrier = 4;
constexpr double kPerFullUplink = 150;
constexpr double kPerFadingUplink = 190;
constexpr double kPerFullDownlink = 60;
constexpr double kPerWaveform = 700;
constexpr double kPoolPerFullUplink = 700;
constexpr double kPerWakeUp = 8;

// What crosses the fronthaul each way in one slot.
constexpr double kPacketsPerSite = 2;
constexpr double kFullUplinkKilobytes = 80;
constexpr double kFullDownlinkKilobytes = 20;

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
  const double width =
      static_cast<double>(scenario.settings.all_prbs()) / scenario.settings.real_carriers() / phy::kMaxPrbs;
  return {peak.uplink * width, peak.downlink * width};
}

double in_cores(double micros_per_slot) { return micros_per_slot * micros(1) / kSlotTime; }

// The cores that all sites keep busy at true time.
double site_cores(const Scenario& scenario) {
  const Loads loads = peak_loads(scenario);
  const int antennas = scenario.settings.phy.antennas;
  const double per_full_uplink =
      antennas * (scenario.propagation.is_still() ? kPerFullUplink : kPerFadingUplink);
  return in_cores(scenario.settings.real_carriers() *
                  (kPerCarrier + loads.uplink * per_full_uplink + loads.downlink * kPerFullDownlink +
                   (scenario.time_samples ? antennas * kPerWaveform : 0)));
}

double stretched_scale(const Scenario& scenario, int cores) {
  const protocol::Settings& settings = scenario.settings;
  const Loads loads = peak_loads(scenario);
  double per_full_uplink = kPoolPerFullUplink * (3 + settings.phy.streams()) / 4;
  if (settings.phy.kind == phy::Config::Kind::kTunable) {
    per_full_uplink = phy::shape(phy::kMaxPrbs, phy::kMaxMcs).code_blocks * settings.phy.us_per_block;
  }
  const double pool =
      settings.real_carriers() * (loads.uplink * per_full_uplink + loads.downlink * kPerFullDownlink);
  const double wake_ups = kPerWakeUp * (20 * settings.servers * settings.shards + 10 * settings.sites + 100);
  const double needed = site_cores(scenario) + in_cores(pool + wake_ups);
  return std::ceil(std::max(kLeastAutoScale, needed / (cores * kAutoCoreUse)));
}

// The cores that each way of the switch keeps busy at true time.
std::array<double, 2> switch_cores(const Scenario& scenario, bool bundles) {
  // Microseconds for each packet in or out, and for each kilobyte.
  struct Price {
    double packet;
    double kilobyte;
  };
  const bool dpdk = scenario.transport == Transport::kDpdk;
  const Price sending = dpdk ? Price{0.1, 0} : Price{bundles ? 0.6 : 3.3, 0.15};
  const Price receiving = dpdk ? Price{0.35, 0} : Price{bundles ? 0.6 : 1.2, 0.15};
  const protocol::Settings& settings = scenario.settings;
  const Loads loads = peak_loads(scenario);
  const auto cost = [&](const Price& price, double kilobytes) {
    kilobytes *= settings.real_carriers();
    return (kPacketsPerSite * settings.sites + kilobytes * 1000 / settings.mtu) * price.packet +
           kilobytes * price.kilobyte;
  };
  // Samples go to both servers.
  return {in_cores(2 * cost(sending, loads.uplink * kFullUplinkKilobytes * settings.phy.streams())),
          in_cores(cost(receiving, loads.downlink * kFullDownlinkKilobytes))};
}

// Each kind has a thread, and each further one goes to the kind whose threads are busiest.
std::array<int, 3> share_out(int spare, const std::array<double, 3>& cores, const std::array<int, 3>& most) {
  std::array<int, 3> threads = {1, 1, 1};
  const auto use = [&](int kind) { return threads[kind] < most[kind] ? cores[kind] / threads[kind] : 0; };
  for (; spare > 0; --spare) {
    const int busiest = std::max({0, 1, 2}, [&](int a, int b) { return use(a) < use(b); });
    if (use(busiest) <= kRigCoreUse) break;
    ++threads[busiest];
  }
  return threads;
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

Layout lay_out(const Scenario& scenario, int cores, int free_cores, bool bundles) {
  const protocol::Settings& settings = scenario.settings;
  int spare = free_cores - cores_to_poll(scenario);

  Layout layout;
  layout.polls = spare >= 0 && (scenario.time_scale ? *scenario.time_scale < kSleepsFromScale
                                                    : spare + 1 >= 1.5 * site_cores(scenario));
  layout.time_scale = scenario.time_scale.value_or(layout.polls ? 1 : stretched_scale(scenario, cores));
  if (!layout.polls) spare = cores - 1;
  const auto [uplink, downlink] = switch_cores(scenario, bundles);
  // Sites are uneven, and have more to do at some moments of a slot than at others.
  std::array<double, 3> wanted = {1.25 * site_cores(scenario), uplink, downlink};
  for (double& one : wanted) one /= layout.time_scale;
  constexpr int kMostPorts = kMaxSwitchPorts / 2;
  const auto [site_processes, uplink_ports, downlink_ports] = share_out(
      spare, wanted,
      {settings.sites, std::min(kMostPorts, settings.sites), std::min(kMostPorts, settings.servers)});
  // A process keeps to one port.
  layout.switch_uplink_ports = std::min(uplink_ports, site_processes);
  layout.switch_downlink_ports = downlink_ports;
  const int switch_threads = layout.switch_uplink_ports + layout.switch_downlink_ports;

  for (int index = 0; index < settings.servers; ++index) {
    layout.processes.push_back({{NodeId::server(index)}, settings.cores_per_server});
  }
  std::ranges::move(group_sites(scenario, site_processes), std::back_inserter(layout.processes));
  for (int index = 0; index < settings.uppers; ++index) layout.processes.push_back({{NodeId::upper(index)}});
  layout.processes.push_back({{NodeId::the_switch()}, switch_threads});
  return layout;
}

}  // namespace ranpool::rig
