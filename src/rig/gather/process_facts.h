#pragma once

#include "daemon/process_facts.h"
#include "rig/check/facts_json.h"

namespace ranpool::rig {

using daemon::kFactsFolder;
using daemon::ProcessFacts;

/// All in FOLDER/facts. Throws InputError.
std::vector<ProcessFacts> read_process_facts(const std::filesystem::path& folder);

}  // namespace ranpool::rig
