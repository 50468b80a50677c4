#include "daemon/salvage.h"
#include "daemon/applied.h"

#include <fmt/core.h>

#include "base/error.h"
#include "cli/commands.h"
#include "daemon/folder.h"
#include "membership/map_store.h"

namespace ranpool::cli {
namespace {

// A server is silent until it has read its spool, and upper nodes wait only for one that is in service.
void require_in_service(const daemon::NodeOptions& heir, const protocol::Settings& settings) {
  const std::string name = heir.node.name();
  membership::State state = membership::State::kIn;
  try {
    const auto store = membership::open_store(heir.folder);
    membership::PoolMap pool_map = pool_map_of(*store, store->read({}), settings);
    pool_map.leave_out(live::read_address_book(heir.folder / daemon::kAddressBookFile).spares);
    state = pool_map.state(heir.node);
  } catch (const std::runtime_error& error) {
    // The disk may be readable only now.
    fmt::print(stderr, "ranpool: make sure that {} is in service, since the pool map cannot be read: {}\n",
               name, error.what());
  }
  if (state < membership::State::kDrained) return;
  throw InputError(fmt::format(
      "{0} is {1}, so the pool would not wait for its blocks. Run `ranpool pool add DIR {0}` first", name,
      name_of(state)));
}

}  // namespace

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
    require_in_service(heir, deployment.settings);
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
