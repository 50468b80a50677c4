#pragma once

#include <cstdint>

namespace ranpool::phy {

/// Keeps a core busy with arithmetic. It reads no clock while it works, so a core that is shared, stalled or
/// stopped takes longer, as it would over a real decoder.
class ArithmeticLoad {
 public:
  /// The first one in a process calibrates, which takes a few milliseconds.
  ArithmeticLoad();

  /// Does as much as takes this long on an undisturbed core.
  void run(double nanos);

 private:
  double steps_per_nano_;
  std::uint64_t state_ = 0;
};

}  // namespace ranpool::phy
