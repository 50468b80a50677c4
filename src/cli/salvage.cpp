#include "daemon/salvage.h"
#include "daemon/applied.h"

#include <fmt/core.h>

#include "cli/commands.h"
#include "daemon/folder.h"

namespace ranpool::cli {

void add_salvage(CLI::App& app, ExitStatus& status) {
  struct Options {
    daemon::NodeOptions heir;
    int index = 0;
    std::filesystem::path from;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("salvage", "Give a dead server's spool to a stopped server, which delivers it");
  command->footer("Example:\n  ranpool salvage /var/lib/ranpool 0 --from /mnt/old-disk/spool/server-3");
  command->add_option("DIR", options->heir.folder, "The folder that `ranpool configure` wrote")->required();
  command->add_option("N", options->index, "The number of the server on this host that takes the blocks")
      ->required()
      ->check(CLI::Range(0, NodeId::kMaxIndex));
  command->add_option("--from", options->from, "The dead server's spool folder, which is left as it is")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("--spool", options->heir.spool, "The --spool of server N, if it has one")
      ->check(CLI::ExistingDirectory);
  command->callback([options, &status] {
    daemon::NodeOptions& heir = options->heir;
    heir.node = NodeId::server(options->index);
    config::Deployment deployment = config::read_deployment(heir.folder);
    daemon::take_applied(deployment, heir.folder);
    const daemon::Salvage result =
        daemon::salvage(options->from, heir, deployment.settings,
                        live::read_timing(heir.folder / daemon::kAddressBookFile).epoch);
    for (const std::string& trouble : result.troubles) fmt::print(stderr, "ranpool: {}\n", trouble);
    fmt::print("Copied {} blocks into {}.\n", result.blocks, daemon::spool_folder(heir).string());
    if (result.blocks > 0) fmt::print("Start {} to deliver them.\n", heir.node.name());
    if (!result.troubles.empty()) status = kBroken;
  });
}

}  // namespace ranpool::cli
