#include "rig/sim/agenda.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace ranpool::rig::sim {
namespace {

template <typename T>
void heap_push(std::vector<T>& heap, const T& value) {
  heap.push_back(value);
  std::push_heap(heap.begin(), heap.end(), std::greater{});
}

template <typename T>
T heap_pop(std::vector<T>& heap) {
  std::pop_heap(heap.begin(), heap.end(), std::greater{});
  const T value = heap.back();
  heap.pop_back();
  return value;
}

}  // namespace

Agenda::Agenda(Nanos start) : now_(start), tick_(start >> kTickBits), stored_(1), wheel_(kTicks) {}

void Agenda::add(Happening happening) {
  happening.at = std::max(happening.at, now_);
  if (free_ == 0) {
    free_ = static_cast<std::uint32_t>(stored_.size());
    stored_.emplace_back();
  }
  const Entry entry{happening.at, next_order_++, free_};
  Stored& stored = stored_[entry.index];
  free_ = stored.next;
  stored.happening = std::move(happening);
  stored.order = entry.order;

  const std::int64_t tick = entry.at >> kTickBits;
  if (tick == tick_) {
    heap_push(current_, entry);
  } else if (tick - tick_ < kTicks) {
    stored.next = std::exchange(wheel_[tick & (kTicks - 1)], entry.index);
  } else {
    heap_push(beyond_, entry);
  }
}

Happening Agenda::take_next() {
  const std::uint32_t index = heap_pop(current_).index;
  stored_[index].next = std::exchange(free_, index);
  now_ = stored_[index].happening.at;
  return std::move(stored_[index].happening);
}

void Agenda::look_ahead(Nanos end, std::vector<Due>& due) {
  const auto list = [&](Stored& stored) {
    if (stored.happening.at < end) due.push_back({&stored.happening, stored.order});
  };
  while (!beyond_.empty() && beyond_.front().at < end) {
    const Entry entry = heap_pop(beyond_);
    stored_[entry.index].next = std::exchange(wheel_[(entry.at >> kTickBits) & (kTicks - 1)], entry.index);
  }
  due.clear();
  for (const Entry& entry : current_) list(stored_[entry.index]);
  for (std::int64_t tick = tick_ + 1; tick <= end >> kTickBits; ++tick) {
    for (std::uint32_t i = wheel_[tick & (kTicks - 1)]; i != 0; i = stored_[i].next) list(stored_[i]);
  }
}

void Agenda::advance_tick() {
  ++tick_;
  for (std::uint32_t i = std::exchange(wheel_[tick_ & (kTicks - 1)], 0); i != 0; i = stored_[i].next)
    heap_push(current_, Entry{stored_[i].happening.at, stored_[i].order, i});
  while (!beyond_.empty() && beyond_.front().at >> kTickBits == tick_) heap_push(current_, heap_pop(beyond_));
}

}  // namespace ranpool::rig::sim
