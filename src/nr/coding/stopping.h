#pragma once

#include <cmath>

namespace ranpool::nr {

/// When to try the CRC, and when to give up. Both go by how many of the 3 Z checks that an iteration ran last
/// failed: half of them for noise, and almost none once the block is decoded. The constants are fitted to
/// recorded decodings (journal/decoder-stopping.md). They decide only when to stop, never whether a block
/// passes.
class StoppingRule {
 public:
  StoppingRule(int z, int layers)
      : promising_(z / 5 + 15),
        checks_(3.0F * z),
        // Fewer checks give a noisier count, and at low rates the core rows are the last to show progress.
        allowance_(checks_ * (0.085F + 0.003F * layers) + 3 * std::sqrt(static_cast<float>(z))) {}

  /// Trying the CRC costs about an eighth of an iteration.
  bool promising(int failed) const { return failed <= promising_; }

  /// A block that will pass mends up to about a twentieth of its checks in each iteration.
  bool hopeless(int failed, int done, int left) const {
    return done >= 2 && failed > allowance_ + checks_ * 0.05F * left;
  }

 private:
  int promising_;
  float checks_;
  float allowance_;
};

}  // namespace ranpool::nr
