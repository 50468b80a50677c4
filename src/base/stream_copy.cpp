#include "base/stream_copy.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/stream_copy.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// The wider the stores, the more lines are in flight: journal/zero-copy.md.
void stream_lines(const std::uint8_t* from, std::uint8_t* to, std::size_t bytes) {
  const hn::CappedTag<std::uint8_t, 64> tag;
  for (std::size_t at = 0; at < bytes; at += hn::Lanes(tag))
    hn::Stream(hn::LoadU(tag, from + at), tag, to + at);
}

}  // namespace ranpool::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool {

HWY_EXPORT(stream_lines);

void stream_bytes(Bytes from, std::uint8_t* to) {
  constexpr std::size_t kLine = 64;
#if defined(__x86_64__) && !defined(RANPOOL_SANITIZED)
  constexpr std::size_t kWorthIt = 8 * kLine;
#else
  constexpr std::size_t kWorthIt = SIZE_MAX;
#endif
  if (from.size() < kWorthIt) {
    copy_bytes(from, to);
    return;
  }
  const std::size_t lead = -reinterpret_cast<std::uintptr_t>(to) % kLine;
  const std::size_t lines = (from.size() - lead) / kLine * kLine;
  copy_bytes(from.first(lead), to);
  HWY_DYNAMIC_DISPATCH(stream_lines)(from.data() + lead, to + lead, lines);
  copy_bytes(from.subspan(lead + lines), to + lead + lines);
}

}  // namespace ranpool
#endif
