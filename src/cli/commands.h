#pragma once

#include <CLI/CLI.hpp>

namespace ranpool::cli {

enum ExitStatus : int { kOk = 0, kBroken = 1, kBadInput = 2, kCouldNotRun = 3 };

// Each adds its subcommands, whose callbacks set `status` or throw.

inline void add_commands([[maybe_unused]] CLI::App& app, [[maybe_unused]] ExitStatus& status) {}

}  // namespace ranpool::cli
