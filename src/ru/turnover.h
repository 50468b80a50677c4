#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/messages.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// Keeps a place's next user from the last one's downlink, which names no generation. The slots that an upper
/// node may have handed in follow from the dates of its datagrams, so no two clocks have to agree.
class Turnover {
 public:
  Turnover(const protocol::Context& context, Mac& mac);

  /// For any datagram from the upper node, before its messages.
  void on_upper(const node::Envelope& envelope);
  /// For a new tenure, before that. The slots before `first` may still come from the last one.
  void hand_over(Slot first);
  /// For a new boot of the upper node, a new tenure or a new run.
  void doubt_all();
  /// That datagram shows that the application has got to this block's user.
  void on_reached(const protocol::BlockId& block);
  /// It gives the place to a new user.
  void on_vacancy(const protocol::BlockId& first);
  /// Any upper node may say which cells its application has, and only the site's own is heeded.
  void on_cells(Boot upper, const protocol::Cells& cells) const {
    if (upper == upper_) mac_.on_upper_cells(cells);
  }
  /// Whether the upper node has answered for every place.
  bool is_informed() const { return in_doubt_ == 0; }
  /// Not from an upper node that may take another user for the present one, as after a restore.
  bool may_air(const protocol::SlotContext& slot) const {
    return (slot.submitter == protocol::submitter_of(upper_) && slot.slot >= informed_from_) ||
           (slot.submitter == protocol::submitter_of(last_.upper) && slot.slot >= last_.from &&
            slot.slot < last_.until);
  }

 private:
  struct Predecessor {
    Boot upper = 0;
    Slot from = slot_at(kNever);
    Slot until = slot_at(kLongAgo);
  };

  const protocol::Context& context_;
  Mac& mac_;
  UserId first_user_;
  std::vector<bool> is_in_doubt_;  ///< by place: this boot of the upper node may not know its user
  std::size_t in_doubt_ = 0;
  Boot upper_ = 0;
  Slot handed_in_ = slot_at(kLongAgo);  ///< at the latest, when that datagram left
  Slot informed_from_ = slot_at(kNever);
  Predecessor last_;  ///< it hears of no new user, so none may listen before `until`
};

}  // namespace ranpool::ru
