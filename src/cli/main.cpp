#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/decimals.h"
#include "live/system.h"

namespace {

bool is_want_of_memory(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
         (system != nullptr && system->code() == std::errc::not_enough_memory);
}

void tell_of_address_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  std::fprintf(stderr,
               "ranpool: `ulimit -v` allows %.3g GB of addresses, and each node reserves far more than it "
               "ever uses. Lift that limit, and limit real memory instead, as with systemd's MemoryMax\n",
               static_cast<double>(limit.rlim_cur) / (1 << 30));
}

int run(int argc, char** argv) {
  using namespace ranpool::cli;
  try {
    CLI::App app("A Cloud-RAN baseband pool, with the rig that tests it.", "ranpool");
    app.set_version_flag("--version", RANPOOL_VERSION);
    app.require_subcommand(1);
    ExitStatus status = kOk;
    add_commands(app, status);
    read_decimals(app);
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
    if (is_want_of_memory(error)) tell_of_address_limit();
    return dynamic_cast<const ranpool::ReplacedError*>(&error) != nullptr ? kReplaced : kCouldNotRun;
  }
}

}  // namespace

int main(int argc, char** argv) {
  ranpool::live::reserve_standard_descriptors();
  const int status = run(argc, argv);
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  if (status != ranpool::cli::kOk) return status;
  std::fputs("ranpool: cannot write the output\n", stderr);
  return ranpool::cli::kCouldNotRun;
}
