#include "rig/cell/harq.h"

#include <algorithm>
#include <bit>

#include "base/random.h"
#include "history/digest.h"
#include "nr/modulation/aligned_vector.h"
#include "protocol/block_check.h"
#include "ru/outcome_counts.h"

namespace ranpool::rig {
namespace {

using history::End;
using Stage = Harq::Block::Stage;

static_assert(protocol::Settings::kWindow <= 64, "a window's ACKs are the bits of one word");

constexpr std::uint64_t kPayloadLabel = 0x75706C64;

/// Blocks beyond what fills every slot from plan to deadline would only wait for older ones.
std::size_t blocks_per_carrier(const Scenario& scenario) {
  const protocol::Settings& s = scenario.settings;
  const Slot open_slots = s.plan_lead_slots + slot_at(s.deadline) + 3;
  return std::min<Slot>(s.users_per_carrier * scenario.harq_processes, 2 * s.prbs * open_slots);
}

void increment(std::atomic<std::uint64_t>& count, std::int64_t by = 1) {
  count.store(count.load(std::memory_order_relaxed) + by, std::memory_order_release);
}

std::uint64_t acked_in(const Harq::Window& window) {
  return window.acked_before + count_of(window.mark) + std::popcount(window.acked);
}

}  // namespace

Harq::State::State(const Scenario& scenario, SurvivingLayout& layout, std::uint32_t its_room)
    : totals(layout.take<Totals>()),
      blocks_used(layout.take<std::uint32_t>()),
      room(layout.take<std::uint32_t>()),
      windows(layout.take<Window>(scenario.settings.users_per_site())),
      blocks(layout.take<Block>(
          its_room != 0 ? its_room : scenario.settings.carriers_per_site * blocks_per_carrier(scenario))) {}

std::uint32_t Harq::State::room_in(Bytes surviving) {
  constexpr std::size_t kAt = sizeof(Totals) + sizeof(std::uint32_t);
  std::uint32_t room = 0;
  if (surviving.size() >= kAt + sizeof room) std::memcpy(&room, &surviving[kAt], sizeof room);
  return room;
}

Harq::Harq(const Scenario& scenario, int site, const State& state, UndoLog& log, node::Counters& counters)
    : settings_(scenario.settings),
      payload_seed_(mix(scenario.seed, kPayloadLabel)),
      upload_(scenario, site),
      most_processes_(scenario.harq_processes),
      most_failures_(scenario.harq_max_transmissions),
      first_user_(site * settings_.users_per_site()),
      state_(state),
      log_(log),
      counters_(counters),
      processes_(state.windows.size()),
      next_of_user_(state.blocks.size()),
      waiting_(settings_.carriers_per_site) {
  state.room.front() = static_cast<std::uint32_t>(state.blocks.size());
  free_.reserve(state.blocks.size());
  for (auto& blocks : waiting_) {
    blocks.reserve(std::min<std::size_t>(state.blocks.size(), settings_.users_per_carrier * most_processes_));
  }
  for (std::uint32_t index = 0; index < state.blocks_used.front(); ++index) {
    Block& block = state.blocks[index];
    if (block.stage != Stage::kFree) {
      // The last life died while it dropped a user's blocks.
      const Window& window = state.windows[block.user - first_user_];
      if (block.seq < window.mark || block.seq >= window.next) block.stage = Stage::kFree;
    }
    if (block.stage == Stage::kFree) {
      free_.push_back(index);
      continue;
    }
    link(index);
    if (block.stage == Stage::kWaiting) wait(block);
    if (block.stage == Stage::kOnAir) orphans_.push_back(&block);
  }
  std::ranges::stable_sort(orphans_, std::greater{}, &Block::slot);

  std::uint64_t created = 0;
  std::uint64_t acked = 0;
  std::uint64_t leaving = 0;
  giving_up_.reserve(state.windows.size());
  departures_.reserve(state.windows.size());
  for (UserId index = 0; index < state.windows.size(); ++index) {
    const Window& window = state.windows[index];
    created += window.acked_before + count_of(window.next);
    acked += acked_in(window);
    find_given_up(first_user_ + index);
    if (window.stage == Window::Stage::kLeft) ++leaving;
    if (window.stage == Window::Stage::kAttached) continue;
    departures_.push_back(first_user_ + index);
    processes_[index].closed = true;
  }
  state.totals.front().leaving = leaving;
  state.totals.front().created = created;
  state.totals.front().acked = acked;
}

void Harq::find_given_up(UserId user) {
  const Window& window = state_.windows[user - first_user_];
  if (window.next == window.mark) return;
  std::uint64_t blocks = ~window.acked & (UINT64_MAX >> (64 - (window.next - window.mark)));
  for (auto index = processes_[user - first_user_].first; index != kNone; index = next_of_user_[index])
    blocks &= ~(std::uint64_t{1} << (state_.blocks[index].seq - window.mark));
  set_given_up(user, blocks);
}

void Harq::set_given_up(UserId user, std::uint64_t blocks) {
  const std::uint64_t before = std::exchange(processes_[user - first_user_].given_up, blocks);
  if (before == 0 && blocks != 0) giving_up_.push_back(user);
  if (before != 0 && blocks == 0) std::erase(giving_up_, user);
}

void Harq::pass_acked(UserId user) {
  Window& window = state_.windows[user - first_user_];
  for (; (window.acked & 1) != 0; window.acked >>= 1) {
    ++window.mark;
    processes_[user - first_user_].given_up >>= 1;
  }
}

Seq Harq::on_safe(UserId user, Seq safe) {
  const Seq passed = std::clamp(safe, mark(user), given_up_until(user)) - mark(user);
  if (passed == 0) return 0;
  Window& window = log_.edit(state_.windows[user - first_user_]);
  for (Seq block = 0; block < passed; ++block) {
    ++window.mark;
    --window.acked_before;
    window.acked >>= 1;
    set_given_up(user, processes_[user - first_user_].given_up >> 1);
  }
  pass_acked(user);
  log_.commit();
  increment(state_.totals.front().created, -static_cast<std::int64_t>(passed));
  return passed;
}

void Harq::link(std::uint32_t index) {
  Processes& processes = processes_[state_.blocks[index].user - first_user_];
  next_of_user_[index] = processes.first;
  processes.first = index;
  ++processes.count;
}

void Harq::unlink(const Block& block) {
  const auto index = static_cast<std::uint32_t>(&block - state_.blocks.data());
  Processes& processes = processes_[block.user - first_user_];
  std::uint32_t* from = &processes.first;
  while (*from != index) from = &next_of_user_[*from];
  *from = next_of_user_[index];
  --processes.count;
  free_.push_back(index);
}

void Harq::wait(Block& block) {
  std::vector<Block*>& blocks = waiting_[(block.user - first_user_) / settings_.users_per_carrier];
  blocks.insert(std::ranges::upper_bound(blocks, block.born, {}, &Block::born), &block);
}

bool Harq::may_start(UserId user) const {
  const Window& window = state_.windows[user - first_user_];
  const Processes& processes = processes_[user - first_user_];
  return !processes.closed && processes.count < most_processes_ && ru::has_numbers_left(window.next) &&
         window.next - window.mark < protocol::Settings::kWindow;
}

const Harq::Block& Harq::start(const NewBlock& block, Slot slot, bool held_back) {
  // If this is undone, the block is merely one more that is free.
  if (free_.empty()) free_.push_back(state_.blocks_used.front()++);
  const std::uint32_t index = free_.back();
  free_.pop_back();
  increment(state_.totals.front().created);

  Window& window = log_.edit(state_.windows[block.user - first_user_]);
  const bool is_crc_only = protocol::block_check_of(settings_, block.user) == protocol::BlockCheck::kCrc;
  log_.edit(state_.blocks[index]) = {.seq = window.next++,
                                     .born = slot,
                                     .slot = slot,
                                     .created = slot_start(block.arrived - settings_.plan_lead_slots),
                                     .digest = 0,
                                     .user = block.user,
                                     .mean_snr_db = static_cast<float>(block.mean_snr_db),
                                     .prbs = static_cast<std::uint16_t>(block.prbs),
                                     .mcs = static_cast<std::uint8_t>(block.mcs),
                                     .is_crc_only = static_cast<std::uint8_t>(is_crc_only),
                                     .more_layers = static_cast<std::uint8_t>(block.layers - 1),
                                     .transmission = 0,
                                     .waited = 0,
                                     .failures = 0,
                                     .stage = Stage::kOnAir,
                                     .held_back = static_cast<std::uint8_t>(held_back)};
  link(index);
  return state_.blocks[index];
}

void Harq::resend(Block& block, Slot slot, bool held_back) {
  log_.edit(block).slot = slot;
  block.held_back = static_cast<std::uint8_t>(held_back);
  block.stage = Stage::kOnAir;
  log_.commit();
}

Harq::Block* Harq::on_air(UserId user, Slot slot) {
  if (user - first_user_ >= processes_.size()) return nullptr;
  for (std::uint32_t index = processes_[user - first_user_].first; index != kNone;
       index = next_of_user_[index]) {
    Block& block = state_.blocks[index];
    if (block.slot == slot && block.stage == Stage::kOnAir) return &block;
  }
  return nullptr;
}

Bytes Harq::bytes(Block& block) const {
  // One buffer for all of a thread's sites stays in its cache. It is on the heap because every thread's stack
  // gives up room for thread-local arrays, and the metrics server's stacks are small.
  thread_local nr::AlignedVector<std::uint8_t> buffer(
      phy::short_block_bytes(phy::kMaxPrbs, phy::kMaxMcs, nr::kMaxLayers) + protocol::kBlockCheckBytes +
      phy::kReadPadding);
  const std::size_t sent = phy::short_block_bytes(block.prbs, block.mcs, block.layers());
  // The history knows a block as the pool holds it, with a check that the device may not send.
  const MutableBytes bytes(buffer.data(),
                           protocol::checked_bytes(protocol::block_check_of(settings_, block.user), sent));
  if (upload_.is_from(block.user)) {
    upload_.fill(count_of(block.seq), bytes);
  } else {
    history::fill_payload(mix(mix(payload_seed_, block.user), block.seq), bytes);
  }
  protocol::write_block_check(block.user, block.seq, bytes);
  if (block.digest == 0)
    std::atomic_ref(block.digest).store(history::digest(bytes), std::memory_order_relaxed);
  return bytes.first(sent);
}

void Harq::end_attempt(Block& block, const ru::Outcome& outcome) {
  // A file is of use only if it is whole.
  end_attempt(
      block, outcome,
      outcome.end == End::kFailed && block.failures + 1 == most_failures_ && !upload_.is_from(block.user));
}

void Harq::give_up(Block& block, Slot slot, Nanos now) {
  resend(block, slot);
  end_attempt(block, {.end = End::kRefused, .t = now, .server = {}}, true);
}

void Harq::end_attempt(Block& block, const ru::Outcome& outcome, bool gives_up) {
  if (block.digest == 0) bytes(block);
  const history::Attempt attempt{.slot = block.slot,
                                 .user = block.user,
                                 .seq = block.seq,
                                 .digest = block.digest,
                                 .end = outcome.end,
                                 .t = outcome.t,
                                 .samples_sent = outcome.samples_sent,
                                 .server = outcome.server,
                                 .created = block.created,
                                 .prbs = block.prbs,
                                 .mcs = block.mcs,
                                 .transmission = block.transmission,
                                 .first_offer = block.slot == block.born,
                                 .first_try = block.failures == 0,
                                 .gives_up = gives_up,
                                 .more_layers = block.more_layers,
                                 .held_back = block.held_back != 0,
                                 .stretch = outcome.stretch,
                                 .is_unanswered = outcome.is_unanswered};
  log_.edit(block).stage = outcome.end == End::kAcked || gives_up ? Stage::kFree : Stage::kWaiting;
  if (outcome.end == End::kAcked) {
    Window& window = log_.edit(state_.windows[block.user - first_user_]);
    window.acked |= std::uint64_t{1} << (block.seq - window.mark);
    pass_acked(block.user);
  } else if (outcome.end == End::kFailed) {
    if (block.failures < UINT8_MAX) ++block.failures;
    // Where a part has passed, one more reception would only make the next part dearer.
    if (!outcome.in_part) block.transmission = (block.transmission + 1) % phy::kMaxTransmissions;
  } else if (block.waited < UINT8_MAX) {
    ++block.waited;
  }
  log_.commit(attempt);

  ru::count_outcome(counters_, attempt.slot, outcome);
  if (attempt.held_back) ru::count_held_back(counters_, outcome);
  if (outcome.end == End::kAcked) {
    increment(state_.totals.front().acked);
    unlink(block);
  } else if (gives_up) {
    set_given_up(block.user, processes_[block.user - first_user_].given_up |
                                 std::uint64_t{1} << (block.seq - mark(block.user)));
    unlink(block);
  } else {
    wait(block);
  }
}

void Harq::expire_orphans(Nanos now) {
  for (; !orphans_.empty() && settings_.deadline_of(orphans_.back()->slot) <= now; orphans_.pop_back()) {
    Block& block = *orphans_.back();
    end_attempt(block, {End::kMissed, settings_.deadline_of(block.slot), kNever, NodeId()});
  }
}

bool Harq::try_to_leave(UserId user, Window::Stage how, Nanos now) {
  Window& window = state_.windows[user - first_user_];
  Totals& totals = state_.totals.front();
  if (window.stage == Window::Stage::kLeft && how == Window::Stage::kDismissed) {
    window.stage = how;
    increment(totals.leaving, -1);
  }
  if (window.stage != Window::Stage::kAttached) return true;
  if (window.acked != 0 || processes_[user - first_user_].given_up != 0) return false;
  for (auto index = processes_[user - first_user_].first; index != kNone; index = next_of_user_[index]) {
    if (state_.blocks[index].stage == Stage::kOnAir) return false;
  }
  const bool left = how == Window::Stage::kLeft;
  if (left) increment(totals.leaving);
  log_.edit(window).stage = how;
  window.next = window.mark;
  using Step = history::Ending::Step;
  log_.commit(history::Ending{user, window.mark, left ? Step::kLeft : Step::kDismissed, now});
  close(user);
  departures_.push_back(user);
  drop_blocks(user);
  return true;
}

bool Harq::vacate(UserId user, Seq first) {
  Window& window = state_.windows[user - first_user_];
  if (first <= window.mark) return false;
  const Window::Stage was = window.stage;
  const Window vacant{first, first, 0, acked_in(window), Window::Stage::kAttached};
  log_.edit(window) = vacant;
  log_.commit();
  drop_blocks(user);
  processes_[user - first_user_].closed = false;
  std::erase(departures_, user);
  if (was == Window::Stage::kLeft) increment(state_.totals.front().leaving, -1);
  return true;
}

void Harq::drop_blocks(UserId user) {
  const UserId place = user - first_user_;
  increment(state_.totals.front().created, -std::popcount(processes_[place].given_up));
  set_given_up(user, 0);
  while (processes_[place].first != kNone) {
    Block& block = state_.blocks[processes_[place].first];
    std::erase(block.stage == Stage::kOnAir ? orphans_ : waiting_[place / settings_.users_per_carrier],
               &block);
    block.stage = Stage::kFree;
    unlink(block);
    increment(state_.totals.front().created, -1);
  }
}

}  // namespace ranpool::rig
