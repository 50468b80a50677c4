#pragma once

#include "rig/scenario/scenario.h"
#include "rig/traffic/demand.h"

namespace ranpool::rig {

/// `traffic.file` as one device's blocks. All have one size, so a block's bytes follow from its number and
/// nothing need survive a crash. A block is the count of the file's bytes that earlier blocks have not
/// carried (32 bits, big-endian), as many of those as fit, and the check.
class Upload {
 public:
  /// It has no blocks unless the device is at this site.
  Upload(const Scenario& scenario, int site);

  Seq blocks() const { return blocks_; }
  bool is_from(UserId user) const { return blocks_ > 0 && user == block_.user; }
  NewBlock block(Slot slot) const;
  /// Leaves the check as zeros.
  void fill(Seq seq, MutableBytes block) const;

 private:
  std::vector<std::uint8_t> file_;
  NewBlock block_;
  std::size_t bytes_per_block_ = 0;
  Seq blocks_ = 0;
};

}  // namespace ranpool::rig
