#pragma once

#include <filesystem>

#include "config/inventory.h"
#include "protocol/settings.h"

/// What an operator writes: a network and its pool, with no seed, traffic model or events.
namespace ranpool::config {

inline constexpr const char* kDeploymentFile = "pool.yaml";

enum class Transport : std::uint8_t { kUdp, kDpdk };

struct Deployment {
  protocol::Settings settings;
  Inventory inventory;
  Nanos duration = kNever;  ///< of new traffic; a service has no end
  int shards = 0;  ///< as written, where 0 leaves `settings.shards` to follow the cores and the sites
  /// With DPDK a carrier-slot costs the servers about 0.6 of what it does with UDP. It is off since it needs
  /// its own build and a card to itself. Turn it on where cores are short (journal/transports.md and
  /// udp-trains.md).
  Transport transport = Transport::kUdp;
  int vlan = 0;                     ///< 0 is untagged
  int priority = 0;                 ///< the tag's PCP under DPDK, and the DSCP under UDP
  std::int64_t history_bytes = -1;  ///< -1 means auto

  /// As the inventory has it, or else `site-N`.
  std::string site_name(int site) const {
    return inventory.sites.empty() ? NodeId::site(site).name() : inventory.sites.at(site).name;
  }
  /// The sheet's name for it, or else its number within its site.
  std::string cell_name(CarrierId carrier) const {
    const std::size_t index = carrier % settings.carriers_per_site;
    const std::string name =
        inventory.sites.empty()
            ? ""
            : inventory.sites.at(settings.site_of_carrier(carrier)).carriers.at(index).name;
    return name.empty() ? std::to_string(index) : name;
  }
  /// For each node that is started by hand. A run with an end is likely to be checked, and so keeps more.
  std::uint64_t history_limit() const {
    return history_bytes >= 0 ? history_bytes : std::int64_t{duration == kNever ? 32 : 1024} << 20;
  }
};

/// Reads and checks FOLDER/pool.yaml. Throws InputError.
Deployment read_deployment(const std::filesystem::path& folder);
/// The same of a file with any name.
Deployment read_deployment_file(const std::filesystem::path& file);
/// The same of a text, as if it were that file.
Deployment parse_deployment(const std::string& yaml, const std::filesystem::path& file);
/// The same of one that a pool has run with, which need not meet this release's demands.
Deployment parse_past_deployment(const std::string& yaml, const std::filesystem::path& file);
/// YAML with every key spelt out, which reads back the same.
std::string deployment_yaml(const Deployment& deployment);

}  // namespace ranpool::config
