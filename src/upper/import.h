#pragma once

#include <span>
#include <vector>

#include "upper/application.h"

namespace ranpool::upper {

/// A cursor that an application kept for a release before 0.7.0.
struct StoredCursor {
  UserId user = 0;
  Seq seq = 0;  ///< a place's own, or that of a user that was set aside
};

/// The first ledger of a site, from all of its cursors. Each is also a floor, so one that is too high drops
/// nothing: a copy below it is `recovered` as one that may repeat, unless the site was drained for the
/// upgrade. `epoch` is the pool's.
std::vector<Entry> imported_ledger(std::int64_t epoch, int site, std::span<const StoredCursor> cursors);

}  // namespace ranpool::upper
