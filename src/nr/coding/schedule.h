#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "nr/coding/decoder.h"
#include "nr/coding/graph.h"

namespace ranpool::nr {

/// Which rows to run next, when to try the CRC, and when to give up. All go by how many checks the latest
/// core rows found failed: half of them for noise, and almost none once the block is decoded. The constants
/// are fitted to recorded decodings (journal/decoder-stopping.md, decoder-schedule.md and decoder-ending.md).
/// They never decide whether a block passes.
class Schedule {
 public:
  /// Work is counted in edges: those of all `layers` rows, and of the core rows among them.
  Schedule(int z, int layers, int edges, int core_edges, const DecodeOptions& options)
      : options_(options),
        edges_(edges),
        core_edges_(core_edges),
        left_(options.max_iterations * edges),
        z_(z),
        has_extensions_(layers > kCoreRows),
        // The more rows are left out, the more it is worth trying without them.
        within_reach_(3.0F * z * std::min(0.2F, 0.125F + 0.005F * layers)),
        // Fewer checks give a noisier count, and at low rates the core rows are the last to show progress.
        allowance_(3.0F * z * (0.07F + 0.003F * layers) + 3 * std::sqrt(static_cast<float>(z))),
        // A block that will pass mends up to about a twentieth of its checks in each iteration.
        mended_by_edge_(3.0F * z * 0.05F / edges) {}

  /// Before each iteration. Returns whether it has only the core rows.
  bool begin_iteration() {
    const bool leaves_out = core_only_ || (done() > 0 && !has_extensions_);
    left_ -= core_only_ ? core_edges_ : edges_;
    return leaves_out;
  }

  /// After each core row.
  void record_row(int failed) { latest_ = {failed, latest_[0], latest_[1], latest_[2]}; }

  void end_iteration() {
    const int failed = latest_[0] + latest_[1] + latest_[2];
    const int before = std::exchange(failed_, failed);
    // The core rows are a code of their own, which mends the last few errors without the others.
    const bool stalled = core_only_ && failed >= before;
    core_only_ = options_.stop_early && (left_ < edges_ || (failed < within_reach_ && !stalled));
    over_ = left_ < (core_only_ ? core_edges_ : edges_) || (options_.give_up && hopeless());
  }

  bool over() const { return over_; }
  /// Trying the CRC costs about an eighth of an iteration.
  bool promising() const { return latest_[0] + latest_[1] + latest_[2] <= z_ / 4 + 8; }
  /// The same where it can be tried again after any row.
  bool nearly_done() const { return latest_[0] + latest_[1] <= z_ / 16 + 3; }
  int failed_in_core() const { return latest_[0] + latest_[1] + latest_[2] + latest_[3]; }
  /// The work so far, rounded up.
  int iterations() const { return divide_up(done(), edges_); }

 private:
  int done() const { return options_.max_iterations * edges_ - left_; }
  bool hopeless() const { return done() >= 2 * edges_ && failed_ > allowance_ + mended_by_edge_ * left_; }

  DecodeOptions options_;
  int edges_;
  int core_edges_;
  int left_;
  int z_;
  bool has_extensions_;
  float within_reach_;
  float allowance_;
  float mended_by_edge_;
  std::array<int, kCoreRows> latest_{};
  int failed_ = 0;  ///< in the last three rows of the last iteration
  bool core_only_ = false;
  bool over_ = false;
};

}  // namespace ranpool::nr
