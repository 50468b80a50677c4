#pragma once

#include <cstdint>
#include <limits>

namespace ranpool {

/// SplitMix64's finaliser over two words: derives independent seeds from one seed and a label.
constexpr std::uint64_t mix(std::uint64_t seed, std::uint64_t label) {
  std::uint64_t z = seed + (label + 1) * 0x9E3779B97F4A7C15ULL;
  z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9ULL;
  z = (z ^ (z >> 27)) * 0x94D049BB133111EBULL;
  return z ^ (z >> 31);
}

/// A generator for <random>'s distributions. One word of state, so it is free to seed per block and can
/// live in shared memory.
class Random {
 public:
  using result_type = std::uint64_t;
  constexpr explicit Random(std::uint64_t seed = 0) : state_(mix(seed, 0)) {}
  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  constexpr result_type operator()() { return mix(state_ += 0x9E3779B97F4A7C15ULL, 0); }
  /// In [0, 1).
  constexpr double uniform() { return static_cast<double>((*this)() >> 11) * 0x1.0p-53; }

 private:
  std::uint64_t state_;
};

}  // namespace ranpool
