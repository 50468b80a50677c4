#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace ranpool::node {

/// Numbered files that outlast a power cut, for one server. It carries out one order at a time.
class Disk {
 public:
  static constexpr std::size_t kPageBytes = 4096;
  using FileNumber = std::uint64_t;
  /// A removal, then a write and a sync. Either may be absent.
  struct Order {
    /// A power cut may undo it.
    std::optional<FileNumber> remove;
    FileNumber file = 0;
    std::size_t offset = 0;  ///< the file's length so far; 0 makes the file
    Bytes bytes;             ///< whole pages, aligned, and left alone until the order has ended
  };
  /// After kFailed, nothing is known of the file from `offset` on.
  enum class State : std::uint8_t { kBusy, kDone, kFailed };

  struct Contents {
    std::vector<std::uint8_t> bytes;
    bool is_whole = true;  ///< or else as far as it could be read
    bool is_synced = true;
  };

  virtual ~Disk() = default;

  /// Tells apart the runs whose users count their blocks from 0.
  virtual std::int64_t epoch() const = 0;

  // These block, so they are for a node that is being made or destroyed.
  /// With their sizes.
  virtual std::map<FileNumber, std::size_t> files() = 0;
  /// Syncs the file too, since the life that wrote it may not have. Nothing only if there is no such file.
  virtual std::optional<Contents> read(FileNumber file) = 0;
  /// There may be files beside those that it lists, as on a disk that is not mounted.
  virtual bool may_have_more() const { return false; }
  /// Until the disk is no longer busy.
  virtual void wait() = 0;

  // These never block.
  virtual void start(const Order& order) = 0;
  /// Of the latest order.
  virtual State state() = 0;
  /// Files with a lower number may have been deleted, cut or replaced. It only rises, and needs no order.
  virtual FileNumber intact_from() const { return 0; }
  /// Rises whenever that is found of a file, for a writer that makes the same file again.
  virtual std::uint64_t losses() const { return 0; }
};

}  // namespace ranpool::node
