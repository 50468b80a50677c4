#pragma once

#include <prometheus/metric_family.h>

#include "ops/watched.h"

namespace ranpool::ops {

/// Appends the metrics that have a series for each carrier.
void add_carrier_metrics(const std::vector<Watched>& nodes, std::vector<prometheus::MetricFamily>& families);

}  // namespace ranpool::ops
