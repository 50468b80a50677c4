#pragma once

#include <spdlog/common.h>

namespace ranpool::ops {

/// Writes a log to a descriptor, on a thread of its own. A line is out when its call returns, unless the
/// reader has stalled: nobody waits for that. Lines then queue up to a bound, and the rest are counted. A
/// reader that has gone raises no SIGPIPE.
spdlog::sink_ptr make_queued_sink(int descriptor);

}  // namespace ranpool::ops
