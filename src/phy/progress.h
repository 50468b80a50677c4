#pragma once

#include <algorithm>
#include <atomic>

#include "phy/phy.h"

namespace ranpool::phy {

/// A view of Decoding::progress: the block and room for its CRC, then a byte for each code block that says
/// whether it has passed, then one that says whether any has failed in this decoding.
class Progress {
 public:
  explicit Progress(const Decoding& decoding)
      : block_(decoding.progress, decoding.receptions[0].pusch.bytes() + kCrcBytes),
        passed_(decoding.progress + block_.size(), decoding.receptions[0].pusch.code_blocks()),
        failed_(decoding.progress[block_.size() + passed_.size()]),
        tries_all_(decoding.tries_all) {}

  static std::size_t bytes(const Pusch& pusch) {
    return nr::round_up(pusch.bytes() + kCrcBytes + pusch.code_blocks() + 1, 64);
  }

  MutableBytes block() const { return block_; }

  void start(bool resume) const {
    if (!resume) clear();
    failed_.store(0, std::memory_order_relaxed);
  }
  void clear() const { std::ranges::fill(passed_, 0); }
  void record(int code_block, bool has_passed) const {
    if (has_passed) {
      passed_[code_block] = 1;
    } else {
      failed_.store(1, std::memory_order_relaxed);
    }
  }
  bool worth_decoding(const Config& config, int code_block) const {
    const bool stops = config.kind == Config::Kind::kLdpc && config.stop_at_first_failure && !tries_all_;
    return !passed(code_block) && !(stops && failed_.load(std::memory_order_relaxed) != 0);
  }
  bool passed(int code_block) const { return passed_[code_block] != 0; }
  bool all_passed() const { return std::ranges::find(passed_, 0) == passed_.end(); }

 private:
  static constexpr std::size_t kCrcBytes = 3;

  MutableBytes block_;
  MutableBytes passed_;
  std::atomic_ref<std::uint8_t> failed_;
  bool tries_all_;
};

}  // namespace ranpool::phy
