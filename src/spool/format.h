#pragma once

#include <functional>

#include "node/disk.h"
#include "protocol/messages.h"
#include "protocol/settings.h"

/// A spool file is a run of *writes*. Each is a header, then records, then zeros up to a whole page, so that
/// no write touches a page that an earlier one has synced. Fields are big-endian, and checksums are XXH3-64.
///
///     header: "RPSPOOL\n", version (4), checksum of those two (8), Owner, checksum of all that (8)
///     record: 'B', Record, the block's bytes, checksum of all that, seeded with the header's (8)
///     end:    "RPSPEND\n" and zeros, as one page
///
/// A file that takes the place of an old one has that one's bytes after its own. So each of its writes is
/// followed by an end, which the next overwrites.
///
/// A copy's bytes never change, so a whole record is true wherever and however late it is
/// found.
namespace ranpool::spool {

inline constexpr std::uint32_t kVersion = 2;
inline constexpr std::size_t kPageBytes = node::Disk::kPageBytes;

/// What must agree for a record to mean the same block. Other settings may change under a spool.
struct Owner {
  std::int64_t epoch = 0;
  NodeId server;
  std::uint32_t users_per_site = 0;
  constexpr auto fields() { return std::tie(epoch, server, users_per_site); }
};

Owner owner_of(const protocol::Settings& settings, NodeId server, std::int64_t epoch);

/// How far a file could be read.
enum class Reading : std::uint8_t {
  kWhole,
  kTorn,       ///< up to a record or header that is cut short or damaged
  kForeign,    ///< not at all: it has an unknown version, or another owner
  kOtherPool,  ///< the same, and it is known to be of another epoch
};

/// What is stored of a copy. The message may gain fields, and this may not.
struct Record : protocol::Copy {
  constexpr auto fields() { return std::tie(block, origin, attempt, at_mark, length); }
};

class Format {
 public:
  static constexpr std::size_t kHeaderBytes = 42;
  static constexpr std::size_t kRecordOverheadBytes = 1 + wire_size<Record>() + 8;

  using Visit = std::function<void(const protocol::Copy&, Bytes)>;

  explicit Format(const Owner& owner, std::uint32_t version = kVersion);

  static constexpr std::size_t padded(std::size_t bytes) {
    return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  }
  /// Adds a record to a write of `size` bytes so far, and returns its new size. There must be room.
  std::size_t append(std::uint8_t* write, std::size_t size, protocol::Copy copy, Bytes block) const;
  /// Begins a write that needs no record, and returns its size.
  std::size_t begin(std::uint8_t* write) const;
  /// Completes a write.
  static Bytes pad(std::uint8_t* write, std::size_t size);
  /// The same, with an end. There must be a page more of room.
  static Bytes pad_and_end(std::uint8_t* write, std::size_t size);

  /// Visits the records in order. A file of version 1 is read too.
  Reading read(Bytes file, const Visit& visit) const;

 private:
  template <typename Stored>
  Reading read_as(Bytes file, const Visit& visit) const;

  Owner owner_;
  std::array<std::uint8_t, kHeaderBytes> header_{};
  std::uint64_t seed_ = 0;
};

}  // namespace ranpool::spool
