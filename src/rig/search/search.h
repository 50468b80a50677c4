#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "rig/search/verdict.h"

/// The fault search: plays random schedules in the simulator, and judges each by its history.
namespace ranpool::rig::search {

/// The kinds of schedule.
enum class Family : std::uint8_t {
  kFaults,     ///< every kind of event in a small network, with server crashes one at a time
  kDisasters,  ///< also reboots, crashes together and power cuts
  kSurges,     ///< surges and one death, in a network from the whole documented range
  kStale,      ///< changes of the map that some do not hear of, and replays with reboots and wrong clocks
  kLedger,     ///< restored, cloned and replaced nodes
  kFull,       ///< a late surge and one death, in a pool whose lasting load uses the margins
};
inline constexpr std::array<std::string_view, 6> kFamilyNames = {"faults", "disasters", "surges",
                                                                 "stale",  "ledger",    "full"};

/// Takes away events for as long as the scenario fails in the same way.
Failure shrink(Failure failure);

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t schedules = 1000;
  int threads = 1;
  std::size_t max_failures = 10;  ///< no schedule is begun after this many
  std::vector<std::string> overrides;
  /// Seeds are dealt to them in turn, so one more would change what every seed means.
  std::vector<Family> families = {Family::kFaults, Family::kDisasters, Family::kSurges, Family::kStale,
                                  Family::kLedger};
  bool power_cuts = false;   ///< every schedule ends in one
  double mixed_share = 0.4;  ///< of schedules in which each carrier is drawn by itself
  /// Of schedules but surges, in which ACKs wait for a sound disk. It is 0 since such a disk can hide the
  /// loss of a last copy. Raise it to search `pool.ack_after: disk` (journal/ack-after-disk.md).
  double disk_share = 0;
  /// Called on the schedule's own thread, before it is played.
  std::function<void(std::uint64_t seed)> on_begin;
};

struct Result {
  Coverage coverage;
  std::vector<Failure> failures;  ///< by seed
};

/// Schedule `seed` as it reads back from a file, so that a replay is exact. Throws InputError at a bad
/// override.
Scenario schedule(std::uint64_t seed, const Options& options = {});

Result run(const Options& options);

}  // namespace ranpool::rig::search
