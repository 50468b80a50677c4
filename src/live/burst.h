#pragma once

#include <optional>
#include <vector>

#include "live/pieces.h"
#include "live/port.h"

namespace ranpool::live {

/// Turns the packets of one receive call into datagrams: it joins pieces.
class Burst {
 public:
  static constexpr std::size_t kMaxDatagrams = 4096;

  explicit Burst(bool prefault);
  /// For a PortReader: it leaves pieces as they are.
  Burst();

  void clear() {
    datagrams_.clear();
    joined_.clear();
  }
  /// `packet`, and `memory` if it lies in one, stay as they are until `clear`.
  void add(Bytes packet, WallNanos arrived, const Buffer* memory = nullptr);
  std::span<const Received> datagrams() const { return datagrams_; }
  /// As PortReader::join. It clears what was there.
  std::span<const Received> join(const Received& piece) {
    clear();
    add(piece.datagram, piece.arrived, piece.memory);
    return datagrams_;
  }

 private:
  std::optional<Arena> arena_;
  std::optional<Joiner> joiner_;
  std::vector<Received> datagrams_;
  std::vector<Buffer> joined_;
};

}  // namespace ranpool::live
