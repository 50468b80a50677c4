#include "server/storage/block_log.h"

#include <sanitizer/asan_interface.h>

#include "base/prefetch.h"

namespace ranpool::server {
namespace {

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kLargestRecord = 8192;
// Most records are no longer, so the next one is written without a wait.
constexpr std::size_t kFetchedAhead = 512;

}  // namespace

BlockLog::~BlockLog() {
  if (last_ != nullptr) let_go(*last_);
}

bool BlockLog::begin_segment() {
  if (last_ != nullptr) let_go(*std::exchange(last_, nullptr));
  used_ = kSegmentBytes;
  void* memory = segments_ < kMostBytes / kSegmentBytes ? arena_.allocate(kSegmentBytes) : nullptr;
  if (memory == nullptr) return false;
  last_ = new (memory) Segment;
  used_ = sizeof(Segment);
  ASAN_POISON_MEMORY_REGION(last_ + 1, kSegmentBytes - used_);
  ++segments_;
  return true;
}

void BlockLog::let_go(Segment& segment) {
  if (--segment.holds > 0) return;
  arena_.release(&segment, kSegmentBytes);
  --segments_;
}

BlockLog::Record BlockLog::allocate(std::size_t bytes) {
  if (bytes > kLargestRecord || (used_ + bytes > kSegmentBytes && !begin_segment()))
    return {arena_.allocate(bytes)};
  auto* const start = reinterpret_cast<std::uint8_t*>(last_);
  const Record record{start + used_, static_cast<std::uint16_t>(used_)};
  ASAN_UNPOISON_MEMORY_REGION(record.memory, bytes);
  ++last_->holds;
  used_ += (bytes + kLineBytes - 1) / kLineBytes * kLineBytes;
  prefetch_to_write(start + used_, std::min(kFetchedAhead, kSegmentBytes - used_));
  return record;
}

void BlockLog::release(Record record, std::size_t bytes) {
  if (record.offset == 0) return arena_.release(record.memory, bytes);
  ASAN_POISON_MEMORY_REGION(record.memory, bytes);
  let_go(*reinterpret_cast<Segment*>(static_cast<std::uint8_t*>(record.memory) - record.offset));
}

}  // namespace ranpool::server
