#include <gmock/gmock.h>

#include <fstream>

#include "rig/scenario/keys.h"

namespace ranpool::rig {
namespace {

const std::filesystem::path kSource = RANPOOL_SOURCE_DIR;

TEST(Shipped, EveryScenarioLoadsAndReadsBackTheSame) {
  int files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kSource / "scenarios")) {
    if (entry.path().extension() != ".yaml") continue;
    const std::string yaml = to_yaml(load_scenario(entry.path()));
    EXPECT_EQ(to_yaml(parse_scenario(yaml)), yaml) << entry.path();
    ++files;
  }
  EXPECT_GT(files, 5);
}

TEST(Shipped, TheManualHasEveryKeyWithItsDefault) {
  std::stringstream manual;
  manual << std::ifstream(kSource / "docs/scenarios.md").rdbuf();
  std::string text = manual.str();
  std::erase(text, '`');
  Scenario defaults;
  defaults.settings.uppers = 0;
  std::vector<std::pair<std::string, std::string>> entries;
  scenario_keys(defaults, form::writer(entries));
  for (const auto& [name, value] : entries) {
    const std::string row = fmt::format("| {} | {} |", name, value);
    EXPECT_NE(text.find(row), std::string::npos) << "docs/scenarios.md lacks " << row;
  }
}

}  // namespace
}  // namespace ranpool::rig
