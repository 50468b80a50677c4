#include "nr/modulation/channel_modes.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ranpool::nr {
namespace {

/// What the tracker's folded sum makes of one mode, in another.
float projection(const ChannelModes& modes, int combs, int prbs, int of, int on_to) {
  const int pilots = prbs * kPilotsPerPrb / combs;
  const auto at = [&](int pilot) {
    return modes.at_subcarriers[of * modes.stride + modes.lead + 2 * combs * pilot];
  };
  float sum = 0;
  for (int low = 0, high = pilots - 1; low <= high; ++low, --high)
    sum += (on_to % 2 == 0 ? at(low) + at(high) : at(low) - at(high)) *
           modes.at_pilots[low * ChannelModes::kMost + on_to];
  return sum;
}

// That holds only if they are even and odd in turn.
TEST(ChannelModes, AreOrthonormalWhenAWindowIsFolded) {
  // No weaker mode is used under 40 dB.
  constexpr float kWeakest = 1.5e-6F;
  for (const int combs : {1, 2}) {
    for (int spread = 0; spread < std::ssize(kDelaySpreads); ++spread) {
      for (int prbs = 1; prbs <= kDelaySpreads[spread].window_prbs; ++prbs) {
        const ChannelModes& modes = channel_modes(combs, spread, prbs);
        const auto count =
            static_cast<int>(std::ranges::count_if(modes.energy, [](float own) { return own > kWeakest; }));
        for (int pair = 0; pair < count * count; ++pair) {
          ASSERT_NEAR(projection(modes, combs, prbs, pair / count, pair % count),
                      pair / count == pair % count ? 1 : 0, 0.002)
              << combs << " combs, spread " << spread << ", " << prbs << " PRBs, modes " << pair / count
              << " and " << pair % count;
        }
      }
    }
  }
}

}  // namespace
}  // namespace ranpool::nr
