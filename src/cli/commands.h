#pragma once

#include <CLI/CLI.hpp>

namespace ranpool::cli {

enum ExitStatus : int { kOk = 0, kBroken = 1, kBadInput = 2, kCouldNotRun = 3, kReplaced = 4 };

// Each adds its subcommands, whose callbacks set `status` or throw.
void add_run_command(CLI::App& app, ExitStatus& status);
void add_node_commands(CLI::App& app, ExitStatus& status);
void add_salvage(CLI::App& app, ExitStatus& status);
void add_pool_commands(CLI::App& app);
void add_key_commands(CLI::App& app, ExitStatus& status);
void add_operator_commands(CLI::App& app);
void add_codec_commands(CLI::App& app, ExitStatus& status);
void add_receive_command(CLI::App& codec, ExitStatus& status);
void add_vectors_command(CLI::App& codec);
void add_bench_commands(CLI::App& app);
void add_bench_server_command(CLI::App& bench);
void add_check_commands(CLI::App& app, ExitStatus& status);
void add_scenario_command(CLI::App& app);
void add_simulate(CLI::App& app, ExitStatus& status);
void add_search(CLI::App& app, ExitStatus& status);
void add_size(CLI::App& app, ExitStatus& status);
void add_capacity(CLI::App& app, ExitStatus& status);

inline void add_commands(CLI::App& app, ExitStatus& status) {
  add_run_command(app, status);
  add_node_commands(app, status);
  add_salvage(app, status);
  add_pool_commands(app);
  add_key_commands(app, status);
  add_operator_commands(app);
  add_codec_commands(app, status);
  add_bench_commands(app);
  add_check_commands(app, status);
  add_scenario_command(app);
  add_simulate(app, status);
  add_search(app, status);
  add_size(app, status);
  add_capacity(app, status);
}

}  // namespace ranpool::cli
