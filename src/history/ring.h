#pragma once

#include <filesystem>
#include <vector>

#include "history/archive.h"
#include "history/stream_recorder.h"

/// A live node's history. The node writes to a ring in shared memory, which outlives it, and another thread
/// or process moves that to disk.
namespace ranpool::history {

/// A view of one node's memory. The caller maps it (MAP_SHARED, from memfd or /dev/shm, not from a disk) and
/// keeps it for all of the node's lives. It starts zeroed.
class Ring {
 public:
  /// The memory that a ring of `capacity` bytes needs. An event takes 15 to 45 bytes, and a carrier at the
  /// default load makes about 0.1 MB/s at its site, the same at its upper node, and half that at its servers.
  static std::size_t bytes_for(std::size_t capacity);

  /// `memory` is page aligned and `bytes_for` long.
  explicit Ring(MutableBytes memory);

  /// The newest life, or 0 before the first.
  Life life() const;
  /// Whether the piece has events that this ring has not: it is then an old copy, or a new ring.
  bool is_behind(const Piece& piece) const;
  /// Whether every event has been taken out.
  bool is_drained() const;
  /// Of the newest life, in true air time; kLongAgo if there was none.
  Nanos last_act() const;
  /// Whether the node waits for room, for up to a minute, instead of losing events. That is for a run that
  /// is played to be judged, whose drain is sure to come back.
  void set_lossless(bool lossless);

 private:
  friend class RingRecorder;
  friend class RingDrain;
  struct Shared;

  Shared* shared_;
  MutableBytes data_;
};

/// One life's end of the ring. It touches every page at the start, and after that blocks only on a lossless
/// ring. Otherwise an event that does not fit is counted as lost, and the check then refuses to pass the run.
class RingRecorder final : public StreamRecorder {
 public:
  RingRecorder(Ring ring, Life life);

  std::uint64_t count() const override { return count_; }
  void set_last_act(Nanos time) override;

 private:
  void append(Bytes record) override;
  void put(Bytes record, std::uint64_t events);
  void find_room(std::size_t bytes);

  Ring ring_;
  std::uint64_t head_ = 0;
  std::uint64_t limit_ = 0;  ///< the head may go this far without another look at the drain
  std::uint64_t count_ = 0;
};

/// Moves a ring's events to RUN_DIR/history. One at a time for a ring; if it is killed, the next goes on with
/// nothing lost or repeated.
class RingDrain {
 public:
  /// Touches no file yet, so no state of the disk keeps a node from starting.
  RingDrain(Ring ring, const std::filesystem::path& run_dir, NodeId node, Archive::Options options = {});

  /// Call it every few tens of milliseconds, and once more after the node's end. Throws std::system_error.
  void drain();
  /// `drain` in two steps, for two threads, so that a disk that stalls does not fill the ring. What is taken
  /// and not yet written goes with the process.
  struct Taken {
    std::vector<std::uint8_t> records;
    Archive::Batch batch;  ///< but for its records
  };
  Taken take();
  /// In the order of taking. Throws std::system_error.
  void write(const Taken& taken);
  /// In place of `drain`, or after its failure. Returns the bytes thrown away.
  std::size_t discard();
  Archive& archive() { return archive_; }

 private:
  std::uint64_t head() const;
  Archive::Batch waiting() const;
  void free(const Archive::Batch& batch);

  Ring ring_;
  Archive archive_;
};

}  // namespace ranpool::history
