#pragma once

#include <cstdint>

namespace ranpool {

enum class Direction : std::uint8_t { kUplink, kDownlink };

}  // namespace ranpool
