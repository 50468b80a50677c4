#include "nr/coding/routes.h"

#include <algorithm>

namespace ranpool::nr {
namespace {

// The punctured columns start with no information, and a row that holds both can do nothing until others
// have given them some. So those rows wait, and the core rows, which have the last word on the message, go
// last. This saves about a fifth of the iterations of the standard's order.
constexpr std::array<std::uint8_t, row_count(BaseGraph::k1)> kOrder1 = {
    45, 44, 43, 42, 41, 40, 39, 38, 37, 36, 35, 34, 33, 32, 31, 30, 29, 28, 27, 26, 25, 24, 23,
    22, 21, 20, 18, 17, 16, 14, 13, 10, 6,  1,  4,  19, 7,  15, 5,  12, 11, 9,  8,  3,  2,  0};
constexpr std::array<std::uint8_t, row_count(BaseGraph::k2)> kOrder2 = {
    41, 40, 39, 38, 37, 36, 35, 34, 33, 32, 31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21,
    20, 18, 17, 16, 15, 14, 11, 12, 6,  9,  7,  4,  8,  19, 13, 5,  10, 1,  2,  0,  3};

std::span<const std::uint8_t> order_of(BaseGraph graph) {
  if (graph == BaseGraph::k1) return kOrder1;
  return kOrder2;
}

}  // namespace

void Routes::plan(const Code& code, std::uint64_t used, int stride) {
  const Graph& graph = lifted_graph(code);
  const int column_total = shared_columns(code.graph);
  const auto between = [z = code.z](int rotation, int shift) {
    return shift - rotation + (shift < rotation ? z : 0);
  };

  struct Column {
    int buffer = 0;
    int rotation = 0;
    int first_use = kSize;
    int last_use = 0;
  };
  std::array<Column, kMaxSharedColumns> columns;
  int index = 0;
  row_total = 0;
  for (const std::uint8_t row : order_of(code.graph)) {
    if ((used >> row & 1) == 0) continue;
    row_order[row_total++] = {row, static_cast<std::uint8_t>(graph.row(row).size())};
    for (const Edge edge : graph.row(row)) {
      Column& column = columns[edge.column];
      const int pair = column_total + 2 * edge.column;
      from[index] = (pair + column.buffer) * stride;
      column.buffer ^= 1;
      to[index] = (pair + column.buffer) * stride;
      first_turn[index] = turn[index] = between(column.rotation, edge.shift);
      column.rotation = edge.shift;
      column.first_use = std::min(column.first_use, index);
      column.last_use = index++;
    }
  }

  first_exit = index;
  for (int i = 0; i < column_total; ++i, ++index) {
    const Column& column = columns[i];
    from[column.first_use] = to[column.last_use] = from[index] = i * stride;
    turn[column.first_use] = between(column.rotation, first_turn[column.first_use]);
    first_turn[index] = turn[index] = between(column.rotation, 0);
  }
}

const Routes& RouteCache::find(const Code& code, std::uint64_t used, int stride) {
  if (size_ == kCapacity) {
    slots_.fill({});
    size_ = 0;
  }
  const std::uint64_t key = used << 16 | code.z << 2 | static_cast<int>(code.graph);
  for (std::size_t at = key * 0x9E3779B97F4A7C15ULL >> (64 - kSlotBits);; at = (at + 1) % slots_.size()) {
    Slot& slot = slots_[at];
    if (slot.key == 0) {
      slot = {key, static_cast<std::uint16_t>(stride), size_++};
      routes_[slot.index].plan(code, used, stride);
    }
    if (slot.key == key && slot.stride == stride) return routes_[slot.index];
  }
}

}  // namespace ranpool::nr
