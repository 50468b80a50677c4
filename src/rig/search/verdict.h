#pragma once

#include <array>
#include <optional>
#include <string>

#include "rig/scenario/scenario.h"

/// Whether one schedule passes. It is judged by its scenario alone, so a saved file is judged the same.
namespace ranpool::rig::search {

struct Failure {
  enum class Kind : std::uint8_t {
    kUnsafe,  ///< one of promises 1 to 4 broke, or the application was told of a loss that cannot have been
    kStuck,   ///< long after the last fault, blocks are left over or a site is not served
    kLate,    ///< promise 5 broke, in the run or in a surge, with nothing to blame that it does not cover
    kError,   ///< a node or the simulator threw
  };
  static constexpr std::array<std::string_view, 4> kKindNames = {"safety", "progress", "lateness", "error"};

  Kind kind = Kind::kError;
  std::string headline;  ///< has no figures, so that a smaller schedule can fail in the same way
  std::string details;
  Scenario scenario;
};

/// What a run or a search got through.
struct Coverage {
  std::uint64_t schedules = 0;
  std::uint64_t events = 0;
  std::uint64_t server_crashes = 0;
  std::uint64_t reboots = 0;
  std::uint64_t power_cuts = 0;
  std::uint64_t drains = 0;  ///< that ran to their end
  std::uint64_t map_changes = 0;
  std::uint64_t surges_judged = 0;
  std::uint64_t blocks_delivered = 0;
  std::uint64_t blocks_hedged = 0;
  std::uint64_t blocks_restored = 0;
  std::uint64_t blocks_in_doubt = 0;
  std::uint64_t blocks_named_lost = 0;
  // Only the witness counts these.
  std::uint64_t restores = 0;
  std::uint64_t replacements = 0;
  std::uint64_t adoptions = 0;
  std::uint64_t blocks_late = 0;
  std::uint64_t blocks_repeated = 0;
  std::uint64_t blocks_paged_for = 0;
  std::uint64_t blocks_unseen = 0;  ///< lost with no page
  std::uint64_t sites_moved = 0;
  std::uint64_t sites_taken_over = 0;
  std::uint64_t applies = 0;

  void merge(const Coverage& other);
};

/// Plays one scenario, and adds to `coverage`.
std::optional<Failure> judge(const Scenario& scenario, Coverage& coverage);

}  // namespace ranpool::rig::search
