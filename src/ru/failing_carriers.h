#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "protocol/context.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// Finds a carrier that decodes nothing, which its site's sums would hide. A grant that held only noise is no
/// sign of that, since devices miss and skip grants, and noise passes for a preamble. But if several devices
/// that had something to send fall silent together, the carrier may be deaf (journal/unused-grants.md).
class FailingCarriers {
 public:
  /// Attempts in a row. A whole carrier's users fail some tens in a short fade.
  static constexpr int kFailures = 256;
  /// So many silent devices, within so long and with no block passed between them, count as failures.
  static constexpr std::size_t kCrowd = 4;
  static constexpr Nanos kTogether = millis(1000);
  /// A device that has used so many grants in a row is expected to use the next.
  static constexpr int kSteady = 8;
  /// A connected device that skips grants sends something more often than this.
  static constexpr Nanos kLongestPause = millis(30'000);

  explicit FailingCarriers(protocol::Context& context) : context_(context) { follow_cells(context.settings); }

  /// What was seen of a cell ends with it.
  void follow_cells(const protocol::Settings& settings);
  void on_outcome(const PlannedBlock& block, history::End end, bool was_silent);

 private:
  struct Silence {
    int rnti;
    Slot slot;
  };
  struct Device {
    int rnti = -1;
    std::uint8_t passes = 0;  ///< since it last skipped a grant, up to kSteady
    bool has_skipped = false;
    bool is_silent = false;
    Slot last_passed = 0;
  };
  struct Carrier {
    protocol::CellId cell = 0;
    int failures = 0;
    bool is_failing = false;
    Slot last_passed = slot_at(kLongAgo);
    /// The latest of each device, oldest first.
    boost::container::static_vector<Silence, kCrowd> silences;
    /// Those that have passed a block, by the low bits of their RNTIs. The latest has the place.
    std::array<Device, 64> devices;

    void add_pass(const phy::Pusch& pusch);
    /// Returns whether this makes a crowd.
    bool add_silence(const phy::Pusch& pusch);
  };

  void publish();

  protocol::Context& context_;
  std::array<Carrier, protocol::Settings::kMaxCarriersPerSite> carriers_{};
};

}  // namespace ranpool::ru
