#include "rig/launch/deployment.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "base/shortage.h"
#include "config/reading.h"
#include "history/digest.h"
#include "live/durable_file.h"
#include "rig/check/run_facts.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

// The digest shows whether anyone has edited the rest.
std::string with_heading(std::string_view yaml) {
  return fmt::format("# Written from scenario.yaml ({:016x}). Edit that, or delete it and edit this.\n{}",
                     history::digest({reinterpret_cast<const std::uint8_t*>(yaml.data()), yaml.size()}),
                     yaml);
}

std::string text_of_deployment(const fs::path& folder) {
  const fs::path file = folder / config::kDeploymentFile;
  return fs::exists(file) ? config::read_file(file, "configuration") : "";
}

bool is_edited(const std::string& text) {
  return !text.empty() && text != with_heading(std::string_view(text).substr(text.find('\n') + 1));
}

live::WallNanos epoch_in(const fs::path& folder) {
  return live::read_epoch(folder / kAddressBookFile).value_or(0);
}

std::optional<int> first_uppers(const fs::path& folder) {
  live::WallNanos epoch = 0;
  int uppers = 0;
  const fs::path path = folder / kFirstUppersFile;
  std::ifstream file(path);
  if (!file) throw_if_shortage(path.native());
  if (file >> epoch >> uppers && epoch == epoch_in(folder)) return uppers;
  return std::nullopt;
}

}  // namespace

void write_deployment(const fs::path& folder, const Scenario& scenario) {
  // Nodes that share the folder may be starting.
  live::replace_file(folder / config::kDeploymentFile, with_heading(deployment_yaml(scenario)),
                     live::unique_writer());
}

Scenario read_configured(const fs::path& folder) {
  Scenario scenario = load_scenario(folder / kScenarioFile);
  if (is_edited(text_of_deployment(folder)) &&
      deployment_yaml(config::read_deployment(folder)) != deployment_yaml(scenario)) {
    throw InputError(fmt::format(
        "{}: {} has been edited, and differs from {}. Delete the one that is not meant: only the rig's site, "
        "upper node and switch need a scenario",
        folder.string(), config::kDeploymentFile, kScenarioFile));
  }
  return scenario;
}

bool refresh_deployment(const fs::path& folder, const Scenario& scenario) {
  note_uppers(folder, scenario);
  const std::string text = text_of_deployment(folder);
  if (is_edited(text) || text == with_heading(deployment_yaml(scenario))) return false;
  write_deployment(folder, scenario);
  return true;
}

void note_uppers(const fs::path& folder, const Scenario& scenario) {
  if (first_uppers(folder)) return;
  live::replace_file(folder / kFirstUppersFile,
                     fmt::format("{} {}\n", epoch_in(folder), scenario.settings.uppers),
                     live::unique_writer());
}

void require_first_uppers(const fs::path& folder, const Scenario& scenario) {
  const int first = first_uppers(folder).value_or(scenario.settings.uppers);
  if (first == scenario.settings.uppers) return;
  throw InputError(
      fmt::format("this pool began with pool.uppers: {}, and `ranpool upper` cannot move cursors between "
                  "hosts. Put it back, or configure a new pool. If nothing was ever delivered, remove {}",
                  first, (folder / kFirstUppersFile).string()));
}

void refuse_planted_bug(const Scenario& scenario) {
  if (scenario.settings.planted_bug != protocol::PlantedBug::kNone)
    throw InputError("planted_bug breaks the promises on purpose, and cannot be deployed: set it to none");
}

void refuse_map_events(const Scenario& scenario) {
  if (std::ranges::any_of(scenario.events, forks, &Event::action))
    throw InputError("restore and replace events can only be simulated");
  if (std::ranges::any_of(scenario.events, is_of_the_map, &Event::action))
    throw InputError(
        "pool, cut_map and lag_map events can only be simulated: change a live map with `ranpool pool`");
}

bool events_touch_office(const Scenario& scenario) {
  const auto has_office_node = [](const std::vector<NodeId>& nodes) {
    return std::ranges::any_of(nodes, [](NodeId node) { return node.kind() != NodeKind::kSite; });
  };
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    if (event.action == Event::Action::kImpair) return event.links != Event::Links::kFronthaul;
    return event.action == Event::Action::kPartition && has_office_node(event.nodes) &&
           (event.from.empty() || has_office_node(event.from));
  });
}

}  // namespace ranpool::rig
