#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace ranpool::rig {

/// One direction of a link with a drop-tail queue in front of it. Its whole state is the time until which
/// it is busy, so any threads may share it.
class alignas(64) Link {
 public:
  struct Passage {
    Nanos leaves = 0;        ///< when the last bit is on the wire
    std::size_t queued = 0;  ///< bytes that were ahead of it
  };

  /// Nothing if more than `buffer_bytes` would be waiting.
  std::optional<Passage> carry(std::size_t bytes, Nanos now, double gbps, std::size_t buffer_bytes) {
    const double picos_per_byte = 8 * kPicosPerNano / gbps;
    const auto own = static_cast<std::int64_t>(static_cast<double>(bytes) * picos_per_byte);
    const std::int64_t arrival = now * kPicosPerNano;
    std::int64_t busy = busy_until_.load(std::memory_order_relaxed);
    for (;;) {
      const std::int64_t start = std::max(busy, arrival);
      const auto queued = static_cast<std::size_t>(static_cast<double>(start - arrival) / picos_per_byte);
      if (queued > 0 && queued + bytes > buffer_bytes) return std::nullopt;
      if (busy_until_.compare_exchange_weak(busy, start + own, std::memory_order_relaxed))
        return Passage{(start + own) / kPicosPerNano, queued};
    }
  }

 private:
  // A short datagram takes less than a nanosecond of a terabit link.
  static constexpr std::int64_t kPicosPerNano = 1000;
  std::atomic<std::int64_t> busy_until_ = kLongAgo;
};

}  // namespace ranpool::rig
