#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "base/wire.h"

/// eCPRI common headers. A datagram is a chain of messages, each starting on a 4-byte boundary.
namespace ranpool::fronthaul {

inline constexpr std::uint8_t kIqData = 0;
inline constexpr std::uint8_t kRealTimeControl = 2;
inline constexpr std::size_t kEcpriHeaderBytes = 4;
/// The most that a new message takes beyond its payload: padding and its header.
inline constexpr std::size_t kEcpriOverheadBytes = 3 + kEcpriHeaderBytes;
inline constexpr std::uint8_t kEcpriRevision1 = 0x10;
inline constexpr std::uint8_t kEcpriConcatenated = 0x01;

/// Calls `visit(type, payload)`, which returns whether the message was good. Stops at the first that is not,
/// and returns whether all were.
template <typename Visit>
bool for_each_message(Bytes messages, Visit&& visit) {
  while (!messages.empty()) {
    WireReader reader(messages);
    std::uint8_t flags = 0;
    std::uint8_t type = 0;
    std::uint16_t size = 0;
    Bytes payload;
    if (!reader.get(flags, type, size) || (flags & 0xF0) != kEcpriRevision1) return false;
    if (!reader.get_bytes(size, payload) || !visit(type, payload)) return false;
    messages = reader.rest().subspan(std::min<std::size_t>(-size & 3, reader.rest().size()));
  }
  return true;
}

/// Builds a chain of messages behind a prefix that the caller fills in.
class EcpriWriter {
 public:
  EcpriWriter(std::size_t prefix, std::size_t limit)
      : bytes_(new std::uint8_t[limit]), prefix_(prefix), limit_(limit), size_(prefix) {}

  bool empty() const { return size_ == prefix_; }
  std::size_t room() const { return limit_ - size_; }
  bool is_open(std::uint8_t type) const { return !empty() && bytes_[header_ + 1] == type; }

  /// Starts a message. Needs kEcpriOverheadBytes of room.
  void open(std::uint8_t type) {
    if (!empty()) bytes_[header_] |= kEcpriConcatenated;
    while (size_ % 4 != 0) bytes_[size_++] = 0;
    header_ = size_;
    WireWriter(&bytes_[header_]).put(kEcpriRevision1, type, std::uint16_t{0});
    size_ += kEcpriHeaderBytes;
  }
  /// Adds `count` bytes, which must fit, to the open message, for the caller to write.
  WireWriter extend(std::size_t count) {
    const WireWriter writer(&bytes_[size_]);
    size_ += count;
    WireWriter(&bytes_[header_ + 2]).put(static_cast<std::uint16_t>(size_ - header_ - kEcpriHeaderBytes));
    return writer;
  }
  /// O-RAN counts messages for each eAxC and plane.
  std::uint8_t next_sequence(std::uint8_t type, int eaxc) {
    return sequences_[type == kIqData ? 0 : 1][eaxc]++;
  }

  MutableBytes bytes() { return {bytes_.get(), size_}; }
  void clear() { size_ = prefix_; }

  static constexpr int kMaxEaxc = 16;

 private:
  // Not a vector: most of it is never written, and should cost no memory.
  std::unique_ptr<std::uint8_t[]> bytes_;  // NOLINT(modernize-avoid-c-arrays)
  std::size_t prefix_;
  std::size_t limit_;
  std::size_t size_;
  std::size_t header_ = 0;
  std::array<std::array<std::uint8_t, kMaxEaxc>, 2> sequences_{};
};

}  // namespace ranpool::fronthaul
