#pragma once

#include <functional>

#include "history/stream.h"
#include "rig/gather/report_order.h"

namespace ranpool::rig {

struct RecordedLife {
  Life life = 0;
  Nanos last_act = kLongAgo;   ///< on the common clock
  bool without_state = false;  ///< it knew nothing of the life before
  Nanos first_act = kNever;    ///< the earliest time in its records
};

/// Writes one node's pieces as RUN_DIR/history/NODE, with `offset_of(life)` taken off every time.
std::vector<RecordedLife> join_pieces(const history::Stream& stream,
                                      const std::function<Nanos(Life)>& offset_of,
                                      const std::filesystem::path& run_dir, ReportOrder* order = nullptr);

}  // namespace ranpool::rig
