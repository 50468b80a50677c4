#pragma once

#include "base/ids.h"
#include "base/random.h"

namespace ranpool::protocol {

/// Ledgers store tags, and give the numbers outside this range other meanings.
inline constexpr std::uint32_t kFirstBootTag = 3;
inline constexpr std::uint32_t kEndOfBootTags = std::uint32_t{1} << 31;

/// A short name for a server's boot and life. A server takes a new life whenever another may have had its
/// address, which is as bad as a restart.
inline std::uint32_t boot_tag(Boot boot, Life life) {
  return static_cast<std::uint32_t>(kFirstBootTag + mix(boot, life) % (kEndOfBootTags - kFirstBootTag));
}

}  // namespace ranpool::protocol
