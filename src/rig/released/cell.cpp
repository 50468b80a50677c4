#include <algorithm>

#include "live/system.h"
#include "rig/cell/cell.h"

namespace ranpool::rig {
namespace {

struct FirstState {
  FirstState(const Scenario& scenario, std::size_t block_count, SurvivingLayout&& layout) {
    const std::size_t users = scenario.settings.users_per_site();
    layout.take<std::uint64_t>(3);
    blocks_used = layout.take<std::uint32_t>();
    windows = layout.take<Harq::Window>(users);
    blocks = layout.take<Harq::Block>(block_count);
    layout.take<UndoLog::State>();
    next_slot = layout.take<Slot>();
    backlogs = layout.take<ModelDemand::Backlog>(users);
    trace.emplace(scenario, layout);
    size = layout.size();
  }

  std::span<std::uint32_t> blocks_used;
  std::span<Harq::Window> windows;
  std::span<Harq::Block> blocks;
  std::span<Slot> next_slot;
  std::span<ModelDemand::Backlog> backlogs;
  std::optional<TraceDemand::State> trace;
  std::size_t size;
};

}  // namespace

std::size_t Cell::first_release_bytes(const Scenario& scenario) {
  const live::Mapping untouched(surviving_bytes(scenario), false);
  const State now(scenario, SurvivingLayout(untouched.bytes()));
  return FirstState(scenario, now.harq.blocks.size(), SurvivingLayout()).size;
}

void Cell::upgrade_first_release(const Scenario& scenario, MutableBytes then, MutableBytes now) {
  const State state(scenario, SurvivingLayout(now));
  const FirstState old(scenario, state.harq.blocks.size(), SurvivingLayout(then));
  std::ranges::copy(old.blocks_used, state.harq.blocks_used.begin());
  std::ranges::copy(old.windows, state.harq.windows.begin());
  std::ranges::copy(old.blocks, state.harq.blocks.begin());
  std::ranges::copy(old.backlogs, state.backlogs.begin());
  state.next_slot.front() = old.next_slot.front();
  state.origin.front() = Origin::kHasPlanned;
  if (!old.trace) return;
  std::ranges::copy(old.trace->rows_read, state.trace.rows_read.begin());
  std::ranges::copy(old.trace->queues, state.trace.queues.begin());
  std::ranges::copy(old.trace->rows, state.trace.rows.begin());
}

}  // namespace ranpool::rig
