#pragma once

#include "rig/check/run_context.h"
#include "rig/check/slot_encoder.h"

namespace ranpool::rig {

/// Promise 4 for one carrier. It hears what was aired before what was submitted, and so encodes no blank
/// slot.
class DownlinkCheck {
 public:
  DownlinkCheck(const RunContext& run, CarrierId carrier, Findings& findings, SlotEncoder& encoder)
      : run_(run), carrier_(carrier), findings_(findings), encoder_(encoder) {}

  void on(const history::Air& air, NodeId node);
  void on(const history::Submit& submit, NodeId node);
  /// Returns the slots that were submitted and went out blank, in order.
  std::vector<Slot> finish();

 private:
  struct Aired {
    Slot slot = 0;
    std::uint64_t digest = 0;
    std::uint32_t bytes = 0;
    bool submitted = false;
    bool right = false;
  };

  void finish_submission();
  bool may_have_lost_submission(Slot slot) const;
  void report(Slot slot, std::string_view what);

  const RunContext& run_;
  CarrierId carrier_;
  Findings& findings_;
  SlotEncoder& encoder_;
  std::vector<Aired> aired_;  ///< in slot order
  std::size_t next_aired_ = 0;
  std::vector<history::Submit> submission_;
  std::vector<Slot> blank_;
  std::uint64_t submitted_prbs_ = 0;  ///< within the scenario's duration
};

}  // namespace ranpool::rig
