#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace ranpool::cli;
  try {
    CLI::App app("A Cloud-RAN baseband pool, with the rig that tests it.", "ranpool");
    app.set_version_flag("--version", RANPOOL_VERSION);
    app.require_subcommand(1);
    ExitStatus status = kOk;
    add_commands(app, status);
    // Last, or the commands would inherit it.
    app.footer("Example:\n  ranpool simulate crash --out runs/crash");
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? kOk : kBadInput;
    }
    return status;
  } catch (const ranpool::InputError& error) {
    fmt::print(stderr, "ranpool: {}\n", error.what());
    return kBadInput;
  } catch (const std::exception& error) {
    fmt::print(stderr, "ranpool: {}\n", error.what());
    return kCouldNotRun;
  }
}
