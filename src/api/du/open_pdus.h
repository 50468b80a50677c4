#pragma once

#include <map>
#include <optional>
#include <utility>

#include "api/du/layout.h"
#include "node/air_clock.h"

namespace ranpool::du {

/// A PDU that has not been answered. Its result is as it stands if nothing more is heard.
template <typename Result>
struct OpenPdu {
  Result result;
  Nanos earliest = kLongAgo;  ///< for the answer, since until then an earlier slot's PDU may be handed in
  Nanos due = kLongAgo;
  bool is_settled = false;

  /// Of its answer, if nothing more is heard.
  Nanos time() const { return is_settled ? earliest : due; }
  /// The first call stands. So kLate is tried first, since no other answer may come out of order.
  void settle(Status status, std::string_view reason = {}) {
    if (std::exchange(is_settled, true)) return;
    result.status = status;
    result.reason = reason;
  }
};

/// One direction's open PDUs, which leave by their due times, and each cell's in the order of their slots.
/// `Open` derives from an OpenPdu.
template <typename Open>
class OpenPdus {
 public:
  using Pointer = std::shared_ptr<Open>;

  OpenPdus(const Layout& layout, Direction direction)
      : layout_(layout),
        direction_(direction),
        by_cell_(layout.cells.size() + 1),
        answered_(by_cell_.size(), slot_at(kLongAgo)) {}

  /// Returns its tick. One that has no place among the slots has none, and has been settled.
  std::optional<Slot> add(const Pointer& open, Nanos now) {
    constexpr std::chrono::seconds kFurthest(1);
    const Pdu& pdu = open->result.pdu;
    if (!layout_.has_cell(pdu.cell)) {
      open->settle(Status::kInvalid, "cell is not one of the site's");
    } else if (!node::AirClock::is_set(now)) {
      open->settle(Status::kRefused, "the site has not heard the pool's time yet");
    } else if (pdu.slot > layout_.cells[pdu.cell].slot_at(Time(now) + kFurthest)) {
      open->settle(Status::kInvalid, "slot is more than a second ahead");
    } else if (pdu.slot < layout_.cells[pdu.cell].slot_at(Time(now) - kFurthest)) {
      open->settle(Status::kLate, "slot is more than a second ago");
    } else {
      return by_cell_[pdu.cell].emplace(layout_.tick_of(direction_, pdu), open)->first;
    }
    by_cell_.back().emplace(0, open);
    return std::nullopt;
  }

  bool has_answered_after(int cell, Slot tick) const { return answered_[cell] > tick; }

  /// Nothing more will be heard of earlier slots.
  void miss_before(int cell, Slot tick) {
    for (auto at = by_cell_[cell].begin(); at != by_cell_[cell].end() && at->first < tick; ++at)
      at->second->settle(Status::kMissed);
  }

  /// In the order in which they were added.
  template <typename Visit>
  void for_each_unsettled(int cell, Slot tick, Visit&& visit) const {
    for (auto [at, end] = by_cell_[cell].equal_range(tick); at != end; ++at) {
      if (!at->second->is_settled) visit(at->second);
    }
  }

  /// When there is an answer to give, if nothing is heard.
  Nanos next_answer() const {
    Nanos next = kNever;
    for (const auto& cell : by_cell_) {
      if (!cell.empty()) next = std::min(next, cell.begin()->second->time());
    }
    return next;
  }

  /// Calls `answer(open)` for each that may be answered now, and forgets it.
  template <typename Answer>
  void take(Nanos now, Answer&& answer) {
    for (std::size_t index = 0; index < by_cell_.size(); ++index) {
      auto& cell = by_cell_[index];
      for (auto at = cell.begin(); at != cell.end() && at->second->time() <= now; at = cell.erase(at)) {
        at->second->is_settled = true;
        answered_[index] = std::max(answered_[index], at->first);
        answer(at->second);
      }
    }
  }

 private:
  const Layout& layout_;
  Direction direction_;
  std::vector<std::multimap<Slot, Pointer>> by_cell_;  ///< and last, those that have no place
  std::vector<Slot> answered_;
};

}  // namespace ranpool::du
