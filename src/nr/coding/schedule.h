#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "nr/coding/graph.h"

namespace ranpool::nr {

/// The order in which an iteration runs the rows that received bits.
class Schedule {
 public:
  Schedule(BaseGraph graph, std::uint64_t rows);
  std::span<const std::uint8_t> rows() const { return {rows_.data(), count_}; }

 private:
  std::array<std::uint8_t, kMaxRows + 1> rows_;
  std::size_t count_ = 0;
};

}  // namespace ranpool::nr
