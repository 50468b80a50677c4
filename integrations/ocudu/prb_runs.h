#pragma once

#include <bitset>
#include <cstddef>

namespace ranpool::connector {

/// Calls `visit(first, count, before)` for each run of PRBs, where `before` counts those of the earlier runs.
template <std::size_t kPrbs, typename Visit>
void for_each_run(const std::bitset<kPrbs>& prbs, const Visit& visit) {
  std::size_t before = 0;
  for (std::size_t first = 0, end = 0; first < kPrbs; first = ++end) {
    while (end < kPrbs && prbs[end]) ++end;
    if (end > first) visit(first, end - first, before);
    before += end - first;
  }
}

}  // namespace ranpool::connector
