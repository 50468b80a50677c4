#pragma once

#include <algorithm>
#include <atomic>

#include "phy/tables.h"

namespace ranpool::phy {

/// A view of Decoding::progress: the block and its CRC, then a byte for each code block that says whether it
/// has passed, then one that says whether any has failed in this decoding.
class Progress {
 public:
  explicit Progress(const Decoding& decoding)
      : format_(phy::format(decoding.receptions[0].pusch)),
        block_(decoding.progress, format_.decoded_bytes()),
        passed_(decoding.progress + block_.size(), format_.code_blocks),
        failed_(decoding.progress[block_.size() + passed_.size()]) {}

  static std::size_t bytes(const nr::TransportFormat& format) {
    return nr::round_up(format.decoded_bytes() + format.code_blocks + 1, 64);
  }

  const nr::TransportFormat& format() const { return format_; }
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
    const bool stops = config.kind == Config::Kind::kLdpc && config.stop_at_first_failure;
    return !passed(code_block) && !(stops && failed_.load(std::memory_order_relaxed) != 0);
  }
  bool passed(int code_block) const { return passed_[code_block] != 0; }
  bool all_passed() const { return std::ranges::find(passed_, 0) == passed_.end(); }

 private:
  const nr::TransportFormat& format_;
  MutableBytes block_;
  MutableBytes passed_;
  std::atomic_ref<std::uint8_t> failed_;
};

}  // namespace ranpool::phy
