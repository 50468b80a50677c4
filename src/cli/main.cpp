#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/error.h"
#include "cli/commands.h"

namespace {

int run(int argc, char** argv) {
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
    std::fprintf(stderr, "ranpool: %s\n", error.what());
    return kBadInput;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "ranpool: %s\n", error.what());
    return kCouldNotRun;
  }
}

}  // namespace

int main(int argc, char** argv) {
  const int status = run(argc, argv);
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  if (status != ranpool::cli::kOk) return status;
  std::fputs("ranpool: cannot write the output\n", stderr);
  return ranpool::cli::kCouldNotRun;
}
