#pragma once

#include <chrono>
#include <deque>

#include "history/piece.h"

namespace ranpool::history {

/// One node's pieces in one folder, as their writer sees them. The oldest make way for new records.
class Archive {
 public:
  static constexpr std::uint64_t kUnbounded = ~std::uint64_t{0};
  using Clock = std::chrono::steady_clock;
  struct Options {
    std::uint64_t most_bytes = kUnbounded;
    bool durable = false;
    /// Records go once they are this old, or were found at a start this long ago. Zero keeps them.
    Clock::duration most_age = {};
  };
  /// Records, and the state of their ring after them.
  struct Batch {
    Bytes records;
    Bytes more;
    Life life = 0;
    Nanos last_act = kLongAgo;
    std::uint64_t lost = 0;  ///< since the last batch
    Life ring = 0;
    std::uint64_t ring_end = 0;
  };

  /// Writes nothing, and no state of the folder makes it throw.
  Archive(std::filesystem::path run_dir, NodeId node, Options options);

  /// The newest piece that was there at the start, if it could be read.
  const std::optional<Piece>& found() const { return found_; }
  /// On the disk.
  std::uint64_t bytes() const;

  /// Throws std::system_error.
  void append(const Batch& batch);
  /// Some records will not be appended, so the next must not seem to follow the last.
  void note_hole();
  /// Deletes the oldest piece, which in the end is the one being written. False if there is none.
  bool drop_oldest();

 private:
  struct Closed {
    PieceId id;
    std::filesystem::path file;
    std::uint64_t bytes = 0;
    Clock::time_point begun = Clock::now();
  };

  bool is_older(const Closed& piece, int share_of_most_age) const;
  std::filesystem::path current_file() const;
  void close_current();

  std::filesystem::path run_dir_;
  NodeId node_;
  Options options_;
  std::optional<Piece> found_;
  std::deque<Closed> closed_;  ///< oldest first
  /// Whatever is in `current_file`. Without a writer it is finished, and waits to be renamed.
  std::optional<Closed> current_;
  std::optional<PieceWriter> writer_;
  Link last_;
};

}  // namespace ranpool::history
