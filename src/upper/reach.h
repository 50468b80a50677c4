#pragma once

#include "protocol/knock_messages.h"

namespace ranpool::upper {

/// What one site has answered to this node's knocks. Times are as Boots::now.
class Reach {
 public:
  static constexpr Slot kPeriod = slot_at(protocol::Knock::kPeriod);

  /// `is_attended` if it says that it has answered its present holder.
  void on_answer(bool is_attended, Slot now) {
    // A site that was away from everybody has yet to hear from its holder.
    if (is_attended || !is_open(now)) attended_at_ = now;
    answered_at_ = now;
    is_attended_ = is_attended;
  }
  void on_new_holder(Slot now) {
    attended_at_ = held_since_ = now;
    is_attended_ = false;
  }

  Slot held_since() const { return held_since_; }
  bool is_attended() const { return is_attended_; }
  /// Whether the path works, both ways.
  bool is_open(Slot now) const { return now - answered_at_ < slot_at(protocol::Knock::kLasts); }
  /// The same, by an answer from after that time.
  bool is_open_since(Slot since, Slot now) const { return answered_at_ >= since && is_open(now); }
  /// Whether this node can do nothing for the site, which is down or beyond a cut.
  bool is_absent(Slot now) const { return now >= kPeriod && now - answered_at_ >= kAbsentAfter; }
  /// Whether the path works, and the holder's has not. `rank` nodes come before this one.
  bool is_neglected(Slot now, int rank) const {
    return is_open(now) && answered_at_ - attended_at_ >= kPatience + 2 * kPeriod * rank;
  }

 private:
  // Longer than kLasts, so that the holder knows why it loses the site.
  static constexpr Slot kPatience = slot_at(millis(350));
  // A shorter silence may be a stall. The site's ledger waits as long before it pages.
  static constexpr Slot kAbsentAfter = slot_at(millis(1000));

  Slot answered_at_ = slot_at(kLongAgo);
  Slot attended_at_ = 0;
  Slot held_since_ = 0;
  bool is_attended_ = false;
};

}  // namespace ranpool::upper
