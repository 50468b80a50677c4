#pragma once

#include "phy/phy.h"

namespace ranpool::rig {

/// Once a carrier has this many slots of work waiting, new arrivals are not generated.
inline constexpr int kMostSlotsWaiting = 100;

/// A block that waiting data has been cut into.
struct NewBlock {
  UserId user = 0;
  int prbs = 0;
  int mcs = 0;
  double mean_snr_db = 0;
  Slot arrived = 0;  ///< the first slot that its oldest data could have gone in
  int layers = 1;
};

/// What is left of one carrier's slot, as the data that waits for it sees it.
class Grid {
 public:
  /// 0 once no more blocks can be placed.
  virtual int free_prbs() const = 0;
  virtual bool accepts(UserId user) const = 0;
  /// The user gets no block in this slot.
  virtual void pass_over(UserId user) = 0;
  /// The caller commits any changes that this makes to surviving memory, together with its own.
  virtual void place(const NewBlock& block) = 0;

 protected:
  ~Grid() = default;
};

}  // namespace ranpool::rig
