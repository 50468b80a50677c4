#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>
#include <vector>

namespace ranpool::cli {

/// As `0-3, 7`.
inline std::string numbers_where(int count, const std::function<bool(int)>& holds) {
  const auto is_in = [&](int index) { return index < count && holds(index); };
  std::vector<std::string> runs;
  for (int last = 0; last < count; ++last) {
    if (!is_in(last)) continue;
    const int first = last;
    while (is_in(last + 1)) ++last;
    runs.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return fmt::format("{}", fmt::join(runs, ", "));
}

}  // namespace ranpool::cli
