#pragma once

#include <cstdint>
#include <limits>

namespace ranpool {

/// Air time in nanoseconds. Slot 0 starts at 0; nodes start a little earlier, so it can be negative.
using Nanos = std::int64_t;

/// A slot number that never wraps, unlike O-RAN's frame number.
using Slot = std::int64_t;

/// Far enough from the type's limits that adding a duration to either cannot overflow.
inline constexpr Nanos kNever = std::numeric_limits<Nanos>::max() / 4;
inline constexpr Nanos kLongAgo = -kNever;

constexpr Nanos micros(std::int64_t count) { return count * 1'000; }
constexpr Nanos millis(std::int64_t count) { return count * 1'000'000; }

/// 30 kHz subcarrier spacing.
inline constexpr Nanos kSlotTime = micros(500);
inline constexpr int kSlotsPerFrame = 20;
inline constexpr int kSymbolsPerSlot = 14;

constexpr Nanos slot_start(Slot slot) { return slot * kSlotTime; }
constexpr Nanos slot_end(Slot slot) { return slot_start(slot + 1); }
constexpr Slot slot_at(Nanos time) { return time / kSlotTime - (time % kSlotTime < 0 ? 1 : 0); }

}  // namespace ranpool
