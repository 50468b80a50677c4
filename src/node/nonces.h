#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.h"

namespace ranpool::node {

/// What makes one sealing unlike any other. `salt` picks a subkey, and under that the other two are the fixed
/// field and the invocation field of NIST SP 800-38D's deterministic construction (8.2.1).
struct Nonce {
  std::uint64_t salt = 0;
  std::uint16_t series = 0;
  std::uint32_t count = 0;
};

/// Deals out series of nonces to the threads of one process, each series once. They share a salt so that a
/// receiver needs one subkey for the process, and not one for each thread. Any threads may use it at once.
class NonceSource {
 public:
  static constexpr std::uint64_t kLongestSeries = std::uint64_t{1} << 32;

  /// With a random salt, so that lives need agree on nothing, and no file or clock is trusted.
  NonceSource();
  /// Only for a simulation or a test, which must repeat. `series_length` is from 1 to kLongestSeries.
  explicit NonceSource(std::uint64_t first_salt, std::uint64_t series_length = kLongestSeries)
      : first_salt_(first_salt), series_length_(series_length) {}

  /// The first nonce of a series that nobody has had. When a salt has none left, the next salt follows.
  Nonce begin_series();
  /// Of the process's nodes. Receivers read it from any of its nonces.
  Boot boot() const { return first_salt_; }
  std::uint64_t series_length() const { return series_length_; }

 private:
  std::uint64_t first_salt_;
  std::uint64_t series_length_;
  std::atomic<std::uint64_t> dealt_ = 0;
};

}  // namespace ranpool::node
