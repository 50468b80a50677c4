#pragma once

#include "launch/wire/wire.h"
#include "live/burst.h"
#include "live/ethernet.h"
#include "node/counters.h"

namespace ranpool::rig {

/// The two rings of one queue on the wire, and the memory for the frames that it sends.
class RingPort : public live::EthernetPort {
 public:
  bool has_more() const final { return has_more_; }
  void flush() override;
  void wait(live::WallNanos limit) final { live::sleep_for(std::min(limit, nap_)); }
  void discard() final;

 protected:
  static constexpr std::size_t kBurst = 32;

  /// `wire` and `counters` outlive it. A thread that waits sleeps for `nap` and looks again.
  RingPort(const Wire& wire, NodeId node, int queue, node::Counters& counters, live::WallNanos nap);

  /// Valid until the next call.
  std::span<const Frame> read_frames();
  /// Room for a frame that the next `flush` sends.
  std::uint8_t* new_frame(std::size_t size);

  const Wire* wire_;
  const Wire::Queue* queue_;
  Ring incoming_;
  std::vector<Frame> unsent_;

 private:
  node::Counters* counters_;
  live::WallNanos nap_;
  Ring outgoing_;
  FrameStore store_;
  std::array<Frame, kBurst> frames_;
  bool has_more_ = false;
};

/// The port of a process of sites, or of an upper node, on the wire.
class WirePort final : public RingPort {
 public:
  WirePort(const Wire& wire, NodeId node, node::Counters& counters, live::WallNanos nap, bool prefault)
      : RingPort(wire, node, 0, counters, nap),
        copies_((kBurst + 1) * wire.frame_bytes(), prefault),
        burst_(prefault) {}

  std::span<const live::Received> receive() override;
  void flush() override;

 private:
  void add_frame(Bytes headers, Bytes rest) override;

  live::Mapping copies_;
  live::Burst burst_;
};

}  // namespace ranpool::rig
