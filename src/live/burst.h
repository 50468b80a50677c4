#pragma once

#include <vector>

#include "live/pieces.h"
#include "live/port.h"

namespace ranpool::live {

/// Turns the packets of one receive call into datagrams: it opens bundles and joins pieces.
class Burst {
 public:
  explicit Burst(bool prefault);

  void clear() {
    datagrams_.clear();
    joined_.clear();
  }
  /// `packet`, and `memory` if it lies in one, stay as they are until `clear`.
  void add(Bytes packet, WallNanos arrived, const Buffer* memory = nullptr);
  std::span<const Received> datagrams() const { return datagrams_; }

 private:
  Arena arena_;
  Joiner joiner_{arena_};
  std::vector<Received> datagrams_;
  std::vector<Buffer> joined_;
};

}  // namespace ranpool::live
