#include "rig/launch/configure.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "live/network_check.h"
#include "ops/key_files.h"
#include "ops/metrics.h"
#include "rig/check/run_facts.h"
#include "rig/launch/cores.h"
#include "rig/launch/deployment.h"
#include "rig/launch/layout.h"

namespace ranpool::rig {
namespace {

void check_names(std::string_view option, const std::vector<std::string>& names, int nodes) {
  if (names.empty())
    throw InputError(fmt::format("{} is missing: name hosts for every kind of node", option));
  if (std::ssize(names) > nodes) {
    throw InputError(fmt::format("{} names {} hosts, but the scenario has {}", option, names.size(), nodes));
  }
  const auto fits = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_'; };
  for (const std::string& name : names) {
    if (name.empty() || !std::ranges::all_of(name, fits)) {
      throw InputError(fmt::format("{}: '{}' is not a host name or an IPv4 address", option, name));
    }
  }
}

/// With only the nodes that get an address.
protocol::Settings without_spares(protocol::Settings settings, const Hosts& hosts) {
  if (hosts.spare_servers + hosts.spare_sites == 0) return settings;
  settings.servers -= hosts.spare_servers;
  settings.sites -= hosts.spare_sites;
  if (settings.servers < 2 || settings.sites < 1)
    throw InputError("the spares must leave 2 servers and a site");
  settings.site_weights.clear();
  return settings;
}

Hosts checked_hosts(const Scenario& scenario, Hosts hosts) {
  const protocol::Settings settings = without_spares(scenario.settings, hosts);
  if (!hosts.any()) {
    const std::string loopback = "127.0.0.1";
    return {{loopback},
            std::vector<std::string>(settings.sites, loopback),
            {loopback},
            loopback,
            hosts.no_switch};
  }
  if (!scenario.time_scale) throw InputError("time_scale: auto fits one machine: give --set time_scale=N");
  check_names("--servers", hosts.servers, settings.servers);
  check_names("--sites", hosts.sites, settings.sites);
  check_names("--uppers", hosts.uppers, settings.uppers);
  if (!hosts.no_switch) {
    if (hosts.the_switch.empty()) throw InputError("name a host with --switch, or give --no-switch");
    check_names("--switch", {hosts.the_switch}, 1);
  }
  protocol::Settings placed = settings;
  std::vector<std::string> of_servers(settings.servers);
  for (std::size_t index = 0; index < of_servers.size(); ++index)
    of_servers[index] = hosts.servers[index % hosts.servers.size()];
  daemon::place_on_hosts(placed, of_servers);
  return hosts;
}

std::vector<ops::ScrapeTarget> scrape_targets(const live::AddressBook& book,
                                              const live::HostsByPort& host_of) {
  std::map<std::uint16_t, NodeId> first_on_port;
  if (!book.switch_uplink.empty()) first_on_port[book.switch_uplink.front().port] = NodeId::the_switch();
  for (const auto& [node, address] : book.nodes) first_on_port.try_emplace(address.port, node);
  std::vector<ops::ScrapeTarget> targets;
  targets.reserve(first_on_port.size());
  for (const auto& [port, node] : first_on_port)
    targets.push_back({fmt::format("{}:{}", host_of.at(port), port), node});
  return targets;
}

}  // namespace

void configure(const Scenario& scenario, const std::filesystem::path& folder, const Hosts& hosts,
               int first_port, live::WallNanos epoch) {
  refuse_planted_bug(scenario);
  refuse_map_events(scenario);
  const protocol::Settings settings = without_spares(scenario.settings, hosts);
  const Hosts named = checked_hosts(scenario, hosts);
  refuse_idle_events(scenario);
  if (named.no_switch && std::ranges::any_of(scenario.events, is_of_the_network, &Event::action)) {
    throw InputError(
        "only the switch emulator plays partition, impair and replay: take those events out, and tell "
        "`ranpool gather --event` of any that you play yourself");
  }
  live::HostsByPort host_of;
  const auto next_address = [&](const std::string& host) {
    const int port = first_port + static_cast<int>(host_of.size());
    if (port > UINT16_MAX) throw InputError(fmt::format("too few ports are left from {} up", first_port));
    host_of[static_cast<std::uint16_t>(port)] = host;
    return live::Address{.port = static_cast<std::uint16_t>(port)};
  };

  live::AddressBook book;
  book.epoch = epoch;
  book.time_scale = lay_out(scenario, usable_cores(), 0).time_scale;
  if (scenario.transport == Transport::kDpdk && !named.no_switch) {
    throw InputError("nodes started by hand use DPDK on a real switch: give --no-switch");
  }
  if (!hosts.multicast.empty()) {
    book.multicast = live::Address::parse(hosts.multicast);
    if (!book.multicast || !book.multicast->is_multicast())
      throw InputError("--multicast takes a multicast group and a port, such as 239.192.0.0:20000");
    if (!hosts.any()) throw InputError("--multicast is for a real network: name the hosts");
  }
  if (!named.no_switch) {
    book.office_through_switch = events_touch_office(scenario);
    book.switch_uplink = {next_address(named.the_switch)};
    book.switch_downlink = {next_address(named.the_switch)};
  }
  for (int index = 0; index < settings.servers; ++index) {
    book.nodes[NodeId::server(index)] = next_address(named.servers[index % named.servers.size()]);
  }
  const int processes = static_cast<int>(named.sites.size());
  for (int process = 0, site = 0; process < processes; ++process) {
    const live::Address address = next_address(named.sites[process]);
    for (; site < settings.sites * (process + 1) / processes; ++site)
      book.nodes[NodeId::site(site)] = address;
  }
  for (int index = 0; index < settings.uppers; ++index) {
    book.nodes[NodeId::upper(index)] = next_address(named.uppers[index % named.uppers.size()]);
  }

  for (int index = settings.servers; index < scenario.settings.servers; ++index)
    book.spares.push_back(NodeId::server(index));
  for (int index = settings.sites; index < scenario.settings.sites; ++index)
    book.spares.push_back(NodeId::site(index));

  if (scenario.transport == Transport::kUdp)
    live::check_multicast(book, daemon::queues_of(settings, NodeId::server(0)));
  // The facts come first and the book last, so a folder that is half written is known for one, and starts
  // no node.
  RunFacts facts;
  facts.live = true;
  facts.time_scale = book.time_scale;
  write_run_facts(folder, facts);
  if (!hosts.any() && scenario.transport == Transport::kUdp)
    ops::generate_keys(folder / daemon::kKeyFolder, scenario.settings.sites);
  ops::write_scrape_configuration(folder, scrape_targets(book, host_of));
  write_scenario(folder, scenario);
  write_deployment(folder, scenario);
  live::write_address_book(folder / kAddressBookFile, book, host_of);
  // It reads the book's epoch.
  note_uppers(folder, scenario);
}

}  // namespace ranpool::rig
