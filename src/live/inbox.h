#pragma once

#include <span>
#include <vector>

#include "live/environment.h"
#include "live/receiver.h"
#include "node/node.h"
#include "node/seal.h"

namespace ranpool::live {

/// One batch of datagrams, received and verified. It holds them until the next `fill`.
class Inbox {
 public:
  explicit Inbox(const Environment& environment);

  /// False if nothing had arrived. Arrival times are true air time.
  bool fill(node::Sealer& sealer, const Timebase& timebase);

  std::span<const node::Datagram> datagrams() const { return datagrams_; }
  int rejected() const { return rejected_; }
  /// Whether the batch was full, so that more may be waiting.
  bool was_full() const { return was_full_; }

 private:
  Mapping buffers_;
  Receiver receiver_;
  std::vector<node::Datagram> datagrams_;
  int rejected_ = 0;
  bool was_full_ = false;
};

}  // namespace ranpool::live
