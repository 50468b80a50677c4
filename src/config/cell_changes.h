#pragma once

#include "config/shape.h"

namespace ranpool::config {

/// A cell that comes, goes or gets another width.
struct CellChange {
  std::string words;
  /// Digests of the cell with its width, by which a later change can be seen to undo this one.
  std::uint64_t from = 0;
  std::uint64_t to = 0;
};

/// At the sites that both have. `next` follows `last`.
std::vector<CellChange> cell_changes(const Shape& last, const Shape& next);

}  // namespace ranpool::config
