#pragma once

#include "rig/check/run_context.h"

/// The checker. It shares no code with the protocol: it knows only the promises and what each node recorded.
namespace ranpool::rig {

/// Checks every carrier, on `threads` threads.
Findings check_carriers(const RunContext& run, int threads);

}  // namespace ranpool::rig
