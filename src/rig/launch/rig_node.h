#pragma once

#include "daemon/node_options.h"

/// The nodes of the `ranpool` program. In a folder with a scenario they are daemons with the rig around them:
/// its devices, application, switch and disk faults. In one with only pool.yaml there is just the server.
namespace ranpool::rig {

/// As daemon::NodeProcess::run. It first upgrades what an earlier release left.
bool run_node(const daemon::NodeOptions& options);
std::string dry_run(const daemon::NodeOptions& options);

}  // namespace ranpool::rig
