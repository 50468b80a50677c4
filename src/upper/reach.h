#pragma once

#include "protocol/knock_messages.h"

namespace ranpool::upper {

/// What one site has answered to this node's knocks. Times are as Boots::now.
class Reach {
 public:
  static constexpr Slot kPeriod = slot_at(protocol::Knock::kPeriod);

  void on_answer(const protocol::Knock& answer, Slot now) {
    // A site that was away from everybody has yet to hear from its holder.
    if (answer.is_attended || !is_open(now)) attended_at_ = now;
    answered_at_ = now;
  }
  void on_new_holder(Slot now) { attended_at_ = now; }

  /// Whether the path works, both ways.
  bool is_open(Slot now) const { return now - answered_at_ < slot_at(protocol::Knock::kLasts); }
  /// Whether that is so, and has not been for the site's holder. `rank` nodes come before this one.
  bool is_neglected(Slot now, int rank) const {
    return is_open(now) && answered_at_ - attended_at_ >= kPatience + 2 * kPeriod * rank;
  }

 private:
  // Longer than kLasts, so that the holder knows why it loses the site.
  static constexpr Slot kPatience = slot_at(millis(350));

  Slot answered_at_ = slot_at(kLongAgo);
  Slot attended_at_ = 0;
};

}  // namespace ranpool::upper
