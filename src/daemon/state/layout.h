#pragma once

#include <span>
#include <stdexcept>

#include "base/bytes.h"

namespace ranpool::daemon {

/// Cuts a node's surviving memory into typed pieces, the same way in every life. Zeroed bytes must be a valid
/// first value of each type.
class SurvivingLayout {
 public:
  /// Only measures: its pieces are empty.
  SurvivingLayout() = default;
  explicit SurvivingLayout(MutableBytes memory) : memory_(memory), measuring_(false) {}

  template <typename T>
  std::span<T> take(std::size_t count = 1) {
    const std::size_t start = (used_ + alignof(T) - 1) / alignof(T) * alignof(T);
    used_ = start + count * sizeof(T);
    if (measuring_) return {};
    if (used_ > memory_.size()) throw std::logic_error("the surviving memory is too small");
    return {reinterpret_cast<T*>(memory_.data() + start), count};
  }
  /// In whole cache lines.
  std::size_t size() const { return (used_ + 63) / 64 * 64; }

 private:
  MutableBytes memory_;
  bool measuring_ = true;
  std::size_t used_ = 0;
};

}  // namespace ranpool::daemon
