#pragma once

#include "protocol/composer.h"

namespace ranpool::protocol {

/// Fronthaul datagrams that a job writes back to back, each with room for its tag, for the node to send later
/// without copying them.
class Train final : public Composer {
 public:
  /// The memory that a train needs beyond the `downlink_bytes` of its carriers.
  static std::size_t spare_bytes(const Settings& settings);
  /// Takes the first datagram, whose envelope is still to be written, off what `finish` returned.
  static MutableBytes pop(MutableBytes& datagrams);

  Train(const Settings& settings, MutableBytes memory);
  MutableBytes finish();

 private:
  MutableBytes take(MutableBytes datagram) override;

  MutableBytes memory_;
  std::size_t limit_;
  std::size_t used_ = 0;
};

}  // namespace ranpool::protocol
