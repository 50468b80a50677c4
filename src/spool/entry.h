#pragma once

#include "protocol/block_table.h"

namespace ranpool::spool {

/// What the spool knows of a held block.
struct Entry {
  protocol::CopyId id;
  Bytes bytes;
  protocol::Origin origin;
  protocol::AttemptId attempt;  ///< its latest
  bool at_mark = false;
  protocol::Snr snr;       ///< not kept on the disk
  bool is_hosts = false;   ///< it is in one of the host's queues, and changes only under their lock
  bool is_synced = false;  ///< kept up only where ACKs wait for it
  Nanos spool_due = 0;
  protocol::ListHook spool_hook;

  protocol::Copy as_copy() const { return {id, attempt, at_mark, snr, origin}; }
};

using Queue = protocol::List<Entry, &Entry::spool_hook>;

}  // namespace ranpool::spool
