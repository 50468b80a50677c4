#pragma once

#include <span>

#include "rig/check/run_facts.h"

namespace ranpool::rig {

/// Makes one run's folder, fit for `report_run`, from copies of the folders of nodes that were started by
/// hand. Histories are put on one clock. Deaths are worked out from when each life was last heard. `events`
/// says, in the scenario's YAML, what else was done to the network. Throws InputError.
RunFacts gather(std::span<const std::filesystem::path> folders, const std::vector<std::string>& events,
                const std::filesystem::path& run_dir);

}  // namespace ranpool::rig
