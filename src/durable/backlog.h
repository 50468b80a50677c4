#pragma once

#include <algorithm>
#include <chrono>

#include "durable/frames.h"

namespace ranpool::durable {

/// Frames that wait for the log's thread. It cuts them into batches that the receiver takes in a short time,
/// since the pool hears of the thread only by its syncs, and takes a long silence for a hang.
class Backlog {
 public:
  bool empty() const { return at_ == frames_.bytes(); }
  /// For an empty one. It leaves `more` empty.
  void refill(Batch& more) {
    frames_.clear();
    std::swap(frames_, more);
    at_ = 0;
  }
  /// Into an empty batch. Returns how many frames that has.
  std::size_t cut(Batch& batch) { return batch.add_some(frames_, at_, most_); }
  void on_played(std::size_t frames, std::chrono::duration<double> took) {
    if (frames == 0) return;
    // The receiver may have slowed down since, so a batch is at most a few times the last.
    const auto most = static_cast<double>(std::max(kAfterAShortOne, 4 * frames));
    const double in_time = static_cast<double>(frames) * (kToPlay / std::max(took, kInstant));
    most_ = static_cast<std::size_t>(std::clamp(in_time, 1.0, most));
  }

 private:
  static constexpr std::chrono::duration<double> kToPlay{0.1};
  static constexpr std::chrono::duration<double> kInstant{1e-9};
  static constexpr std::size_t kFirst = 64;
  static constexpr std::size_t kAfterAShortOne = 1024;

  Batch frames_;
  std::size_t at_ = 0;
  std::size_t most_ = kFirst;
};

}  // namespace ranpool::durable
