#pragma once

#include <cmath>
#include <initializer_list>

#include "base/random.h"
#include "base/time.h"

namespace ranpool::rig::search {

/// Draws that are the same with every standard library, unlike those of <random>'s distributions.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  bool chance(double probability) { return random_.uniform() < probability; }
  /// Both ends included.
  std::int64_t between(std::int64_t low, std::int64_t high) {
    return low + static_cast<std::int64_t>(random_() % static_cast<std::uint64_t>(high - low + 1));
  }
  int below(int count) { return static_cast<int>(between(0, count - 1)); }
  /// Every order of magnitude is as likely as any other.
  double scaled(double low, double high) { return low * std::pow(high / low, random_.uniform()); }
  /// The same, in whole microseconds.
  Nanos span(Nanos low, Nanos high) {
    return micros(std::llround(scaled(static_cast<double>(low), static_cast<double>(high)) / 1e3));
  }
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(static_cast<int>(choices.size()))];
  }

 private:
  Random random_;
};

}  // namespace ranpool::rig::search
