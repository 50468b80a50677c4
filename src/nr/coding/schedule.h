#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "nr/coding/decoder.h"

namespace ranpool::nr {

/// Which rows to run next, when to try the CRC, and when to give up. All go by how many of the 3 Z checks
/// that an iteration ran last failed: half of them for noise, and almost none once the block is decoded. The
/// constants are fitted to recorded decodings (journal/decoder-stopping.md and decoder-schedule.md). They
/// never decide whether a block passes.
class Schedule {
 public:
  /// Work is counted in edges: those of all `layers` rows, and of the core rows among them.
  Schedule(int z, int layers, int edges, int core_edges, const DecodeOptions& options)
      : options_(options),
        edges_(edges),
        core_edges_(core_edges),
        left_(options.max_iterations * edges),
        promising_(z / 4 + 8),
        checks_(3.0F * z),
        // The more rows are left out, the more it is worth trying without them.
        within_reach_(checks_ * std::min(0.2F, 0.125F + 0.005F * layers)),
        // Fewer checks give a noisier count, and at low rates the core rows are the last to show progress.
        allowance_(checks_ * (0.07F + 0.003F * layers) + 3 * std::sqrt(static_cast<float>(z))) {}

  /// After each iteration.
  void record(int failed) {
    const int before = std::exchange(failed_, failed);
    left_ -= core_only_ ? core_edges_ : edges_;
    // The core rows are a code of their own, which mends the last few errors without the others.
    const bool stalled = core_only_ && failed >= before;
    core_only_ = options_.stop_early && (left_ < edges_ || (failed < within_reach_ && !stalled));
    over_ = left_ < (core_only_ ? core_edges_ : edges_) || (options_.give_up && hopeless());
  }

  bool core_only() const { return core_only_; }
  bool over() const { return over_; }
  /// Trying the CRC costs about an eighth of an iteration.
  bool promising() const { return failed_ <= promising_; }
  /// The work so far, rounded up.
  int iterations() const { return divide_up(done(), edges_); }

 private:
  int done() const { return options_.max_iterations * edges_ - left_; }
  /// A block that will pass mends up to about a twentieth of its checks in each iteration.
  bool hopeless() const {
    return done() >= 2 * edges_ && failed_ > allowance_ + checks_ * 0.05F * left_ / edges_;
  }

  DecodeOptions options_;
  int edges_;
  int core_edges_;
  int left_;
  int promising_;
  float checks_;
  float within_reach_;
  float allowance_;
  int failed_ = 0;
  bool core_only_ = false;
  bool over_ = false;
};

}  // namespace ranpool::nr
