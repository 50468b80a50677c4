#include "cli/scenario_argument.h"

#include <fmt/format.h>

#include <map>

#include "base/error.h"

namespace ranpool::cli {
namespace {

namespace fs = std::filesystem;

std::map<std::string, fs::path> shipped_scenarios() {
  std::error_code error;
  const fs::path home = fs::read_symlink("/proc/self/exe", error).parent_path();
  std::map<std::string, fs::path> found;
  // In a build folder, and installed.
  for (const fs::path& folder : {home / "scenarios", home.parent_path() / "share/ranpool/scenarios"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
      const fs::path& file = entry.path();
      if (file.extension() == ".yaml") found.emplace(file.stem(), file);
    }
  }
  return found;
}

fs::path find_scenario(const fs::path& given) {
  std::error_code error;
  // `ranpool run small --out small` makes a folder of that name.
  if (fs::exists(given, error) && !fs::is_directory(given, error)) return given;
  if (given.has_parent_path() && given.parent_path() != "scenarios") return given;
  const std::map<std::string, fs::path> shipped = shipped_scenarios();
  const auto found = shipped.find(given.extension() == ".yaml" ? given.stem() : given.filename());
  if (found != shipped.end()) return found->second;
  if (shipped.empty()) return given;
  std::vector<std::string> names;
  names.reserve(shipped.size());
  for (const auto& [name, file] : shipped) names.push_back(name);
  throw InputError(fmt::format("{}: cannot read the scenario: there is no such file. The shipped ones are {}",
                               given.string(), fmt::join(names, ", ")));
}

}  // namespace

void add_scenario_argument(CLI::App& command, fs::path& file) {
  command
      .add_option_function<std::string>(
          "SCENARIO", [&file](const std::string& given) { file = find_scenario(given); },
          "The scenario's YAML file, or the name of a shipped one, such as `small`")
      ->required();
}

}  // namespace ranpool::cli
