#pragma once

#include <nlohmann/json.hpp>

#include "rig/check/run_facts.h"

/// The parts of run.json that other files hold too.
namespace ranpool {

void to_json(nlohmann::json& json, const NodeId& id);
/// Throws InputError.
void from_json(const nlohmann::json& json, NodeId& id);

namespace rig {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FronthaulFacts, uplink_bytes, downlink_bytes, peak_queue_bytes, dropped,
                                   uplink_bytes_by_interval, peak_queue_bytes_by_interval,
                                   dropped_by_interval)
}  // namespace rig
}  // namespace ranpool
