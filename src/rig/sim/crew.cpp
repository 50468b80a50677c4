#include "rig/sim/crew.h"

#include <algorithm>
#include <utility>

namespace ranpool::rig::sim {
namespace {

/// A window is too short to sleep in. Yielding lets threads share a core when there are too few.
void wait_until(const auto& done) {
  constexpr int kLooksBetweenYields = 2000;
  for (int looks = 1; !done(); ++looks) {
    if (looks % kLooksBetweenYields == 0) std::this_thread::yield();
  }
}

}  // namespace

Crew::Crew(Agenda& agenda, Fabric& fabric, int threads, Nanos window) : agenda_(agenda), window_(window) {
  members_.emplace_back(agenda, fabric);
  for (int thread = 1; thread < threads && window > 0; ++thread) {
    threads_.emplace_back([&member = members_.emplace_back(agenda, fabric)](const std::stop_token& stop) {
      while (!stop.stop_requested()) wait_until([&] { return try_to_play(member) || stop.stop_requested(); });
    });
  }
}

bool Crew::try_to_play(Member& member) {
  State ready = State::kReady;
  if (member.state != ready || !member.state.compare_exchange_strong(ready, State::kTaken)) return false;
  try {
    member.lane.play_ahead(member.end);
  } catch (...) {
    member.error = std::current_exception();
  }
  member.state.store(State::kDone, std::memory_order_release);
  return true;
}

void Crew::run_until(Nanos end) {
  if (threads_.empty()) return agenda_.run_until(end);
  while (agenda_.now() < end) run_window(std::min(end, agenda_.now() + window_));
}

void Crew::run_window(Nanos end) {
  agenda_.look_ahead(end, due_);
  const auto lane_of = [](const Agenda::Due& due) { return due.happening->actor->lane(); };
  if (agenda_.now() <= together_until_ || std::ranges::count(due_, nullptr, lane_of) > 0)
    return agenda_.run_until(end);

  for (const Agenda::Due& due : due_) lane_of(due)->assign(due);
  for (Member& member : members_) {
    if (!member.lane.has_work()) continue;
    member.end = end;
    member.state.store(State::kReady, std::memory_order_release);
  }
  // Its own first, and then any whose thread has no core just now.
  for (Member& member : members_) try_to_play(member);
  for (Member& member : members_) {
    wait_until([&] { return member.state == State::kDone; });
    if (member.end == end) member.lane.prefetch();
  }
  for (Member& member : members_) {
    if (member.error) std::rethrow_exception(member.error);
  }
  agenda_.run_until(end, [](const Happening& happening) { happening.actor->lane()->catch_up(); });
}

}  // namespace ranpool::rig::sim
