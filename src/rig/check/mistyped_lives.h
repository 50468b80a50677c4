#pragma once

#include <set>

#include "history/format.h"
#include "history/stream.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// The lives in which an upper node was started for another number of users than the pool has. Its peers
/// refused it, so it handed nothing over, and its cursors and downlink are of the wrong users. Readers pass
/// them over, but for changes of a ledger that a later life went on from.
class MistypedLives {
 public:
  MistypedLives(const protocol::Settings& settings, const history::Stream& stream);

  /// Give it each of the stream's events in order.
  template <typename Event>
  bool passes_over(const Event& /*event*/) {
    if constexpr (std::is_same_v<Event, history::Start>) {
      is_in_one_ = lives_.contains(++life_);
      return false;
    }
    if constexpr (std::is_same_v<Event, history::Noted>) return abandoned_.contains(life_);
    return is_in_one_;
  }

 private:
  std::set<int> lives_;      ///< counted from 1, since a node that lost its state may use a number again
  std::set<int> abandoned_;  ///< the next life found none of its ledgers
  int life_ = 0;
  bool is_in_one_ = false;
};

}  // namespace ranpool::rig
