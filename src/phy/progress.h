#pragma once

#include <algorithm>

#include "phy/tables.h"

namespace ranpool::phy {

/// A view of Decoding::progress: the block and its CRC, then a byte for each code block that says whether it
/// has passed.
class Progress {
 public:
  explicit Progress(const Decoding& decoding)
      : format_(phy::format(decoding.receptions[0].allocation)),
        block_(decoding.progress, format_.decoded_bytes()),
        passed_(decoding.progress + block_.size(), format_.code_blocks) {}

  static std::size_t bytes(const nr::TransportFormat& format) {
    return nr::round_up(format.decoded_bytes() + format.code_blocks, 64);
  }

  const nr::TransportFormat& format() const { return format_; }
  MutableBytes block() const { return block_; }

  void clear() const { std::ranges::fill(passed_, 0); }
  void set_passed(int code_block) const { passed_[code_block] = 1; }
  bool passed(int code_block) const { return passed_[code_block] != 0; }
  bool all_passed() const { return std::ranges::find(passed_, 0) == passed_.end(); }

 private:
  const nr::TransportFormat& format_;
  MutableBytes block_;
  MutableBytes passed_;
};

}  // namespace ranpool::phy
