#include "daemon/ends/ue_window.h"

#include <algorithm>
#include <cstddef>
#include <utility>

#include "protocol/settings.h"

namespace ranpool::daemon {

static_assert(protocol::Settings::kWindow <= 64, "a window's blocks are the bits of one word");
static_assert(sizeof(UeWindow) == 32 && offsetof(UeWindow, stage) == 24 &&
                  offsetof(UeWindow, acked_below) == 28,
              "state files of 0.3.0 must open");

void UeWindow::upgrade() {
  if (stage >= Stage::kAttached) return;
  const Seq old_next = std::exchange(given_up, 0);
  stage = stage == Stage::kOldLeft ? Stage::kLeft : Stage::kAttached;
  blocks = static_cast<std::uint8_t>(old_next - mark);
  acked_below = static_cast<std::uint32_t>(std::min<Seq>(count_of(mark), UINT32_MAX));
}

bool UeWindow::is_acked(Seq seq) const {
  return seq < mark ? mark - seq <= acked_below : seq < next() && (acked & bit_of(seq)) != 0;
}

void UeWindow::acknowledge(Seq seq) {
  acked |= bit_of(seq);
  pass_acked();
}

void UeWindow::pass_gap(Seq safe) {
  for (; (given_up & 1) != 0 && mark < safe; step()) acked_below = 0;
  pass_acked();
}

void UeWindow::leave() {
  const int unknown = std::countl_zero(acked | given_up);
  blocks = static_cast<std::uint8_t>(64 - unknown);
  given_up = blocks == 0 ? 0 : ~acked & (UINT64_MAX >> unknown);
  stage = Stage::kLeft;
}

void UeWindow::step() {
  ++mark;
  --blocks;
  acked >>= 1;
  given_up >>= 1;
}

void UeWindow::pass_acked() {
  for (; (acked & 1) != 0; step()) acked_below += acked_below < UINT32_MAX ? 1 : 0;
}

}  // namespace ranpool::daemon
