#pragma once

#include <scheduler/slicing/ran_slice_candidate.h>

#include "pool.h"

namespace ranpool::connector {

/// One turn of a slice at granting PUSCHs in a slot, with no more PRBs than the pool will take.
class Narrowed final : public ocudu::ul_ran_slice_candidate {
 public:
  Narrowed(const ocudu::ul_ran_slice_candidate& slice, Pool& pool);
  /// After the turn, which may have been a copy's.
  void settle();

 private:
  Pool& pool_;
  unsigned before_;
};

}  // namespace ranpool::connector
