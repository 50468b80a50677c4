#include "rig/sim/lane.h"

#include <algorithm>

namespace ranpool::rig::sim {
namespace {
// What is added on the way comes after all that was on the agenda for the same instant.
constexpr std::uint64_t kFirstOwnOrder = std::uint64_t{1} << 63;
}  // namespace

void Lane::add(Nanos at, Actor* actor, std::uint64_t tag) {
  if (!ahead_) return agenda_.add({at, actor, tag, {}});
  at = std::max(at, now_);
  asked_.push_back({at, actor, tag, {}});
  if (at >= end_) return;
  heap_.push_back({asked_.back(), next_order_++});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

void Lane::send(const PacketRef& packet) {
  if (!ahead_) return fabric_.send(packet);
  asked_.push_back({.packet = packet});
}

void Lane::assign(const Agenda::Due& due) {
  assigned_.push_back({std::move(*due.happening), due.order});
  passed_on_ = 0;
}

void Lane::play_ahead(Nanos end) {
  ahead_ = true;
  end_ = end;
  next_order_ = kFirstOwnOrder;
  asked_.clear();
  heap_.swap(assigned_);
  std::make_heap(heap_.begin(), heap_.end(), std::greater{});
  while (!heap_.empty()) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
    Happening happening = std::move(heap_.back().happening);
    heap_.pop_back();
    now_ = happening.at;
    happening.actor->happen(happening);
    asked_.emplace_back();
  }
  ahead_ = false;
}

void Lane::prefetch() const {
  for (const Happening& asked : asked_) {
    if (asked.packet) __builtin_prefetch(asked.packet.get(), 1);
  }
}

void Lane::catch_up() {
  for (;;) {
    const Happening& asked = asked_[passed_on_++];
    if (asked.actor != nullptr) {
      agenda_.add(asked);
    } else if (asked.packet) {
      fabric_.send(asked.packet);
    } else {
      return;
    }
  }
}

}  // namespace ranpool::rig::sim
