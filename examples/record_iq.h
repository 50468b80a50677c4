// What record_iq and play_iq agree on. A recording is one UE's blocks in turn, each as 14 symbols of int16 I
// and Q.
#pragma once

#include <ranpool/api/pool.h>

namespace recording {

constexpr ranpool::UserId kUe = 0;
constexpr int kPrbs = 24;
constexpr int kMcs = 16;
constexpr std::size_t kSamples = ranpool::nr::grid_elements(kPrbs);

/// Pilots follow the slot's number in its frame, so block n can be played only where that is n's too.
constexpr bool fits(std::size_t block, ranpool::Slot slot) {
  return static_cast<ranpool::Slot>(block) % ranpool::kSlotsPerFrame == slot % ranpool::kSlotsPerFrame;
}

constexpr ranpool::fapi::PuschPdu pdu_of(std::size_t block) {
  return {.ue = kUe, .seq = block, .rb_start = 0, .rb_size = kPrbs, .mcs_index = kMcs, .rv_index = 0};
}

}  // namespace recording
