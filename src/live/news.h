#pragma once

#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace ranpool::live {

/// Lines that nodes have for the log, which they must not wait for. For any threads.
class News {
 public:
  struct Line {
    bool is_trouble = false;
    std::string text;
  };

  void post(Line line) {
    const std::scoped_lock lock(lock_);
    if (lines_.size() < kMostLines) lines_.push_back(std::move(line));
  }
  std::vector<Line> take() {
    const std::scoped_lock lock(lock_);
    return std::exchange(lines_, {});
  }

 private:
  /// Between two takes: a line for each site of the largest pool.
  static constexpr std::size_t kMostLines = 10'000;

  std::mutex lock_;
  std::vector<Line> lines_;
};

}  // namespace ranpool::live
