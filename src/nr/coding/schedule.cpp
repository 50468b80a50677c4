#include "nr/coding/schedule.h"

namespace ranpool::nr {

Schedule::Schedule(BaseGraph, std::uint64_t rows) {
  for (; rows != 0; rows &= rows - 1) rows_[count_++] = std::countr_zero(rows);
}

}  // namespace ranpool::nr
