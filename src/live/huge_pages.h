#pragma once

#include "base/bytes.h"

/// Transparent huge pages for shared memory, which need no privilege and no reservation. Where the kernel has
/// none to give (before Linux 6.1), the memory only stays slower.
namespace ranpool::live {

inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

/// Maps every page now, in huge ones where the address and the file's offset are aligned alike.
void populate(MutableBytes memory);

/// While it lasts, the kernel is likely to put the next mapping of this size on a huge page's boundary. It
/// does not by itself for shared memory, and DPDK cannot be told an address.
class AlignedGap {
 public:
  /// `bytes` is a multiple of kHugePageBytes.
  explicit AlignedGap(std::size_t bytes);
  AlignedGap(const AlignedGap&) = delete;
  AlignedGap& operator=(const AlignedGap&) = delete;
  ~AlignedGap();

 private:
  MutableBytes below_;
  MutableBytes above_;
};

}  // namespace ranpool::live
