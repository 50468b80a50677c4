#pragma once

#include <nlohmann/json.hpp>

#include "daemon/process_facts.h"
#include "rig/check/run_facts.h"

/// The parts of run.json that other files hold too.
namespace ranpool::rig {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FronthaulFacts, uplink_bytes, downlink_bytes, peak_queue_bytes, dropped,
                                   uplink_bytes_by_interval, peak_queue_bytes_by_interval,
                                   dropped_by_interval)
}  // namespace ranpool::rig
