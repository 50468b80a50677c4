#include "live/huge_pages.h"

#include <sys/mman.h>

#include <cstdint>

#include "live/system.h"

namespace ranpool::live {
namespace {
constexpr int kCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 lacks
}  // namespace

void populate(MutableBytes memory) {
  // It fills holes much faster than faults do, but fails where a huge page would be all hole.
  if (madvise(memory.data(), memory.size(), kCollapse) != 0) {
    madvise(memory.data(), memory.size(), MADV_POPULATE_WRITE);
    madvise(memory.data(), memory.size(), kCollapse);
  }
  // Collapsing unmaps.
  madvise(memory.data(), memory.size(), MADV_POPULATE_WRITE);
}

AlignedGap::AlignedGap(std::size_t bytes) {
  const std::size_t all = bytes + 2 * kHugePageBytes;
  void* start = mmap(nullptr, all, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  checked(start == MAP_FAILED ? -1 : 0, "mmap");
  const MutableBytes whole(static_cast<std::uint8_t*>(start), all);
  below_ = whole.first(kHugePageBytes - reinterpret_cast<std::uintptr_t>(start) % kHugePageBytes);
  above_ = whole.subspan(below_.size() + bytes);
  munmap(&whole[below_.size()], bytes);
}

AlignedGap::~AlignedGap() {
  for (const MutableBytes guard : {below_, above_}) munmap(guard.data(), guard.size());
}

}  // namespace ranpool::live
