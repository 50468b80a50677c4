#include "config/deployment.h"

#include "config/feasible.h"
#include "config/keys.h"
#include "config/reading.h"
#include "protocol/placement.h"

namespace ranpool::config {
namespace {

Deployment parse(const std::string& yaml, const std::filesystem::path& file, bool is_to_run) {
  Deployment deployment;
  std::vector<std::string> names;
  deployment_keys(deployment, form::lister(names));
  Values values;
  add_known(Value::parse(yaml, file.string(), true), names, values);

  protocol::Settings& settings = deployment.settings;
  settings.uppers = 0;
  deployment_keys(deployment, form::reader(values));
  complete(values, file.parent_path(), deployment, {});
  if (is_to_run) {
    check_sizes(deployment, values);
    check_timing(settings, values);
  }
  if (!settings.site_weights.empty() && std::ssize(settings.site_weights) != settings.sites) {
    values.at("pool.site_weights")
        .fail(fmt::format("there are {} weights for {} sites", settings.site_weights.size(), settings.sites));
  }
  settings.site_shards = protocol::Placement(settings).shards();
  return deployment;
}

}  // namespace

Deployment read_deployment(const std::filesystem::path& folder) {
  return read_deployment_file(folder / kDeploymentFile);
}

Deployment read_deployment_file(const std::filesystem::path& file) {
  return parse_deployment(read_file(file, "configuration"), file);
}

Deployment parse_deployment(const std::string& yaml, const std::filesystem::path& file) {
  return parse(yaml, file, true);
}

Deployment parse_past_deployment(const std::string& yaml, const std::filesystem::path& file) {
  return parse(yaml, file, false);
}

std::string deployment_yaml(const Deployment& deployment) {
  form::Entries entries;
  deployment_keys(deployment, form::writer(entries));
  // Stored configurations are compared as text, and those of 0.7.1 lack these keys.
  std::erase(entries, form::Entries::value_type("pool.ack_after", "memory"));
  std::erase(entries, form::Entries::value_type("pool.shared_storage", "false"));
  return form::to_yaml(entries);
}

}  // namespace ranpool::config
