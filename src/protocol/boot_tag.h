#pragma once

#include "base/random.h"
#include "node/envelope.h"

namespace ranpool::protocol {

/// Ledgers store tags, and give the numbers outside this range other meanings.
inline constexpr std::uint32_t kFirstBootTag = 3;
inline constexpr std::uint32_t kEndOfBootTags = std::uint32_t{1} << 31;

/// A short name for the sender's boot and life. A server takes a new life whenever another may have had its
/// address, which is as bad as a restart.
inline std::uint32_t boot_tag(const node::Envelope& from) {
  return static_cast<std::uint32_t>(kFirstBootTag +
                                    mix(from.boot, from.life) % (kEndOfBootTags - kFirstBootTag));
}

}  // namespace ranpool::protocol
