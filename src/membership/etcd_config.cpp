#include "membership/etcd_config.h"

#include <fmt/core.h>
#include <yaml-cpp/yaml.h>

#include <fstream>
#include <regex>

#include "base/error.h"
#include "base/shortage.h"

namespace ranpool::membership {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxEndpoints = 9;
constexpr std::size_t kMaxText = 1024;

[[noreturn]] void reject(const YAML::Node& node, const std::string& cause) {
  throw YAML::Exception(node.Mark(), cause);
}

std::string text_of(const YAML::Node& node) {
  if (!node.IsScalar() || node.Scalar().empty() || node.Scalar().size() > kMaxText) {
    reject(node, fmt::format("expected 1 to {} characters of text", kMaxText));
  }
  return node.Scalar();
}

std::string endpoint_of(const YAML::Node& node) {
  static const std::regex form(R"((https?://([\w.-]+|\[[0-9a-f:]+\]):\d{1,5})/?)", std::regex::icase);
  const std::string text = text_of(node);
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) reject(node, "an endpoint looks like https://etcd-1:2379");
  return parts[1];
}

bool is_private(const std::string& endpoint) {
  static const std::regex form(R"(https://.*|http://(127(\.\d+){3}|localhost|\[::1\]):\d+)",
                               std::regex::icase);
  return std::regex_match(endpoint, form);
}

void read_key(const YAML::Node& key, const YAML::Node& value, const fs::path& folder, EtcdConfig& config) {
  const auto readable_file = [&] {
    const fs::path path = folder / text_of(value);
    if (is_regular_file(path)) {
      if (std::ifstream(path)) return path.string();
      throw_if_shortage(path.native());
    }
    reject(value, "cannot read " + path.string());
  };
  const std::string& name = key.Scalar();
  if (name == "endpoints") {
    if (!value.IsSequence()) config.endpoints.push_back(endpoint_of(value));
    for (const YAML::Node& endpoint : value) config.endpoints.push_back(endpoint_of(endpoint));
  } else if (name == "key") {
    config.key = text_of(value);
  } else if (name == "ca_file") {
    config.ca_file = readable_file();
  } else if (name == "cert_file") {
    config.cert_file = readable_file();
  } else if (name == "key_file") {
    config.key_file = readable_file();
  } else if (name == "user") {
    config.user = text_of(value);
  } else if (name == "password_file") {
    std::ifstream file(readable_file());
    if (!file) throw_if_shortage(value.Scalar());
    std::getline(file, config.password);
    if (config.password.ends_with('\r')) config.password.pop_back();
  } else {
    reject(key, fmt::format("unknown key '{}'; there are endpoints, key, ca_file, cert_file, key_file, user "
                            "and password_file",
                            name));
  }
}

}  // namespace

EtcdConfig read_etcd_config(const fs::path& file) {
  if (!is_regular_file(file)) throw InputError(file.string() + ": no such file");
  try {
    const YAML::Node root = YAML::LoadFile(file.string());
    if (!root.IsMap()) reject(root, "expected keys with values");
    EtcdConfig config;
    for (const auto& entry : root) read_key(entry.first, entry.second, absolute(file).parent_path(), config);
    if (config.endpoints.empty() || config.endpoints.size() > kMaxEndpoints) {
      reject(root, fmt::format("give 1 to {} endpoints", kMaxEndpoints));
    }
    if (config.cert_file.empty() != config.key_file.empty())
      reject(root, "give both cert_file and key_file, or neither");
    if (config.user.empty() != config.password.empty()) {
      reject(root, "give both a user and a password_file with the password on its first line, or neither");
    }
    if (!config.user.empty() && !std::ranges::all_of(config.endpoints, is_private)) {
      reject(root["endpoints"], "a password leaves this machine only over https");
    }
    return config;
  } catch (const YAML::Exception& error) {
    if (dynamic_cast<const YAML::BadFile*>(&error) != nullptr) throw_if_shortage(file.native());
    throw InputError(fmt::format("{}:{}: {}", file.string(), std::max(error.mark.line, 0) + 1, error.msg));
  }
}

}  // namespace ranpool::membership
