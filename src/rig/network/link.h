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

  /// A link that is slowed gets its rate back at a known time, and what is queued then goes at that rate.
  struct Rate {
    double gbps = 0;
    Nanos until = kNever;
    double later_gbps = gbps;
  };

  /// Nothing if more than `buffer_bytes` would be waiting.
  std::optional<Passage> carry(std::size_t bytes, Nanos now, const Rate& rate, std::size_t buffer_bytes) {
    const double picos_per_byte = 8 * kPicosPerNano / rate.gbps;
    const double later_picos_per_byte = 8 * kPicosPerNano / rate.later_gbps;
    // Picoseconds wrap every 213 days, so all times here are from the packet's arrival.
    const std::uint64_t arrival = static_cast<std::uint64_t>(now) * kPicosPerNano;
    const std::int64_t change = std::clamp<Nanos>(rate.until - now, 0, kLongestQueue) * kPicosPerNano;
    const auto bytes_between = [&](std::int64_t from, std::int64_t to) {
      const std::int64_t middle = std::clamp(change, from, to);
      return static_cast<double>(middle - from) / picos_per_byte +
             static_cast<double>(to - middle) / later_picos_per_byte;
    };
    std::uint64_t busy = busy_until_.load(std::memory_order_relaxed);
    for (;;) {
      const std::uint64_t ahead = busy - arrival;
      const auto start =
          static_cast<std::int64_t>(busy != kUnused && ahead < kLongestQueue * kPicosPerNano ? ahead : 0);
      const auto queued = static_cast<std::size_t>(bytes_between(0, start));
      if (queued > 0 && queued + bytes > buffer_bytes) return std::nullopt;
      const auto size = static_cast<double>(bytes);
      const double before = std::min(size, bytes_between(start, std::max(start, change)));
      const std::int64_t end =
          start + static_cast<std::int64_t>(before * picos_per_byte + (size - before) * later_picos_per_byte);
      if (busy_until_.compare_exchange_weak(busy, arrival + end, std::memory_order_relaxed))
        return Passage{now + end / kPicosPerNano, queued};
    }
  }

 private:
  // A short datagram takes less than a nanosecond of a terabit link.
  static constexpr std::int64_t kPicosPerNano = 1000;
  // Longer than the largest buffer takes on the slowest link.
  static constexpr Nanos kLongestQueue = millis(10'000'000);
  static constexpr std::uint64_t kUnused = std::uint64_t{1} << 63;
  std::atomic<std::uint64_t> busy_until_ = kUnused;
};

}  // namespace ranpool::rig
