#pragma once

#include "base/arena.h"

namespace ranpool::server {

/// Memory for held blocks. Nearly all are confirmed within milliseconds and in about the order of their
/// coming, so they are written one after the other in *segments*, and a segment is freed whole with its last
/// record. A block that stays pins its segment. So there are only a few, and any further record is an
/// allocation of the arena's, as a large one is.
class BlockLog {
 public:
  /// The most that the segments take of the arena.
  static constexpr std::size_t kMostBytes = std::size_t{4} << 20;

  struct Record {
    void* memory = nullptr;  ///< 64-byte aligned, or null if the arena is full
    /// From the start of its segment, or 0 if it is in none.
    std::uint16_t offset = 0;
  };

  /// The arena outlives it, and so it does its records.
  explicit BlockLog(Arena& arena) : arena_(arena) {}
  BlockLog(const BlockLog&) = delete;
  BlockLog& operator=(const BlockLog&) = delete;
  ~BlockLog();

  Record allocate(std::size_t bytes);
  void release(Record record, std::size_t bytes);
  std::size_t segments() const { return segments_; }

 private:
  /// Its records follow it.
  struct alignas(64) Segment {
    int holds = 1;  ///< one for each record, and one while it is the last
  };
  static constexpr std::size_t kSegmentBytes = std::size_t{64} << 10;

  bool begin_segment();
  void let_go(Segment& segment);

  Arena& arena_;
  Segment* last_ = nullptr;
  std::size_t used_ = kSegmentBytes;  ///< of the last
  std::size_t segments_ = 0;
};

}  // namespace ranpool::server
