#pragma once

#include "protocol/block_table.h"

namespace ranpool::spool {

/// What the spool knows of a held block.
struct Entry : protocol::BlockEntry {
  Buffer bytes;
  protocol::AttemptId attempt;  ///< its latest
  bool at_mark = false;
  protocol::Snr snr;  ///< not kept on the disk

  protocol::ListHook spool_hook;
  Nanos spool_due = 0;
  bool is_hosts = false;  ///< it is in one of the host's queues, and changes only under their lock

  protocol::Copy as_copy() const { return {id, attempt, at_mark, snr}; }
};

using Queue = protocol::List<Entry, &Entry::spool_hook>;

}  // namespace ranpool::spool
