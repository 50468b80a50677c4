#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/bytes.h"

/// The format of a log: a head, and then frames, each with its own checksum. They are written and synced in
/// batches. A seal follows each batch once it is synced, and each frame says how much was synced before it.
/// So the reader can tell a torn last batch, which nobody was told of, from damage to one that was synced.
namespace ranpool::durable {

struct FileHead {
  static constexpr std::array<char, 8> kMagic = {'R', 'A', 'N', 'P', 'L', 'O', 'G', '1'};
  /// Of a log that goes on from another file, which its first frame names.
  static constexpr std::array<char, 8> kSequelMagic = {'R', 'A', 'N', 'P', 'S', 'E', 'Q', '1'};

  std::array<char, 8> magic = kMagic;
  std::uint64_t salt = 0;  ///< random, so that no block's bytes can pass for a frame
};

struct FrameHead {
  std::uint64_t check = 0;  ///< of the salt, the frame's offset, and the rest of this
  std::uint64_t body_check = 0;
  std::uint64_t synced = 0;  ///< the file was synced up to here when this was written
  std::uint64_t size = 0;    ///< of the body, which is padded to 8 bytes. A seal has none
};

/// Frames that do not know their place in a file yet.
class Batch {
 public:
  /// One frame of these two parts. With nothing, a seal.
  void add(Bytes first, Bytes second = {});
  void add(const Batch& more);
  /// Up to `most` frames of `from`, from the byte `at` on, which it moves past them. Returns how many.
  std::size_t add_some(const Batch& from, std::size_t& at, std::size_t most);
  void clear() { bytes_.clear(); }
  bool empty() const { return bytes_.empty(); }
  std::size_t bytes() const { return bytes_.size(); }
  /// Returns the bytes to write at that offset, of a file that is synced so far.
  Bytes place(std::uint64_t salt, std::uint64_t offset, std::uint64_t synced);
  void for_each(const std::function<void(Bytes body)>& visit) const;

 private:
  std::vector<std::uint8_t> bytes_;
};

/// The bodies of a log's frames, up to a torn tail. Throws InputError with the cause if it is damaged. The
/// first frame is synced before the file gets its name, so there is one.
std::vector<Bytes> read_frames(Bytes file);
bool is_sequel(Bytes file);

template <typename T>
Bytes bytes_of(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

}  // namespace ranpool::durable
