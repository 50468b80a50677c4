#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace ranpool::membership {

struct EtcdConfig {
  std::vector<std::string> endpoints;  ///< as `https://host:port`
  std::string key = "ranpool/map";
  /// Empty if not used. Without `ca_file` the system's authorities are trusted.
  std::string ca_file = {};
  std::string cert_file = {};
  std::string key_file = {};
  std::string user = {};
  std::string password = {};
};

/// Throws InputError.
EtcdConfig read_etcd_config(const std::filesystem::path& file);

}  // namespace ranpool::membership
