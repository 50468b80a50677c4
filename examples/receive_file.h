// What receive_file needs beside its Receiver: the form of a file's blocks, its checkpoint, and its downlink.
#pragma once

#include <ranpool/api/pool.h>

#include <algorithm>
#include <atomic>
#include <system_error>

/// receive_file's checkpoint.
struct Progress {
  std::vector<std::uint8_t> saved() const {
    const auto* begin = reinterpret_cast<const std::uint8_t*>(this);
    return {begin, begin + sizeof *this};
  }

  std::uint64_t blocks = 0;
  std::uint64_t bytes = 0;
  std::uint64_t whole = 0;
};

inline void require(bool done, const std::string& what) {
  if (!done) throw std::system_error(errno, std::generic_category(), what);
}

/// A block has the count of the file's bytes that are left, and as many of them as fit. Returns those, and
/// whether they are the last.
inline std::pair<ranpool::Bytes, bool> part_of_file(ranpool::Bytes block) {
  constexpr std::size_t kHeaderBytes = 4;
  if (block.size() <= kHeaderBytes + ranpool::kCheckBytes)
    throw ranpool::InputError("user 0 is not sending a file: set traffic.file");
  std::size_t left = 0;
  for (const std::uint8_t byte : block.first(kHeaderBytes)) left = left << 8 | byte;
  const std::size_t room = block.size() - kHeaderBytes - ranpool::kCheckBytes;
  return {block.subspan(kHeaderBytes, std::min(left, room)), left <= room};
}

/// Tells user 0 in each downlink slot how much has come.
class Replier final : public ranpool::upper::Sender {
 public:
  std::span<const ranpool::upper::DownlinkBlock> downlink(ranpool::CarrierId carrier,
                                                          ranpool::Slot /*slot*/) override {
    if (carrier != 0) return {};
    std::ranges::copy("received " + std::to_string(bytes) + '\n', text_.begin());
    return {&block_, 1};
  }

  std::atomic<std::uint64_t> bytes = 0;  ///< `downlink` is on the pool's thread, and a Receiver is not

 private:
  std::vector<std::uint8_t> text_ = std::vector<std::uint8_t>(ranpool::block_bytes(4, 4));
  ranpool::upper::DownlinkBlock block_{.user = 0, .first_prb = 0, .prbs = 4, .mcs = 4, .bytes = text_};
};
