#pragma once

#include <algorithm>
#include <string>

#include "base/direction.h"
#include "base/time.h"

namespace ranpool::config {

using ranpool::Direction;

/// Which slots carry which direction, the same at every site.
struct Tdd {
  static constexpr std::size_t kLongestPattern = 80;
  /// A real cell's pattern repeats after this many slots.
  static constexpr std::size_t kCycle = 40;

  /// D, U or S for each slot from slot 0, repeating. A special slot (S) carries no data. Empty means both
  /// directions in every slot.
  std::string pattern;

  /// `slot` is not negative.
  bool carries(Direction direction, Slot slot) const {
    return pattern.empty() || pattern[static_cast<std::size_t>(slot) % pattern.size()] == letter(direction);
  }
  /// The direction's share of the slots.
  double share(Direction direction) const {
    if (pattern.empty()) return 1;
    return static_cast<double>(std::ranges::count(pattern, letter(direction))) /
           static_cast<double>(pattern.size());
  }
  bool is_standard() const {
    for (std::size_t slot = 0; slot < pattern.size(); ++slot) {
      if (pattern[slot] != pattern[(slot + kCycle) % pattern.size()]) return false;
    }
    return true;
  }
  bool operator==(const Tdd&) const = default;

 private:
  static char letter(Direction direction) { return direction == Direction::kUplink ? 'U' : 'D'; }
};

}  // namespace ranpool::config
