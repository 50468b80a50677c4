#pragma once

#include <cstddef>
#include <vector>

namespace ranpool::connector {

/// The carrier of each of the gNB's cells, from `du::Client::cells`. A removed cell leaves one of no PRBs.
template <typename Cell>
std::vector<std::size_t> carriers_in_use(const std::vector<Cell>& cells) {
  std::vector<std::size_t> carriers;
  for (std::size_t carrier = 0; carrier < cells.size(); ++carrier) {
    if (cells[carrier].prbs > 0) carriers.push_back(carrier);
  }
  return carriers;
}

}  // namespace ranpool::connector
