#pragma once

#include <vector>

#include "rig/check/run_facts.h"
#include "rig/launch/run_memory.h"

namespace ranpool::rig {

/// A counter summed over the nodes of one kind, and over their lives.
std::int64_t total(const RunMemory& memory, const protocol::Settings& settings, NodeKind kind,
                   node::Counter counter);

/// Prints a table with a row for each call, of what happened since the last.
class ProgressTable {
 public:
  /// The arguments outlive it.
  ProgressTable(const protocol::Settings& settings, const RunMemory& memory, double time_scale);

  void print_row(Nanos now, const std::vector<Fault>& faults);

 private:
  const protocol::Settings* settings_;
  const RunMemory* memory_;
  double time_scale_;
  Nanos last_time_ = 0;
  std::map<node::Counter, std::int64_t> last_totals_;
  int rows_ = 0;
};

}  // namespace ranpool::rig
