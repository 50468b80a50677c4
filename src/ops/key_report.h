#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace prometheus {
struct MetricFamily;
}

namespace ranpool::ops {

/// What a node's metrics say of its keys.
struct KeyReport {
  NodeId node;
  std::int64_t version = 0;
  std::string digest;
  bool refuses_file = false;
};

void add_key_metrics(const std::vector<KeyReport>& reports, std::vector<prometheus::MetricFamily>& families);
/// From the text of /metrics.
std::optional<KeyReport> find_key_report(const std::string& metrics, NodeId node);

}  // namespace ranpool::ops
