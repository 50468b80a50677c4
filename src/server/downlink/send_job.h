#pragma once

#include "protocol/train.h"
#include "server/jobs.h"

namespace ranpool::server {

/// Seals and sends some of a large carrier's datagrams once they are due, on whichever core is free. On the
/// shard, one such carrier's would take most of a slot. See journal/groups-of-carriers.md.
struct SendJob final : ServerJob {
  /// So that several cores share a burst, and each sends whole trains.
  static constexpr std::size_t kMostBytes = 48 << 10;

  Nanos prepare(phy::Phy& /*phy*/) override { return 0; }
  Nanos run_task(int /*task*/, phy::Phy& /*phy*/) override {
    for (MutableBytes rest = datagrams; !rest.empty(); ++sent)
      courier->send(envelope, protocol::Train::pop(rest));
    courier->flush();
    return 0;
  }
  Nanos finish(phy::Phy& /*phy*/) override { return 0; }

  node::Envelope envelope;
  MutableBytes datagrams;  ///< a part of a protocol::Train
  Buffer memory;           ///< which that lies in
  int sent = 0;
};

}  // namespace ranpool::server
