#pragma once

#include <vector>

#include "history/events.h"

namespace ranpool::rig {

/// The slots for which an upper node's traffic model was asked, and so had its chance to submit.
class AskedSlots {
 public:
  /// In the order of the node's history.
  void on(const history::Asked& asked);
  void on(const history::Submit& submit);
  void finish();

  /// The first slot of the range that is known not to have been asked for, or else `to`. Nothing is known of
  /// an outside application, or of an earlier release's lives.
  Slot first_missed(Slot from, Slot to) const;

 private:
  struct Span {
    Slot from;
    Slot to;
  };

  bool is_recorded_ = false;
  Slot known_from_ = 0;
  std::vector<Span> spans_;
};

}  // namespace ranpool::rig
