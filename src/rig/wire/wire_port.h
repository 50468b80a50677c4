#pragma once

#include "live/burst.h"
#include "live/ethernet.h"
#include "node/counters.h"
#include "rig/wire/wire.h"

namespace ranpool::rig {

/// The port of a process of sites, or of an upper node, on the wire.
class WirePort final : public live::EthernetPort {
 public:
  /// `wire` and `counters` outlive it. A thread that waits sleeps for `nap` and looks again.
  WirePort(const Wire& wire, NodeId node, node::Counters& counters, live::WallNanos nap, bool prefault);

  std::span<const live::Received> receive() override;
  bool has_more() const override { return has_more_; }
  void flush() override;
  void wait(live::WallNanos limit) override { live::sleep_for(std::min(limit, nap_)); }
  void discard() override;

 private:
  static constexpr std::size_t kBurst = 32;

  WirePort(const Wire& wire, const Wire::Queue& queue, node::Counters& counters, live::WallNanos nap,
           bool prefault);
  void add_frame(Bytes headers, Bytes rest) override;

  const Wire* wire_;
  node::Counters* counters_;
  live::WallNanos nap_;
  Ring incoming_;
  Ring outgoing_;
  FrameStore store_;
  live::Mapping copies_;
  live::Burst burst_;
  bool has_more_ = false;
  std::vector<Frame> unsent_;
};

}  // namespace ranpool::rig
