#pragma once

#include "rig/launch/core_survey.h"

namespace ranpool::rig {

/// Finds which of two or more CPUs share a cache while other threads poll on them. It visits each in turn for
/// some tens of microseconds, times lines that it wrote on the earlier ones, and writes lines for the later
/// ones. The result is 0 for two CPUs that share a cache and 1 otherwise.
///
/// Without real-time priority, each visit would wait for milliseconds.
Distances probe_caches(const std::vector<int>& cpus);

}  // namespace ranpool::rig
