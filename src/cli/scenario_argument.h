#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

namespace ranpool::cli {

/// The argument SCENARIO: a file, or if there is none a shipped scenario, as `small`, `small.yaml` or
/// `scenarios/small.yaml`.
void add_scenario_argument(CLI::App& command, std::filesystem::path& file);

}  // namespace ranpool::cli
