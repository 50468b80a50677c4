#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "protocol/settings.h"
#include "rig/air/air.h"

namespace ranpool::rig {

/// Threads that play the phones and the channel for one process's sites. For three peak cells that is more
/// work than the site's own, and on its thread the samples would leave late (journal/groups-of-carriers.md).
/// They poll, and the samples are those that the site's thread would have made.
class AirCrew {
 public:
  /// Each thread first calls `settle` with its number. `settings` outlives it.
  AirCrew(const AirConfig& config, const protocol::Settings& settings, int threads,
          const std::function<void(int)>& settle);

  /// As rig::make_radio. It begins on a wide block when it is first asked whether it `has_samples`. One
  /// thread uses all of the radios, which the crew outlives.
  std::unique_ptr<site::Radio> make_radio(Devices& devices);

 private:
  class Radio;
  struct alignas(64) Task final : Devices {
    Transmission transmission(const phy::Pusch& /*pusch*/) override { return {block, snr_db}; }
    void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t /*digest*/) override {}

    std::atomic<bool> is_done = true;
    site::UplinkSection section;
    std::vector<std::uint8_t> block;
    double snr_db = 0;
    std::vector<std::uint8_t> samples;
    std::unique_ptr<site::Radio> radio;
  };

  Task* find(const phy::Pusch& pusch);
  /// Null if all tasks are under way.
  Task* begin(const phy::Pusch& pusch, Transmission sent);
  void work(const std::stop_token& stop);

  AirConfig config_;
  const protocol::Settings& settings_;
  std::array<Task, 64> tasks_;  ///< used in turn
  alignas(64) std::atomic<std::size_t> begun_ = 0;
  alignas(64) std::atomic<std::size_t> taken_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace ranpool::rig
