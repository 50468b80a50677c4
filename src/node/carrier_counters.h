#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <optional>

namespace ranpool::node {

/// What one node has seen of one carrier. One writer, and any readers. Valid as zeroed shared memory.
class CarrierCounters {
 public:
  /// These numbers are stored.
  enum Count : std::uint8_t {
    // At its site.
    kUplinkPrbs,
    kRefusedPrbs,
    kMissedPrbs,
    kFirstTries,
    kFirstTryFailures,
    // At its upper node.
    kDeliveredBytes,
    kSnrBlocks,
    kSnrMicroDb,
    kDownlinkSlots,
    kDownlinkBlank,
    kDownlinkPrbs,
    kDownlinkBytes,
    kCell,  ///< at its site, and no count: the carrier's cell when its last change was over
  };

  std::int64_t get(Count count) const { return values_[count].load(std::memory_order_relaxed); }
  void set(Count count, std::int64_t value) { values_[count].store(value, std::memory_order_relaxed); }
  void add(Count count, std::int64_t amount = 1) { set(count, get(count) + amount); }

  /// Of one block. Not a number is left out.
  void add_snr(float db) {
    if (std::isnan(db)) return;
    add(kSnrMicroDb, (static_cast<std::int64_t>(db * kMicro) - get(kSnrMicroDb)) /
                         std::min(get(kSnrBlocks) + 1, kSnrMemory));
    add(kSnrBlocks);
  }
  /// A moving mean. A sum would fall at a negative SNR, which a scraper takes for a restart.
  std::optional<double> snr_db() const {
    if (get(kSnrBlocks) == 0) return std::nullopt;
    return static_cast<double>(get(kSnrMicroDb)) / kMicro;
  }

 private:
  static constexpr std::int64_t kSnrMemory = 256;
  static constexpr double kMicro = 1e6;

  /// With room for more, so that a release can add some and keep the rest.
  std::array<std::atomic<std::int64_t>, 16> values_{};
};

}  // namespace ranpool::node
